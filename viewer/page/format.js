// Numbers as people read them, and elements whose text is never parsed as markup.

const GROUPED = new Intl.NumberFormat("en-US");

/** @param {number} n */
export const whole = (n) => GROUPED.format(Math.round(n));

/** @param {number} n @param {string} one */
export const counted = (n, one, many = `${one}s`) => `${whole(n)} ${n === 1 ? one : many}`;

/** "step 5" or "steps 5–8". @param {string} noun @param {number} first @param {number} count */
export function range(noun, first, count) {
  if (count === 1) return `${noun} ${whole(first)}`;
  return `${noun}s ${whole(first)}–${whole(first + count - 1)}`;
}

/** @type {[number, string][]} */
const UNITS = [
  [3.6e12, "h"],
  [1e9, "s"],
  [1e6, "ms"],
  [1e3, "µs"],
];

/** @param {number} ns @returns {[number, string]} */
const unitOf = (ns) => UNITS.find(([size]) => Math.abs(ns) >= size) ?? [1, "ns"];

/** As it is printed. @param {number} ns @param {number} digits */
function rounded(ns, digits) {
  const [size] = unitOf(ns);
  const number = ns / size;
  return (
    size * (Math.abs(number) >= 10 ** digits ? Math.round(number) : +number.toPrecision(digits))
  );
}

/** @param {number} ns */
export function duration(ns, digits = 3) {
  if (ns === 0) return "0";
  const [size, unit] = unitOf(ns);
  const number = rounded(ns, digits) / size;
  return `${number >= 10 ** digits ? whole(number) : +number.toPrecision(digits)} ${unit}`;
}

/** @param {number} value @param {(size: number) => string} text */
export const signed = (value, text) => ["−", "", "+"][Math.sign(value) + 1] + text(Math.abs(value));

/** @param {number} ns */
export const signedDuration = (ns, digits = 3) => signed(ns, (size) => duration(size, digits));

/** An error bound, rounded up so that it still holds. @param {number} ns */
export function bound(ns) {
  const size = unitOf(ns)[0];
  const lastDigit = size * 10 ** (Math.floor(Math.log10(ns / size)) - 1);
  return `±${duration(Math.ceil(ns / lastDigit) * lastDigit)}`;
}

/**
 * A time with how sure it is, which only its own bound decides. The printed bound takes in the rounding.
 * @param {number} ns @param {?number} error_ns Null for an estimate.
 */
export function figure(ns, error_ns, text = duration) {
  if (error_ns === null) return `about ${text(ns)}`;
  if (error_ns === 0) return `${text(ns, 4)}, exact`;
  return `${text(ns)} ${bound(error_ns + Math.abs(ns - rounded(ns, 3)))}`;
}

// A picture's cells are floats, which hold every whole number only up to 2^24.
const LEAST_ROUNDED_COUNT = 1e7;
const COUNT_DIGITS = 6;
const IN_WORDS = new Intl.NumberFormat("en-US", {
  notation: "compact",
  compactDisplay: "long",
  maximumSignificantDigits: COUNT_DIGITS,
});

/** A number of things: "0.25", "5,120" or "12.3457 million". @param {number} n */
export function amount(n) {
  if (n >= LEAST_ROUNDED_COUNT) return IN_WORDS.format(n);
  return n < 100 ? String(+n.toPrecision(3)) : whole(n);
}

/** As bound(), for a number of things. @param {number} n */
export function amountBound(n) {
  const lastDigit = 10 ** Math.max(0, Math.floor(Math.log10(n)) - 1);
  return `±${amount(Math.ceil(n / lastDigit) * lastDigit)}`;
}

/** As figure(), for a number of things. @param {number} n @param {?number} error */
export function amountFigure(n, error) {
  if (error === null) return `about ${amount(n)}`;
  if (error === 0) return `${amount(n)}, ${n < LEAST_ROUNDED_COUNT ? "exact" : "rounded"}`;
  const rounding = n >= LEAST_ROUNDED_COUNT ? Math.abs(n - +n.toPrecision(COUNT_DIGITS)) : 0;
  return `${amount(n)} ${amountBound(error + rounding)}`;
}

/** What a sum over some steps leaves out. @param {number} steps @param {number} saved_steps */
export const less = (steps, saved_steps) =>
  steps > saved_steps ? `less ${counted(steps - saved_steps, "step")}` : "";

/** @param {number} share */
export function percent(share) {
  if (share >= 0 && share < 0.001) return share ? "<0.1%" : "0%";
  return `${(100 * share).toFixed(share < 0.0995 ? 1 : 0)}%`;
}

/** Time since the run began, as "2:05" or "1:30:00".
 * @param {number} ms @param {boolean} fine Adds the milliseconds. */
export function clock(ms, fine = false) {
  const shown = fine ? Math.round(ms) : 1000 * Math.round(ms / 1000);
  const [hours, minutes, seconds] = [shown / 3.6e6, (shown / 6e4) % 60, (shown / 1e3) % 60];
  /** @param {number} n */
  const padded = (n, digits = 2) => String(Math.floor(n)).padStart(digits, "0");
  const lead = hours >= 1 ? `${Math.floor(hours)}:${padded(minutes)}` : Math.floor(minutes);
  return `${lead}:${padded(seconds)}${fine ? `.${padded(shown % 1000, 3)}` : ""}`;
}

/** With places to break a function's name, after "::" and "_". @param {string} name */
export const breakable = (name) =>
  name.split(/(?<=::|_)/).flatMap((piece) => [piece, document.createElement("wbr")]);

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {string} className @param {(Node | string)[]} children */
export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

/** Leaves an unchanged text alone, so that it stays selected. @param {Record<string, string>} texts */
export function setTexts(texts) {
  for (const [id, text] of Object.entries(texts)) {
    if (byId(id).textContent !== text) byId(id).textContent = text;
  }
}

/** What stands beside a region that is not work. @param {string | undefined} kind */
export const kindText = (kind) => (kind === "wait" ? "waited" : kind === "undecided" ? kind : "");
