// What a view needs from the server: each feed's subject and extent.

import { bins, spanText } from "./span.js";

/** @import {Columns} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Span} from "./span.js" */

const CELL_PIXELS = 3; // Large enough for one cell to catch the eye.
const MOST_CELLS = 1024; // Along each axis.

/** @param {Span} span @param {number} pixels @returns {Columns} */
function columnsOf(span, pixels) {
  const { first, count, size } = bins(span, Math.min(MOST_CELLS, pixels / CELL_PIXELS));
  return { first_step: first, columns: count, column_steps: size, steps: spanText(span) };
}

/** @param {Span} span @param {number} pixels */
function rowsOf(span, pixels) {
  const { first, count, size } = bins(span, Math.min(MOST_CELLS, pixels / CELL_PIXELS));
  return { first_lane: first, rows: count, row_lanes: size, within: spanText(span) };
}

/** Asks for what the charts need.
 * @param {Model} model @param {{width: number, height: number}} heatPixels */
export function loadCharts(model, { width, height }) {
  const { run, view, feeds, steps } = model;
  if (run.steps === 0) return;
  const { region, group, show, ordered } = view;
  const across = columnsOf(steps, width);
  const order = view.order === "hosts" ? { lanes: "hosts" } : { order: view.order };
  const lanes = ordered
    ? { ...order, group, region, ordered: spanText(ordered) }
    : { ...order, group };
  const down = rowsOf(model.lanes, height);
  const placed = [run.hosts, run.groups];
  feeds.lanes.want(lanes, {}, placed);
  feeds.totalWork.want({ group }, across, run.regions.length);
  feeds.region.want(region === null ? null : { region, group }, across);
  // A group's means are worked out for the timeline, in stages that can be abandoned.
  if (group !== null && show === "over-mean" && model.timeline.stale) return feeds.heat.want(null);
  const extent = { ...across, ...down, all: model.decodeAll };
  feeds.heat.want({ region, show, ...lanes }, extent, [placed, model.analysing]);
}

/** Asks for what the rest of the page needs.
 * @param {Model} model @param {{width: number}} heatPixels */
export function loadDetails(model, { width }) {
  const { run, view, feeds, steps, cursorStep: step } = model;
  if (run.steps === 0) return;
  const { region, group, rank, who, finding } = view;
  const oneRank = {
    region,
    show: "time",
    all: true,
    ...rowsOf({ first: rank ?? 0, count: 1 }, 1),
  };
  const oneStep = columnsOf({ first: view.step ?? 0, count: 1 }, 1);
  feeds.wholeRun.want({}, columnsOf(model.allSteps, width));
  feeds.process.want(rank === null ? null : oneRank, columnsOf(steps, width));
  feeds.cell.want(rank === null || view.step === null ? null : { ...oneRank, ...oneStep });
  feeds.step.want(step === null ? null : { region, group }, { step: step ?? 0 });
  const chosen = rank !== null ? { rank, who } : model.finding ? { finding, group } : null;
  feeds.profile.want(chosen, { steps: spanText(steps) }, model.finding?.text);
  feeds.gaps.want({}, {}, run.gap_steps);
  // These would compete with the first picture, and with each other, for the processors.
  if (feeds.totalWork.shown) feeds.report.want({ group }, {}, [run.steps, run.state]);
  if (feeds.report.shown || feeds.report.problem) feeds.episodes.want({ group }, {}, run.steps);
}
