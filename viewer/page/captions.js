// The text and buttons around the charts. Above all it says how far the picture can be trusted.

import { bound, byId, counted, duration, element, percent, setTexts, whole } from "./format.js";
import { MEASURES, possible } from "./link.js";
import { fill } from "./lists.js";
import { describeCell } from "./probe.js";

/** @import {Run, Timeline, TimelineColumn} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Picture} from "./picture.js" */

/** For each of MEASURES. */
const TITLES = ["Time in a step", "Time over the step's mean", "Time over its usual"];
const LISTED = 10; // How many ranks a step's exact list holds.

/** @param {Timeline | undefined} timeline @param {keyof TimelineColumn} field */
const total = (timeline, field) => timeline?.columns.reduce((sum, c) => sum + c[field], 0) ?? 0;

/** @param {Run} run */
export function runFacts(run) {
  const over = run.ends_in_gap ? "more than " : ""; // Only saved steps have times.
  const onlyTicks = run.steps > 0 && run.clock_steps === run.steps;
  const ticks = run.clock_steps ? ` (${whole(run.clock_steps)} cut by the clock)` : "";
  const steps = onlyTicks ? counted(run.steps, "clock tick") : counted(run.steps, "step") + ticks;
  return [
    counted(run.ranks, "process", "processes") +
      (run.hosts ? ` on ${counted(run.hosts, "host")}` : ""),
    ...(run.groups.length > 1 ? [counted(run.groups.length, "group")] : []),
    counted(run.regions.length, "region"),
    steps + (run.elapsed_ms ? ` in ${over}${duration(run.elapsed_ms * 1e6)}` : ""),
    ...(run.gap_steps ? [`${whole(run.gap_steps)} in gaps`] : []),
  ].join(" · ");
}

/** @param {Picture} picture */
function cellSentence({ query }) {
  const lanes = counted(query.row_lanes, query.lanes === "hosts" ? "host" : "rank");
  if (query.column_steps === 1 && lanes === "1 rank") return "A cell is one rank in one step.";
  return `A cell is the worst known value of ${lanes} × ${counted(query.column_steps, "step")}.`;
}

/** @param {Model} model @param {Picture} picture @param {Timeline} timeline */
function basisSentence({ run }, { query, head, refining, refinedColumns }, timeline) {
  if (query.show === "stalls") {
    return "Only the stalls that the trace indexed are drawn, which may be a small part of them.";
  }
  if (refining) {
    const what = refining === "tiles" ? "every value" : "every rank's level";
    return `Decoding ${what}: ${percent(refinedColumns / query.columns)}.`;
  }
  const each = total(timeline, "unlisted_steps") ? "window" : "step";
  if (run.ranks <= LISTED) return `Each ${each}'s values are exact.`;
  if (timeline.decoded && query.show === "over-mean") return "Values and their mean are estimates.";
  const lists = `Each ${each}'s ten slowest ${timeline.decoded ? "of all ranks " : ""}are exact`;
  if (head.source === "tiles") return `${lists}, and the rest within ${bound(head.error_ns)}.`;
  return `${lists}, over each rank's mean in blocks of steps. Zoom in for every value.`;
}

/** What the budget gave up in the steps in view. @param {Timeline} timeline */
function budgetSentence(timeline) {
  const [widened, unlisted, loosened] = /** @type {const} */ ([
    "widened_steps",
    "unlisted_steps",
    "loosened_steps",
  ]).map((field) => total(timeline, field));
  const losses = [
    widened &&
      `merged ${counted(widened, "step")} into wider windows (where single steps are estimates)`,
    unlisted && `dropped the lists of ${counted(unlisted, "step")}`,
    loosened && `loosened the bound for ${counted(loosened, "step")}`,
  ].filter(Boolean);
  return losses.length ? `The budget ${losses.join(", ")}.` : "";
}

