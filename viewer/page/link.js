// What the user is looking at, and its form in the address bar.

import { clip, parseSpan, parseSpans, spansText, spanText } from "./span.js";

/** @import {Run} from "./api.js" */
/** @import {Span} from "./span.js" */
/**
 * A lane is a line of the heat map: a rank, or a host with all its ranks.
 * @typedef {object} View
 * @property {?number} region Null for total work.
 * @property {?number} group The one that all figures are of, or null for all ranks.
 * @property {string} show One of MEASURES or of COUNTED.
 * @property {number} count The one that those of COUNTED are of.
 * @property {string} order One of ORDERS.
 * @property {?Span} ordered The steps over which slowness is judged.
 * @property {?Span} steps Null for the whole run, however long it grows.
 * @property {?Span} lanes Null for all.
 * @property {?number} step The selected one.
 * @property {?number} rank The selected one.
 * @property {string} who One of WHO: how many ranks the selected one stands for.
 * @property {?Span[]} mark Ranks that were asked for by number.
 * @property {?number} finding The chosen one.
 * @property {boolean} follow Keeps the newest step of a live run in view.
 */

// The first of each is the default.
/** What a cell's colour can stand for. */
export const MEASURES = ["time", "over-mean", "stalls"];
/** And in a run with counts: a count, or the time for each unit of it. */
export const COUNTED = ["count", "per-unit"];
/** How ranks are laid down the heat map. With "hosts", each host is one lane. */
export const ORDERS = ["rank", "host", "group", "slowness", "hosts"];
const WHO = ["rank", "host", "group"];

/** @type {View} */
export const WHOLE_RUN = {
  region: null,
  group: null,
  show: MEASURES[0],
  count: 0,
  order: ORDERS[0],
  ordered: null,
  steps: null,
  lanes: null,
  step: null,
  rank: null,
  who: WHO[0],
  mark: null,
  finding: null,
  follow: true,
};

/** The count that the heat map is of, if any. @param {View} view */
export const countIn = ({ show, count }) => (COUNTED.includes(show) ? count : null);

/** @typedef {Pick<View, "order" | "group">} Layout */

/** The field that says which lanes are in view. @param {Layout} layout */
function lanesField({ order, group }) {
  if (order === "hosts") return "hosts";
  return order === "rank" && group === null ? "ranks" : "rows";
}

/** @param {Run} run @param {Layout} layout */
export function laneCount(run, { order, group }) {
  if (order === "hosts") return run.hosts;
  return run.groups[group ?? -1]?.ranks.reduce((sum, [, count]) => sum + count, 0) ?? run.ranks;
}

/** Whether the run has what this order, or this kind of selection, needs.
 * @param {Run} run @param {string} word */
export const possible = (run, word) =>
  word.startsWith("host") ? run.hosts > 0 : word !== "group" || run.groups.length > 1;

/**
 * Whatever is absent takes its default. So does whatever does not fit the run, which is returned.
 * @param {string} hash @param {Run} run @returns {{view: View, ignored: string[]}}
 */
export function parseLink(hash, run) {
  const fields = new URLSearchParams(hash.slice(1));
  /** Takes a field out if it makes sense.
   * @template T @param {string} name @param {(text: string) => ?T} parse */
  const take = (name, parse) => {
    const value = fields.has(name) ? parse(fields.get(name) ?? "") : null;
    if (value !== null) fields.delete(name);
    return value;
  };
  /** @param {number} total @returns {(text: string) => ?number} */
  const index = (total) => (text) => (/^\d+$/.test(text) && +text < total ? +text : null);
  /** @param {number} total @returns {(text: string) => ?Span} */
  const span = (total) => (text) => {
    const parsed = parseSpan(text);
    return parsed && clip(parsed, total) && parsed;
  };
  /** @param {string[]} words @returns {(text: string) => ?string} */
  const word = (words) => (text) => (words.includes(text) && possible(run, text) ? text : null);
  /** By number, or else by name. @param {{name: string}[]} all @returns {(text: string) => ?number} */
  const oneOf = (all) => (text) => {
    const named = all.findIndex(({ name }) => name === text);
    return index(all.length)(text) ?? (named < 0 ? null : named);
  };

  const order = take("by", word(["host"])) ? "hosts" : (take("order", word(ORDERS)) ?? ORDERS[0]);
  const group = take("group", oneOf(run.groups));
  const steps = take("steps", span(run.steps));
  const view = {
    region: take("region", oneOf(run.regions)),
    group,
    show:
      take("show", word(run.counts.length ? [...MEASURES, ...COUNTED] : MEASURES)) ?? MEASURES[0],
    count: take("count", oneOf(run.counts.map((name) => ({ name })))) ?? 0,
    order,
    ordered: take("ordered", span(run.steps)),
    steps,
    lanes: take(lanesField({ order, group }), span(laneCount(run, { order, group }))),
    step: take("step", index(run.steps)),
    rank: take("rank", index(run.ranks)),
    who: take("who", word(WHO)) ?? WHO[0],
    mark: take("mark", (text) => parseSpans(text, run.ranks)),
    finding: take("finding", index(Infinity)),
    follow: take("follow", word(["1"])) !== null || steps === null,
  };
  return { view, ignored: [...fields].map(([name, value]) => `${name}=${value}`) };
}

/** @param {View} view Its spans must be whole. */
export function link(view) {
  /** @param {"show" | "order" | "who"} name */
  const unlessDefault = (name) => (view[name] === WHOLE_RUN[name] ? null : view[name]);
  const fields = {
    region: view.region,
    group: view.group,
    show: unlessDefault("show"),
    count: countIn(view),
    ...(view.order === "hosts" ? { by: "host" } : { order: unlessDefault("order") }),
    ordered: view.ordered && spanText(view.ordered),
    steps: view.steps && spanText(view.steps),
    [lanesField(view)]: view.lanes && spanText(view.lanes),
    step: view.step,
    rank: view.rank,
    who: unlessDefault("who"),
    mark: view.mark && spansText(view.mark),
    finding: view.finding,
    follow: view.follow && view.steps ? 1 : null,
  };
  const given = Object.entries(fields).filter(([, value]) => value !== null);
  return `#${given.map(([name, value]) => `${name}=${value}`).join("&")}`;
}
