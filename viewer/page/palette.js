// The heat map's colour scale. Its lightness rises all the way, so it reads the same with any kind
// of colour blindness, and in grey.

import { clamp } from "./span.js";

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

/** Its ends are nanoseconds, or shares of time.
 * @typedef {{low: number, high: number, clipped: boolean, inShares: boolean}} Scale */

/**
 * The values at the two ends of the scale. A few extreme cells must not flatten all the others, so
 * the top is cut short when it lies far beyond them; those cells take the brightest colour.
 * @param {Float32Array} values NaN where there is none. @param {boolean} inShares
 * @returns {?Scale}
 */
export function scaleFor(values, inShares) {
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
  return { low, high, clipped: high < most, inShares };
}

/** Where a value lies on the scale, from 0 to 1. Cells that are all alike take the middle, unless
 * they have no time at all. @param {Scale} scale @param {number} value */
export function levelOf({ low, high }, value) {
  if (high > low) return clamp((value - low) / (high - low), 0, 1);
  return value === 0 ? 0 : 0.5;
}

/** A picture's scale, widened to take in those of the others that have its unit.
 * @param {?Scale} own @param {(?Scale)[]} all @returns {?Scale} */
export function sharedScale(own, all) {
  const alike = all.flatMap((scale) => (scale && scale.inShares === own?.inShares ? scale : []));
  return (
    own && {
      low: Math.min(...alike.map(({ low }) => low)),
      high: Math.max(...alike.map(({ high }) => high)),
      clipped: alike.some(({ clipped }) => clipped),
      inShares: own.inShares,
    }
  );
}