/** Only for a picture and a timeline that are both of this view. @param {Model} model */
export function fidelity(model) {
  const { heat, totalWork } = model.feeds;
  const [picture, timeline] = [heat.value, totalWork.value];
  if (picture?.head.source === "glance") {
    return "A first look, from one block of steps in each column. Decoding the others…";
  }
  if (!picture || !timeline || picture.query.steps !== totalWork.shown?.query.steps) return "";
  if (timeline.saved_steps === 0) return "These steps have no values.";
  return [
    cellSentence(picture),
    basisSentence(model, picture, timeline),
    budgetSentence(timeline),
    total(timeline, "clock_steps") ? "Where the clock cut the windows, a step is one tick." : "",
    picture.problem && "Grey checks are damaged.",
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {Model} model */
function balanceNote({ timeline: { value, stale }, run, view }) {
  if (run.regions[view.region ?? -1]?.kind === "wait")
    return "Those that arrive first wait longest";
  if (stale || !value?.load_balance) return "";
  const among = run.groups.length > 1 && view.group === null ? ", across all groups" : "";
  const sureness = value.decoded ? "about " : value.exact ? "" : "at most ";
  return `Load balance ${sureness}${value.load_balance.toFixed(2)} (mean / slowest${among})`;
}

/** @param {Model} model */
function processTitle({ view: { rank }, timeline }) {
  if (rank === null) return "Click a cell to set its process against the mean";
  const several = (timeline.shown?.query.column_steps ?? 1) > 1;
  return `Rank ${whole(rank)}${several ? ", at its worst," : ""} against the mean`;
}

/** The selected cell's value, for those who have no pointer to hover with. @param {Model} model */
function selectedValue(model) {
  const picture = model.feeds.cell.value;
  const cell = picture?.cellAt(picture.steps.first, picture.lanes.first);
  if (!picture || !cell) return "";
  return `Step ${whole(cell.step)}: ${describeCell(model, picture, cell)[0]}`;
}

/** @param {string} id @param {boolean} pressed */
export const press = (id, pressed) => byId(id).setAttribute("aria-pressed", String(pressed));

/** @param {Model} model */
function showButtons({ run, view, feeds }) {
  const picture = feeds.heat.value;
  const order = /** @type {HTMLSelectElement} */ (byId("order"));
  order.value = view.order;
  const group = /** @type {HTMLSelectElement} */ (byId("group"));
  fill("group", [JSON.stringify(run.groups.map(({ name }) => name))], () => [
    new Option("All groups", ""),
    ...run.groups.map(({ name }, index) => new Option(`Only ${name}`, String(index))),
  ]);
  group.value = String(view.group ?? "");
  group.hidden = !possible(run, "group");
  for (const option of order.options) option.disabled = !possible(run, option.value);
  for (const who of ["rank", "host", "group"]) {
    press(`who-${who}`, view.who === who);
    byId(`who-${who}`).hidden = !possible(run, who);
  }
  byId("who").hidden = view.rank === null || !(possible(run, "host") || possible(run, "group"));
  press("follow", view.follow);
  byId("follow").hidden = !run.live;
  byId("follow").toggleAttribute("disabled", view.steps === null);
  byId("decode").hidden = picture?.head.source !== "levels" || picture.refining !== "";
}

/** The title, keys and switch of one or two heat maps. @param {Model[]} models */
export function showHeatCaption(models) {
  const { show } = models[0].view;
  /** @param {keyof TimelineColumn} field */
  const none = (field) => models.every(({ feeds }) => !total(feeds.totalWork.value, field));
  setTexts({ "heat-title": TITLES[MEASURES.indexOf(show)] });
  for (const measure of MEASURES) press(`show-${measure}`, show === measure);
  byId("key-ring").hidden = models.every((m) => m.ringed.length === 0);
  byId("key-gap").hidden = none("gap_steps");
  byId("key-widened").hidden = none("widened_steps");
}

/** @param {string[]} problems @param {string[]} notices */
export function showBanners(problems, notices) {
  for (const [id, lines] of Object.entries({ problem: problems, notice: notices })) {
    byId(id).hidden = lines.length === 0;
    fill(id, [lines.join()], () => lines.map((line) => element("p", "", line)));
  }
}

/** @param {Model} model */
export function showCaptions(model) {
  const { run, view, ignored } = model;
  const unfit = ignored.length
    ? `This trace has nothing to show for ${ignored.join(", ")} in the link.`
    : "";
  showBanners(model.problems, [run.advice, unfit].filter(Boolean));
  setTexts({
    "run-name": run.name,
    "run-state": run.state,
    "run-facts": run.state && runFacts(run),
    "series-name": model.regionName(view.region),
    balance: balanceNote(model),
    fidelity: fidelity(model),
    "process-title": processTitle(model),
    "key-marked": model.marked?.name ?? "",
    selected: selectedValue(model),
  });
  byId("run-state").dataset.state = run.state;
  for (const id of ["run-facts", "series-name"]) byId(id).title = byId(id).textContent ?? "";
  byId("fidelity").classList.toggle("stale", model.feeds.heat.stale);
  document.title = run.name ? `${run.name} · Laggard` : "Laggard";
  showHeatCaption([model]);
  showButtons(model);
}
