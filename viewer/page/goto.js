// The box that goes to a rank, step, time, host, group or region as it is typed.

import { byId, clock, element, range } from "./format.js";
import { possible } from "./link.js";
import { markRanks, showRanks, showSteps } from "./moves.js";
import { parseSpans, spansText } from "./span.js";

/** @import {Model} from "./model.js" */
/** @import {Span} from "./span.js" */
/** @typedef {{text: string, go: () => unknown}} Destination */

const MOST_NAMED = 5; // Of each kind.
const NUMBERS = /\d(?:[\d,–-]|(?:,? and |(?<=,) )(?=\d))*/.source;
// With whatever is joined to them, so that "step 1x" is not taken for step 1.
const WHOLE_WORD = `${NUMBERS}(?:\\.?\\w[\\d,–-]*)*`;
const WITH_EXPONENT = /\b\d+(?:\.\d+)?e\+?\d+\b/g;
const RANGE_IN_WORDS = /(?<=\d)\s*(?:[–—-]|\.\.\.?|to|through|until)\s*(?=\d)/g;
const MS_OF_UNIT = { ms: 1, s: 1e3, m: 6e4, min: 6e4, h: 3.6e6 };

/** "1:30:00", "2:05.250" or "90 s". Null for anything else. @param {string} text */
function parseTime(text) {
  if (/^\d+(:\d\d?){1,2}(\.\d+)?$/.test(text)) {
    return Math.round(1000 * text.split(":").reduce((sum, part) => 60 * sum + Number(part), 0));
  }
  const [, number, unit] = /^(\d+(?:\.\d+)?) ?(ms|s|m|min|h)$/.exec(text) ?? [];
  return unit ? Number(number) * MS_OF_UNIT[/** @type {keyof MS_OF_UNIT} */ (unit)] : null;
}

/**
 * The lists that such words as "ranks 1,200" can mean, since a comma may group thousands or part two
 * numbers. Those that agree with the noun come first, and those that do not fit are left out.
 * @param {string} words @param {number} total @returns {Span[][]}
 */
function readings(words, total) {
  const numbers = words.replace(/^\D+|[, ]+$/g, "").replaceAll("–", "-");
  const several = /^[a-z]+s/.test(words);
  /** @param {Span[]} list */
  const disagrees = (list) => Number((list.length > 1 || list[0].count > 1) !== several);
  return [...new Set([numbers.replace(/,(?=\d{3}\b)/g, ""), numbers])]
    .filter((text, i) => i === 0 || !/\b0\d/.test(text))
    .flatMap((text) => [parseSpans(text.replace(/,? and |, /g, ","), total) ?? []])
    .filter((list) => list.length > 0)
    .sort((a, b) => disagrees(a) - disagrees(b));
}

/** @param {Model} model @param {string} words @returns {Destination[]} */
function toRanks(model, words) {
  return readings(words, model.run.ranks).map((list) => {
    const [{ first, count }] = list;
    const text = list.length > 1 ? `ranks ${spansText(list)}` : range("rank", first, count);
    if (list.length > 1 || count > 1) return { text, go: () => markRanks(model, list) };
    return { text, go: () => showRanks(model, first, "rank") };
  });
}

/** @param {Model} model @param {string} words @returns {Destination[]} */
function toSteps(model, words) {
  return readings(words, model.run.steps)
    .filter((list) => list.length === 1)
    .map(([steps]) => {
      const many = () => model.change({ steps });
      const one = () => showSteps(model, { first_step: steps.first, steps: 1 });
      return { text: range("step", steps.first, steps.count), go: steps.count > 1 ? many : one };
    });
}

/** @param {Model} model @param {number} ms @returns {Destination[]} */
function toTime(model, ms) {
  if (ms > (model.run.elapsed_ms ?? -1)) return [];
  const go = async () => showSteps(model, { first_step: await model.stepAtTime(ms), steps: 1 });
  return [{ text: `the step at ${clock(ms, ms % 1000 > 0)}`, go }];
}

