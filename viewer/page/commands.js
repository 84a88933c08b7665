// What the keys and buttons do.

import { Axis } from "./axis.js";
import { listenToCountMenu } from "./counts.js";
import { byId, element } from "./format.js";
import { MEASURES, ORDERS, possible } from "./link.js";
import { closeUp, reorder, selectNeighbour, showEpisode, showFinding, showGroup } from "./moves.js";
import { isSelected } from "./panels.js";
import { regionsInOrder } from "./regions.js";
import { clamp, holds, scale, shift } from "./span.js";

/** @import {Model} from "./model.js" */
/** @import {Span} from "./span.js" */

const PAN_SHARE = 0.2; // Of the view, for one press of an arrow.
const COPIED_MS = 1500;

/** @param {Span} span */
const middle = (span) => span.first + span.count / 2;

/** Moves a span of the zoomed view, so that rounding does not push the selection out.
 * @param {Span} span @param {number} selected */
const holding = ({ first, count }, selected) => ({
  first: clamp(Math.round(first), selected + 1 - Math.max(1, Math.round(count)), selected),
  count,
});

/** Zooms around the selection if it is in view.
 * @param {Axis} axis @param {Span} span @param {number} total @param {number} factor
 * @param {?number} selected */
function zoomed(axis, span, total, factor, selected) {
  const held = selected !== null && holds(span, selected);
  const around = held ? axis.placeOf(selected + 0.5) : middle(axis.placesOf(span));
  const moved = axis.moved(span, total, (places) => scale(places, factor, around));
  return held ? holding(moved, selected) : moved;
}

/** @param {Model} model @param {number} across @param {number} down */
function zoom(model, across, down) {
  const { step, rank } = model.view;
  const lane = model.feeds.lanes.value?.laneOfRank[rank ?? -1] ?? null;
  model.change({
    steps: zoomed(model.axis, model.steps, model.allSteps.count, across, step),
    lanes: zoomed(new Axis([]), model.lanes, model.laneCount, down, lane),
  });
}

/** @param {Model} model @param {number} across @param {number} down */
function pan(model, across, down) {
  /** @param {Span} span @param {number} least */
  const stride = (span, least) => Math.max(least, Math.ceil(span.count * PAN_SHARE));
  if (!across) return model.change({ lanes: shift(model.lanes, down * stride(model.lanes, 1)) });
  const oneStep = model.axis.lengthAt(model.steps.first);
  model.moveSteps((places) => shift(places, across * stride(places, oneStep)));
}

/** With nothing selected, it starts from the slowest process of the step that the panel shows.
 * @param {Model} model */
function selection({ view, feeds, cursorStep }) {
  const shown = feeds.step.value;
  const slowest = shown?.state === "saved" ? shown.ranks[0] : 0;
  return { step: view.step ?? cursorStep ?? 0, rank: view.rank ?? slowest };
}

/** @param {Model} model @param {number} across @param {number} down */
function moveSelection(model, across, down) {
  selectNeighbour(model, selection(model), across, down);
}

/** @param {Model} model */
function zoomToSelection(model) {
  const { step, rank } = selection(model);
  closeUp(model, step, rank);
}

/** @template T @param {T[]} all @param {T} now @param {number} by */
const cycled = (all, now, by) => all[(all.indexOf(now) + by + all.length) % all.length];

/** @param {Model} model @param {number} by */
function cycleRegions(model, by) {
  const all = [null, ...regionsInOrder(model).map(({ region }) => region)];
  model.change({ region: cycled(all, model.view.region, by) });
}

/** @param {Model} model @param {number} by */
function cycleEpisodes(model, by) {
  const all = model.feeds.episodes.value ?? [];
  const at = all.findIndex((episode) => isSelected(model, episode));
  if (all.length) showEpisode(model, all[clamp(at + by, 0, all.length - 1)]);
}

/** @param {Model} model */
function cycleFindings(model) {
  const all = [...(model.feeds.report.value?.findings.keys() ?? [])];
  showFinding(model, cycled(all, model.view.finding ?? -1, 1));
}

/** @param {Model} model */
function cycleOrders(model) {
  const all = ORDERS.filter((order) => possible(model.run, order));
  reorder(model, cycled(all, model.view.order, 1));
}

/** @param {Model} model */
function toggleHosts(model) {
  if (model.run.hosts) reorder(model, model.view.order === "hosts" ? "rank" : "hosts");
}

/** A view of the whole run always follows. @param {Model} model */
function toggleFollow(model) {
  const { steps, follow } = model.view;
  if (!model.run.live || !steps) return;
  const first = follow ? model.steps.first : model.run.steps;
  model.change({ steps: { ...model.steps, first }, follow: !follow });
}

/** @param {Model} model */
async function copyLink(model) {
  await navigator.clipboard.writeText(new URL(model.link, location.href).href);
  byId("copy").textContent = "Copied";
  setTimeout(() => (byId("copy").textContent = "Copy link"), COPIED_MS);
}

/** @param {Model} model */
function decodeAll(model) {
  model.decodeAll = true;
  model.changed();
}

/** @typedef {(model: Model) => void} Command */

