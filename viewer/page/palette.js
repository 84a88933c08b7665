// The heat map's colour scale. Its lightness rises all the way, so it reads the same with any kind
// of colour blindness, and in grey.

// Nine evenly spaced colours of Matplotlib's "inferno" (CC0).
const STOPS = [
  0x000004, 0x210c4a, 0x57106e, 0x8a226a, 0xbc3754, 0xe45a31, 0xf98e09, 0xf9cb35, 0xfcffa4,
];
const DARKEST = 0.06; // The lowest value must still differ from no value.

/** 256 opaque pixels, as ImageData holds them. */
export const RAMP = Uint32Array.from({ length: 256 }, (_, level) => {
  const place = (DARKEST + ((1 - DARKEST) * level) / 256) * (STOPS.length - 1);
  const [from, to] = STOPS.slice(Math.floor(place));
  /** @param {number} shift */
  const channel = (shift) =>
    ((from >> shift) & 255) * (1 - (place % 1)) + ((to >> shift) & 255) * (place % 1);
  return channel(16) | (channel(8) << 8) | (channel(0) << 16) | (255 << 24);
});

/** Cells whose values cannot be read take these in turn. Neither is on the scale. */
export const DAMAGE_PIXELS = [0xff98877d, 0xff352822];

const USUAL_QUANTILE = 0.99; // Cells beyond it are the extremes.
const MOST_REACH = 2.5; // The scale is at most this many times as long as the usual cells need.

/** `ticks` are the lengths of those that it colours, rising. Its ends are for the longest.
 * @typedef {{low: number, high: number, clipped: boolean, ticks: number[]}} Scale */

/**
 * The values at the two ends of the scale. A few extreme cells must not flatten all the others, so
 * the top is cut short when it lies far beyond them; those cells take the brightest colour.
 * @param {Float32Array} values NaN where there is none. @param {number[]} ticks
 * @returns {?Scale}
 */
export function scaleFor(values, ticks) {
  const sorted = values.filter((value) => !Number.isNaN(value)).sort();
  if (sorted.length === 0) return null;
  /** @param {Float32Array} among @param {number} share */
  const quantile = (among, share) => among[Math.round(share * (among.length - 1))];
  const [low, most] = [quantile(sorted, 1 - USUAL_QUANTILE), quantile(sorted, 1)];
  // Where a region seldom runs, nearly all cells are alike, and the others are what matters.
  const usual = quantile(
    sorted.filter((value) => value > low),
    USUAL_QUANTILE,
  );
  const high = most > low ? Math.min(most, low + MOST_REACH * (usual - low)) : most;
  return { low, high, clipped: high < most, ticks };
}

/** The factor from the ends of one scale to those of a shared one.
 * @param {{ticks: number[]}} own @param {{ticks: number[]}} shared */
export const stretchTo = (own, shared) =>
  Math.max(...shared.ticks) / (own.ticks.at(-1) ?? NaN) || 1;

/** One scale for several pictures. @param {(?Scale)[]} scales @returns {?Scale} */
export function sharedScale(scales) {
  const known = scales.flatMap((scale) => scale ?? []);
  if (known.length === 0) return null;
  const ticks = [...new Set(known.flatMap((scale) => scale.ticks))].sort((a, b) => a - b);
  return {
    low: Math.min(...known.map((scale) => scale.low * stretchTo(scale, { ticks }))),
    high: Math.max(...known.map((scale) => scale.high * stretchTo(scale, { ticks }))),
    clipped: known.some(({ clipped }) => clipped),
    ticks,
  };
}
