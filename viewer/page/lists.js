// What the side panels are made of: entries with a bar under them, in lists that keep the
// keyboard's place.

import { breakable, byId, element } from "./format.js";

/**
 * `key` names it from one drawing to the next, and `share` is the length of its bar. The name gives
 * way to the figures, and `below` has a line of its own.
 * @param {{key: string, name: string, detail?: string, below?: string, value: string,
 *          share: number, title?: string, chosen?: boolean, depth?: number,
 *          choose: () => void}} line
 */
export function entry({ key, name, detail = "", below = "", value, share, ...rest }) {
  const parts = Object.entries({ name, detail, value, below }).filter(([, text]) => text);
  const button = element(
    "button",
    "entry",
    ...parts.map(([part, text]) => element("span", part, ...breakable(text))),
  );
  button.style.setProperty("--share", String(Math.max(0, share) || 0));
  button.style.setProperty("--depth", String(rest.depth ?? 0));
  button.setAttribute("aria-pressed", String(rest.chosen ?? false));
  button.dataset.key = key;
  button.title = rest.title ?? name;
  button.onclick = rest.choose;
  return button;
}

/** Like an entry, but with nothing to choose. @param {Node} name @param {string} detail @param {string} value */
export const row = (name, detail, value) =>
  element("div", "entry", name, element("span", "detail", detail), element("span", "value", value));

/** @param {string} title @param {string} tag */
export const heading = (title, tag = "") => element("h2", "", title, element("span", "tag", tag));

/** What stands between two backticks is a command, which one click selects. @param {string} text */
export const withCode = (text) =>
  text.split(/`([^`]+)`/).map((part, i) => (i % 2 ? element("code", "", part) : part));

/** @param {string} text */
export const note = (text) => element("p", "dim", ...withCode(text));

/** Whether some of it shows in the part of a panel that scrolls. @param {HTMLElement} line */
function isInSight(line) {
  const own = line.getBoundingClientRect();
  const frame = line.closest(":is(nav, aside) > *")?.getBoundingClientRect() ?? own;
  return own.bottom > frame.top && own.top < frame.bottom;
}

/** What each list was last built from. @type {Map<string, unknown[]>} */
const sources = new Map();

/**
 * Rebuilds a list only when its inputs change. The same entry keeps the focus, wherever it has
 * moved. The chosen one is scrolled into view if it is new, or was in view before.
 * @param {string} id @param {unknown[]} inputs @param {() => Node[]} build @param {boolean} stale
 */
export function fill(id, inputs, build, stale = false) {
  const list = byId(id);
  list.classList.toggle("stale", stale);
  if (sources.get(id)?.every((input, i) => input === inputs[i])) return;
  sources.set(id, inputs);
  /** @param {string} state */
  const find = (state) => /** @type {?HTMLElement} */ (list.querySelector(`.entry${state}`));
  const focused = find(":focus")?.dataset.key;
  const chosen = find("[aria-pressed=true]");
  const wasInSight = chosen && isInSight(chosen);
  list.replaceChildren(...build());
  if (focused) find(`[data-key="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  const now = find("[aria-pressed=true]");
  if (wasInSight || now?.dataset.key !== chosen?.dataset.key)
    now?.scrollIntoView({ block: "nearest" });
}
