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

/** For cells whose ranks have ended: the style sheet's --ended, which is not on the scale. */
export const ENDED_PIXEL = 0xff4a4a33;

const USUAL_QUANTILE = 0.99; // Cells beyond it are the extremes.
const SAMPLE_CELLS = 4096; // Sorting all of them would be a sixth of a drawing.
const GOLDEN = (Math.sqrt(5) - 1) / 2;
const MOST_REACH = 2.5; // The scale is at most this many times as long as the usual cells need.

/** Its ends are nanoseconds, or shares of time.
 * @typedef {{low: number, high: number, clipped: boolean, inShares: boolean}} Scale */

/** As filter(), which is several times slower. @param {Float32Array} values @param {number} least */
function above(values, least) {
  const kept = new Float32Array(values.length);
  let count = 0;
  for (let i = 0; i < values.length; i++) if (values[i] > least) kept[count++] = values[i];
  return kept.subarray(0, count);
}

/** @param {Float32Array} values @param {number} share */
function quantile(values, share) {
  const sample = values.slice(0, SAMPLE_CELLS);
  if (values.length > SAMPLE_CELLS) {
    // An even stride might meet only some of the rows.
    for (let i = 0; i < SAMPLE_CELLS; i++)
      sample[i] = values[Math.floor(((i * GOLDEN) % 1) * values.length)];
  }
  return sample.sort()[Math.round(share * (sample.length - 1))];
}

/**
 * The values at the two ends of the scale. A few extreme cells must not flatten all the others, so
 * the top is cut short when it lies far beyond them; those cells take the brightest colour.
 * @param {Float32Array} values NaN where there is none. @param {boolean} inShares
 * @returns {?Scale}
 */
export function scaleFor(values, inShares) {
  const known = above(values, -Infinity);
  if (known.length === 0) return null;
  const low = quantile(known, 1 - USUAL_QUANTILE);
  const most = known.reduce((a, b) => Math.max(a, b));
  // Where a region seldom runs, nearly all cells are alike, and the others are what matters.
  const usual = quantile(above(known, low), USUAL_QUANTILE);
  const reach = most > low ? Math.min(most, low + MOST_REACH * (usual - low)) : most;
  // A tick beside a change of the schedule can be longer for some ranks.
  const high = inShares && low < 1 ? Math.min(reach, 1) : reach;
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
