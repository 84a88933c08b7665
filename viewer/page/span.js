// A stretch of one axis, of steps or of lanes. Gestures make fractional ones, so that small moves
// add up. What is drawn and summed is always whole.

/** @typedef {{first: number, count: number}} Span */

/** @param {number} value @param {number} least @param {number} most */
export const clamp = (value, least, most) => Math.max(least, Math.min(most, value));

/** The nearest span that lies within 0 to `total`. @param {Span} span @param {number} total */
export function confine(span, total) {
  const count = clamp(span.count, 1, total);
  return { first: clamp(span.first, 0, Math.max(0, total - count)), count };
}

/** Its whole-numbered part within 0 to `total`, or null. @param {Span} span @param {number} total */
export function clip(span, total) {
  const first = Math.round(span.first);
  const end = Math.min(total, first + Math.max(1, Math.round(span.count)));
  return end > Math.max(0, first) ? between(Math.max(0, first), end) : null;
}

/** @param {Span} span @param {number} index */
export const holds = (span, index) => index >= span.first && index < span.first + span.count;

/** "10-19" holds ten, and "10-" all from 10 on. @param {string} text */
export function parseSpan(text) {
  const [, first, dash, last] = /^(\d{1,15})(-(\d{0,15}))?$/.exec(text) ?? [];
  const count = !dash ? 1 : last ? Number(last) - Number(first) + 1 : Infinity;
  return first && count > 0 ? { first: Number(first), count } : null;
}

/** The reverse, for a whole span. @param {Span} span */
export const spanText = ({ first, count }) =>
  `${first}-${count === Infinity ? "" : first + count - 1}`;

/** The whole parts of "1,4-7" within 0 to `total`, or null if one has none.
 * @param {string} text @param {number} total */
export function parseSpans(text, total) {
  const spans = text
    .split(",")
    .map(parseSpan)
    .map((span) => span && clip(span, total));
  return spans.every((span) => span !== null) ? spans : null;
}

/** @param {Span[]} spans */
export const spansText = (spans) =>
  spans.map((span) => (span.count > 1 ? spanText(span) : span.first)).join();

/** @param {Span[]} spans */
export const membersOf = (spans) =>
  spans.flatMap(({ first, count }) => Array.from({ length: count }, (_, i) => first + i));

/** @param {{first_step: number, steps: number}} steps */
export const spanOf = ({ first_step, steps }) => ({ first: first_step, count: steps });

/** What two spans share, or null. @param {Span} a @param {Span} b */
export function overlap(a, b) {
  const [first, end] = [Math.max(a.first, b.first), Math.min(a.first + a.count, b.first + b.count)];
  return end > first ? between(first, end) : null;
}

/**
 * Scales it by `factor`, keeping the point `around` in its place.
 * @param {Span} span @param {number} factor @param {number} around
 */
export function scale(span, factor, around) {
  const count = Math.max(1, span.count * factor);
  return { first: around - ((around - span.first) * count) / span.count, count };
}

/** @param {Span} span @param {number} by */
export const shift = (span, by) => ({ first: span.first + by, count: span.count });

/** @param {number} a @param {number} b */
export const between = (a, b) => ({ first: Math.min(a, b), count: Math.abs(a - b) });

/** The whole span that both points touch. @param {number} a @param {number} b */
export const touching = (a, b) =>
  between(Math.floor(Math.min(a, b)), Math.floor(Math.max(a, b)) + 1);

/** @param {number} index @param {number} count */
export const centredOn = (index, count) => ({ first: index - Math.floor(count / 2), count });

/** Moves it, if need be, so that it shows `index`. @param {Span} span @param {number} index */
export function reveal(span, index) {
  return holds(span, index) ? span : centredOn(index, span.count);
}
