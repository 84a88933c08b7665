// The text and buttons around the charts. Above all it says how far the picture can be trusted.

import { inTicks } from "./charts.js";
import { countedTitle, showCountMenu } from "./counts.js";
import { amountBound, bound, byId, counted, duration, element } from "./format.js";
import { percent, setTexts, whole } from "./format.js";
import { MEASURES, possible } from "./link.js";
import { fill, withCode } from "./lists.js";
import { describeCell } from "./probe.js";

/** @import {Run, Timeline, TimelineColumn} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Picture} from "./picture.js" */

const LOST_FINDING = "The finding that you chose is not among those of the run so far.";
/** For each of MEASURES. */
const TITLES = ["Time in a step", "Time over the step's mean", "Time over its usual"];
const TITLES_IN_TICKS = ["Share of the time", "Share of the time, over the mean", TITLES[2]];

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
function cellSentence({ query: { edges, row_lanes, lanes: kind }, ...picture }) {
  const byTime = picture.axis.hasTicks(picture.steps);
  const lanes = counted(row_lanes, kind === "hosts" ? "host" : "rank");
  const widths = edges.slice(1).map((edge, i) => edge - edges[i]);
  const steps = counted(Math.max(...widths), byTime ? "tick" : "step");
  const one = steps.startsWith("1 ");
  if (one && lanes === "1 rank") return `A cell is one rank in one ${steps.slice(2)}.`;
  return `A cell is the worst known value of ${lanes} × ${byTime && !one ? "up to " : ""}${steps}.`;
}

/** It counts the cells themselves, so it can claim nothing that they do not.
 * @param {Model} model @param {Picture} picture */
function surenessSentence(model, picture) {
  const { query, head, refining, refinedColumns, columns } = picture;
  if (query.show === "stalls") {
    return "Only the stalls that the search found are drawn, which may be a small part of them.";
  }
  if (refining) {
    const what = refining === "tiles" ? "every value" : "every rank's level";
    return `Decoding ${what}: ${percent(refinedColumns / columns)}.`;
  }
  const { exact, bounded, shared, means, error_ns } = picture.sureness();
  const all = exact + bounded + shared + means;
  const zoom = head.source === "tiles" ? "" : " Zoom in for every value.";
  const estimated =
    query.show !== "count" && model.isSampled(query.region) ? "samples" : "widened windows";
  /** @type {[number, string][]} */
  const kinds = [
    [exact, "exact"],
    [bounded, `within ${bounded && (query.show === "count" ? amountBound : bound)(error_ns)}`],
    [shared, query.show === "per-unit" ? "estimates" : `estimates from ${estimated}`],
    [means, "means over blocks of steps"],
  ];
  const present = kinds.filter(([count]) => count > 0);
  if (present.length === 1) return `All are ${present[0][1]}.${zoom}`;
  const parts = present.map(
    ([count, kind]) => `${percent(Math.min(count / all, 0.99))} are ${kind}`,
  );
  return all ? `${parts.join(", ")}.${zoom}` : "";
}

/** @param {Model} model */
function orderSentence(model) {
  const { ordered, group } = model.view;
  if (!ordered) return "";
  const steps = model.stepsText(ordered.first, ordered.count);
  if (ordered.count === 1 && group === null) {
    return `The order of rows is an estimate, after the ten slowest of ${steps}.`;
  }
  return `The order of rows is an estimate${ordered.count < model.run.steps ? ` for ${steps}` : ""}.`;
}

/** What the budget gave up in the steps in view. @param {Timeline} timeline */
function budgetSentence(timeline) {
  const [widened, work, unlisted, loosened] = /** @type {const} */ ([
    "widened_steps",
    "work_steps",
    "unlisted_steps",
    "loosened_steps",
  ]).map((field) => total(timeline, field));
  const losses = [
    work && `kept the work of ${counted(work, "step")} but summed their waits`,
    widened > work && `widened ${counted(widened - work, "step")}`,
    unlisted && `left ${counted(unlisted, "step")} without lists`,
    loosened && `loosened ${counted(loosened, "step")}`,
  ].filter(Boolean);
  return losses.length ? `The budget ${losses.join(", ")}.` : "";
}

