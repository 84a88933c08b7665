// What a view needs from the server: each feed's subject and extent.

import { countIn } from "./link.js";
import { overlap, spanOf, spanText } from "./span.js";

/** @import {Columns} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Span} from "./span.js" */

const CELL_PIXELS = 3; // Large enough for one cell to catch the eye.
const MOST_CELLS = 1024; // Along each axis.

/** @param {number} pixels */
const cellsIn = (pixels) => Math.max(1, Math.min(MOST_CELLS, pixels / CELL_PIXELS));

/** @param {Model} model @param {Span} steps @param {number} pixels @returns {Columns} */
const columnsOf = ({ axis }, steps, pixels) => ({ edges: axis.edges(steps, cellsIn(pixels)) });

/** They start at multiples of their size, so the picture does not shimmer as it pans.
 * @param {Span} lanes @param {number} pixels */
function rowsOf(lanes, pixels) {
  const row_lanes = Math.ceil(lanes.count / cellsIn(pixels));
  const first_lane = Math.floor(lanes.first / row_lanes) * row_lanes;
  const rows = Math.ceil((lanes.first + lanes.count - first_lane) / row_lanes);
  return { first_lane, rows, row_lanes, within: spanText(lanes) };
}

/** Asks for what the charts need.
 * @param {Model} model @param {{width: number, height: number}} heatPixels
 * @param {boolean} pictured Whether the heat map is shown. */
export function loadCharts(model, { width, height }, pictured = true) {
  const { run, view, feeds, steps } = model;
  if (run.steps === 0) return;
  const { region, group, show, ordered } = view;
  const across = columnsOf(model, steps, width);
  const order = view.order === "hosts" ? { lanes: "hosts" } : { order: view.order };
  const lanes = ordered
    ? { ...order, group, region, ordered: spanText(ordered) }
    : { ...order, group };
  const placed = [run.hosts, run.groups];
  feeds.lanes.want(lanes, {}, placed);
  model.takeAim();
  // Only the report knows which groups work in a region.
  const coupled = group === null && run.groups.length > 1;
  const report_steps = coupled ? (feeds.report.value?.steps ?? null) : null;
  feeds.totalWork.want({ group }, { ...across, report_steps }, run.regions.length);
  feeds.region.want(region === null ? null : { region, group }, across);
  // A group's means are worked out for the timeline, in stages that can be abandoned.
  const lacksMeans = group !== null && show === "over-mean" && model.timeline.stale;
  if (!pictured || lacksMeans || model.aiming) return feeds.heat.want(null);
  const extent = { ...across, ...rowsOf(model.lanes, height), all: model.decodeAll };
  // Its rings come from the last search for stalls.
  const searched = feeds.episodes.shown?.version;
  feeds.heat.want({ region, show, count: countIn(view), ...lanes }, extent, [
    placed,
    model.analysing,
    searched,
  ]);
}

/** Asks for what the rest of the page needs.
 * @param {Model} model @param {{width: number}} heatPixels */
export function loadDetails(model, { width }) {
  const { run, feeds, steps, cursorStep: step } = model;
  if (run.steps === 0) return;
  const { region, group, rank } = model.view;
  // These would compete with the first picture, and with each other, for the processors.
  if (feeds.totalWork.shown) feeds.report.want({ group }, {}, [run.steps, run.state]);
  if (feeds.report.shown || feeds.report.problem) {
    feeds.episodes.want({ group }, {}, run.steps);
    feeds.episodeLimits.want({ group }, {}, run.steps);
  }
  model.followFinding();
  const { view } = model;
  const oneRank = {
    region,
    show: "time",
    all: true,
    ...rowsOf({ first: rank ?? 0, count: 1 }, 1),
  };
  const counted = countIn(view) === null ? {} : { show: view.show, count: view.count };
  const oneStep = columnsOf(model, { first: view.step ?? 0, count: 1 }, 1);
  feeds.wholeRun.want({}, columnsOf(model, model.allSteps, width));
  feeds.process.want(rank === null ? null : oneRank, columnsOf(model, steps, width));
  feeds.cell.want(
    rank === null || view.step === null ? null : { ...oneRank, ...counted, ...oneStep },
  );
  feeds.step.want(step === null ? null : { region, group }, { step: step ?? 0 });
  loadProfile(model);
  feeds.gaps.want({}, {}, run.gap_steps);
  const callers = rank === null ? { group } : { rank, who: view.who };
  if (run.regions.some(({ kind }) => kind !== "work"))
    feeds.calls.want({}, callers, [run.steps, run.state]);
}

/** A stall or a finding is set against its peers in its own steps, which others would drown.
 * @param {Model} model */
function loadProfile(model) {
  const { view, feeds, steps, finding } = model;
  const event = view.rank === null ? finding : model.selectedStall;
  const extent = { steps: spanText((event && overlap(spanOf(event), steps)) ?? steps) };
  if (view.rank !== null) return feeds.profile.want({ rank: view.rank, who: view.who }, extent);
  const report_steps = feeds.report.value?.steps ?? null;
  const chosen = finding ? { finding: view.finding, group: view.group } : null;
  feeds.profile.want(chosen, { ...extent, report_steps }, finding?.text);
}