/** By the `data-command` of a button. @satisfies {Record<string, Command>} */
const BUTTONS = {
  showTime: (model) => model.change({ show: "time" }),
  showOverMean: (model) => model.change({ show: "over-mean" }),
  showStalls: (model) => model.change({ show: "stalls" }),
  whoRank: (model) => model.change({ who: "rank" }),
  whoHost: (model) => model.change({ who: "host" }),
  whoGroup: (model) => model.change({ who: "group" }),
  zoomIn: (model) => zoom(model, 1 / 2, 1 / 2),
  zoomOut: (model) => zoom(model, 2, 2),
  wholeRun: (model) => model.change({ steps: null, lanes: null }),
  follow: toggleFollow,
  decode: decodeAll,
  copy: copyLink,
  help: () => /** @type {HTMLDialogElement} */ (byId("help")).showModal(),
};

/** @param {string} prefix @param {typeof pan} move @returns {Record<string, Command>} */
const arrows = (prefix, move) => ({
  [`${prefix}ArrowLeft`]: (model) => move(model, -1, 0),
  [`${prefix}ArrowRight`]: (model) => move(model, 1, 0),
  [`${prefix}ArrowUp`]: (model) => move(model, 0, -1),
  [`${prefix}ArrowDown`]: (model) => move(model, 0, 1),
});

/** The keys as the help names them, their purpose, and what each does.
 * @type {[string, string, Record<string, Command>][]} */
const KEYS = [
  ["Arrows", "Pan", arrows("", pan)],
  ["+  −", "Zoom in and out", { "+": BUTTONS.zoomIn, "=": BUTTONS.zoomIn, "-": BUTTONS.zoomOut }],
  [".  ,", "Zoom steps alone", { ".": (m) => zoom(m, 1 / 2, 1), ",": (m) => zoom(m, 2, 1) }],
  [">  <", "Zoom processes alone", { ">": (m) => zoom(m, 1, 1 / 2), "<": (m) => zoom(m, 1, 2) }],
  ["0", "The whole run", { 0: BUTTONS.wholeRun }],
  ["Shift  Arrows", "Move the selection", arrows("Shift+", moveSelection)],
  ["z", "Zoom in on the selection", { z: zoomToSelection }],
  [
    "Esc",
    "Clear the selection",
    { Escape: (m) => m.change({ step: null, rank: null, mark: null, finding: null }) },
  ],
  [
    "]  [",
    "Next and previous region",
    { "]": (m) => cycleRegions(m, 1), "[": (m) => cycleRegions(m, -1) },
  ],
  [
    "n  p",
    "Next and previous episode",
    { n: (m) => cycleEpisodes(m, 1), p: (m) => cycleEpisodes(m, -1) },
  ],
  ["a", "The next finding", { a: cycleFindings }],
  ["g", "Go to a rank, host, step or time", { g: () => byId("goto").focus() }],
  ["/", "Find a region", { "/": () => byId("find").focus() }],
  [
    "s",
    "Time, over the mean, or stalls",
    { s: (m) => m.change({ show: cycled(MEASURES, m.view.show, 1) }) },
  ],
  ["o", "The next order of rows", { o: cycleOrders }],
  ["h", "Ranks or hosts", { h: toggleHosts }],
  ["d", "Decode every value in view", { d: BUTTONS.decode }],
  ["f", "Follow a live run", { f: BUTTONS.follow }],
  ["c", "Copy a link to this view", { c: BUTTONS.copy }],
  ["?", "This help", { "?": BUTTONS.help }],
];

/** A menu gives the keys back once a choice is made. Its own keys only browse it. */
function releaseMenus() {
  for (const menu of document.querySelectorAll("select")) {
    let browsing = false;
    menu.addEventListener("keydown", ({ key }) => (browsing = key !== "Enter"));
    menu.addEventListener("pointerdown", () => (browsing = false));
    menu.addEventListener("change", () => browsing || menu.blur());
  }
}

/** @param {Model} model */
export function listenToCommands(model) {
  releaseMenus();
  for (const [name, command] of Object.entries(BUTTONS)) {
    document
      .querySelector(`[data-command=${name}]`)
      ?.addEventListener("click", () => command(model));
  }
  const order = /** @type {HTMLSelectElement} */ (byId("order"));
  order.onchange = () => reorder(model, order.value);
  const group = /** @type {HTMLSelectElement} */ (byId("group"));
  group.onchange = () => showGroup(model, group.value ? Number(group.value) : null);
  listenToCountMenu(model);
  byId("find").oninput = model.changed;
  for (const [keys, purpose] of KEYS) {
    const caps = keys.split("  ").map((key) => element("kbd", "", key));
    byId("keys").append(element("dt", "", ...caps), element("dd", "", purpose));
  }
  const byKey = new Map(KEYS.flatMap(([, , commands]) => Object.entries(commands)));
  document.onkeydown = (event) => {
    const shifted = event.shiftKey && event.key.startsWith("Arrow");
    const command = byKey.get(shifted ? `Shift+${event.key}` : event.key);
    const browsers = event.metaKey || event.ctrlKey !== event.altKey; // Both together are AltGr.
    const field = document.activeElement?.closest("input, select");
    if (field instanceof HTMLElement && event.key === "Escape") field.blur();
    if (!command || browsers || field || byId("help").hasAttribute("open")) return;
    event.preventDefault();
    command(model);
  };
}