/** Only for a picture and a timeline that are both of this view. @param {Model} model */
export function fidelity(model) {
  const { heat, totalWork } = model.feeds;
  const [picture, timeline] = [heat.value, totalWork.value];
  if (picture?.head.source === "glance") {
    return "A first look, from stored sums or from one block of steps in each column. Decoding the others…";
  }
  if (!timeline || !picture?.isOver(totalWork.shown?.query)) return "";
  if (timeline.saved_steps === 0) return "These steps have no values.";
  return [
    cellSentence(picture),
    surenessSentence(model, picture),
    picture.query.show === "per-unit" && "A rank whose count is too small to divide by is blank.",
    orderSentence(model),
    budgetSentence(timeline),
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
  const several = timeline.value?.columns.some((column) => column.saved_steps > 1);
  return `Rank ${whole(rank)}${several ? ", at its worst," : ""} against the mean`;
}

/** The selected cell's value, for those who have no pointer to hover with. @param {Model} model */
function selectedValue(model) {
  const picture = model.feeds.cell.value;
  const cell = picture?.cellAt(picture.steps.first, picture.lanes.first);
  if (!picture || !cell) return "";
  return `In ${model.stepsText(cell.step)}: ${describeCell(model, picture, cell)[0]}`;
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

/** The titles, keys and switch of the charts of one or two runs. @param {Model[]} models */
export function showChartCaptions(models) {
  const { show } = models[0].view;
  /** @param {keyof TimelineColumn} field */
  const none = (field) => models.every(({ feeds }) => !total(feeds.totalWork.value, field));
  const ticked = models.map(({ feeds }) => inTicks(feeds.totalWork.value));
  /** @param {string} inSteps @param {string} amongTicks */
  const title = (inSteps, amongTicks) =>
    [...new Set(ticked.map((it) => (it ? amongTicks : inSteps)))].join(" | ");
  setTexts({
    "lengths-title": title("Length of a step", "The mean rank's time"),
    "timeline-title": title("Imbalance in a step", "Imbalance, as a share of the time"),
    "heat-title":
      countedTitle(models[0]) ||
      title(TITLES[MEASURES.indexOf(show)], TITLES_IN_TICKS[MEASURES.indexOf(show)]),
  });
  byId("key-longest").hidden = !ticked.includes(false);
  for (const measure of MEASURES) press(`show-${measure}`, show === measure);
  byId("key-ring").hidden = models.every((m) => m.ringed.length === 0);
  byId("key-gap").hidden = none("gap_steps");
  byId("key-ended").hidden = models.every(({ run }) => run.ended_ranks === 0);
  byId("key-widened").hidden = none("widened_steps");
}

/** Captions wrap, and keep the height that they have needed until the window is resized. If they
 * shrank, the heat map would grow, get other captions, and might never come to rest. */
export function holdCaptionHeights() {
  const captions = /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".caption"));
  const hold = new ResizeObserver(() => {
    for (const caption of captions)
      caption.style.minHeight = `${caption.getBoundingClientRect().height}px`;
  });
  for (const caption of captions) hold.observe(caption);
  addEventListener("resize", () => captions.forEach(({ style }) => (style.minHeight = "")));
}

/** @param {string[]} problems @param {string[]} notices */
export function showBanners(problems, notices) {
  for (const [id, lines] of Object.entries({ problem: problems, notice: notices })) {
    byId(id).hidden = lines.length === 0;
    fill(id, [lines.join()], () => lines.map((line) => element("p", "", ...withCode(line))));
  }
}

/** @param {Model} model */
export function showCaptions(model) {
  const { run, view, ignored } = model;
  const unfit = ignored.length
    ? `This trace has nothing to show for ${ignored.join(", ")} in the link.`
    : "";
  showBanners(
    model.problems,
    [run.advice, unfit, model.lostFinding ? LOST_FINDING : ""].filter(Boolean),
  );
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
  showChartCaptions([model]);
  showButtons(model);
  showCountMenu(model);
}