/** For "12", or for ranks, steps and a time as the page words them: "rank 1,500 on n4, step 300".
 * @param {Model} model @param {string} typed @returns {Destination[]} */
function numbered(model, typed) {
  const text = typed.replace(RANGE_IN_WORDS, "-").replace(WITH_EXPONENT, (n) => String(Number(n)));
  if (new RegExp(`^${NUMBERS}$`).test(text)) {
    return [...toRanks(model, text), ...toSteps(model, text)];
  }
  const [ranks, steps] = ["rank", "(?:step|tick)"].map(
    (noun) => new RegExp(`\\b${noun}s? ?${WHOLE_WORD}`).exec(text)?.[0],
  );
  const ms = parseTime(text.replace(/^.*\b(time|at) /, ""));
  const whos = ranks ? toRanks(model, ranks) : null;
  const whens = steps ? toSteps(model, steps) : ms === null ? null : toTime(model, ms);
  if (!whos || !whens) return whos ?? whens ?? [];
  return whos.flatMap((who) =>
    whens.map((when) => ({ text: `${who.text}, ${when.text}`, go: () => [who.go(), when.go()] })),
  );
}

/** Whole names come before those that only hold the text.
 * @param {Model} model @param {string} text @returns {Destination[]} */
function named(model, text) {
  const { places, run } = model;
  /** @type {[string, string[], (index: number) => void][]} */
  const kinds = [
    ["host", places.hostNames, (host) => showRanks(model, places.hostOf.indexOf(host), "host")],
    [
      "group",
      possible(run, "group") ? places.groupNames : [],
      (group) => showRanks(model, places.groupOf.indexOf(group), "group"),
    ],
    ["region", run.regions.map(({ name }) => name), (region) => model.change({ region })],
  ];
  const found = kinds.flatMap(([kind, names, go]) => {
    const sought = text.startsWith(`${kind} `) ? text.slice(kind.length + 1) : text;
    return [...names.entries()]
      .filter(([, name]) => name.toLowerCase().includes(sought))
      .map(([index, name]) => ({
        text: `${kind} ${name}`,
        go: () => go(index),
        spare: name.length - sought.length,
      }))
      .sort((a, b) => a.spare - b.spare)
      .slice(0, MOST_NAMED);
  });
  return found.sort((a, b) => Math.sign(a.spare) - Math.sign(b.spare));
}

/** @param {Model} model */
export function listenToGoto(model) {
  const input = /** @type {HTMLInputElement} */ (byId("goto"));
  const list = byId("destinations");
  /** @type {Destination[]} */
  let found = [];
  let chosen = 0;

  /** @param {Destination} destination */
  const go = (destination) => {
    input.value = "";
    input.blur();
    destination.go();
  };
  const show = () => {
    const text = input.value.trim().toLowerCase();
    found = text ? [numbered, named].flatMap((find) => find(model, text)) : [];
    const options = found.map((destination, i) => {
      const option = element("div", "", destination.text);
      option.setAttribute("role", "option");
      option.setAttribute("aria-selected", String(i === chosen));
      option.onpointerdown = () => go(destination);
      return option;
    });
    const hint = text
      ? "This run has nothing of that name or number"
      : "Such as rank 12, steps 100-199, 1:30:00 or a name";
    list.replaceChildren(...(options.length ? options : [element("div", "dim", hint)]));
    list.hidden = false;
  };
  input.onfocus = input.oninput = () => {
    chosen = 0;
    show();
  };
  input.onblur = () => (list.hidden = true);
  input.onkeydown = (event) => {
    const by = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (event.key === "Enter" && found[chosen]) go(found[chosen]);
    if (!by || found.length === 0) return;
    event.preventDefault();
    chosen = (chosen + by + found.length) % found.length;
    show();
  };
}
