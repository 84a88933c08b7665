// The box that goes to a rank, step, time, host, group or region as it is typed.

import { byId, clock, element, range } from "./format.js";
import { showRanks, showSteps } from "./moves.js";
import { clip, parseSpan } from "./span.js";

/** @import {Model} from "./model.js" */
/** @typedef {{text: string, go: () => unknown}} Destination */

const MOST_NAMED = 5; // Of each kind.
const MS_OF_UNIT = { ms: 1, s: 1e3, m: 6e4, min: 6e4, h: 3.6e6 };

/** "1:30:00", "2:05" or "90 s". Null for anything else. @param {string} text */
function parseTime(text) {
  if (/^\d+(:\d\d?){1,2}$/.test(text)) {
    return 1000 * text.split(":").reduce((sum, part) => 60 * sum + Number(part), 0);
  }
  const [, number, unit] = /^(\d+(?:\.\d+)?) ?(ms|s|m|min|h)$/.exec(text) ?? [];
  return unit ? Number(number) * MS_OF_UNIT[/** @type {keyof MS_OF_UNIT} */ (unit)] : null;
}

/** For "12", "rank 12" or "steps 100-199". @param {Model} model @param {string} text */
function numbered(model, text) {
  const [, noun = "", numbers = ""] =
    /^(rank|step|tick)?s? ?([\d,]+(?:[-–][\d,]*)?)$/.exec(text) ?? [];
  const span = parseSpan(numbers.replaceAll(",", "").replace("–", "-"));
  const ranks = span && ["", "rank"].includes(noun) && clip(span, model.run.ranks);
  const steps = span && noun !== "rank" && clip(span, model.run.steps);
  /** @type {Destination[]} */
  const found = [];
  if (ranks) {
    const many = () => model.change({ order: "rank", group: null, lanes: ranks });
    const one = () => showRanks(model, ranks.first, "rank");
    found.push({ text: range("rank", ranks.first, ranks.count), go: ranks.count > 1 ? many : one });
  }
  if (steps) {
    const many = () => model.change({ steps });
    const one = () => showSteps(model, { first_step: steps.first, steps: 1 });
    found.push({ text: range("step", steps.first, steps.count), go: steps.count > 1 ? many : one });
  }
  return found;
}

/** @param {Model} model @param {string} text @returns {Destination[]} */
function timed(model, text) {
  const ms = parseTime(text.replace(/^(time|at) /, ""));
  if (ms === null || ms > (model.run.elapsed_ms ?? -1)) return [];
  const go = async () => showSteps(model, { first_step: await model.stepAtTime(ms), steps: 1 });
  return [{ text: `the step at ${clock(ms, ms % 1000 > 0)}`, go }];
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
      places.groupNames,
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
    found = text ? [numbered, timed, named].flatMap((find) => find(model, text)) : [];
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
