// The charts around the heat map: step length and waiting, imbalance, one process against the mean,
// and the whole run.

import { Basis } from "./picture.js";
import { colour } from "./plot.js";

/** @import {Timeline, TimelineColumn} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Plot} from "./plot.js" */
/**
 * For each bar of a column, from the back to the front: its colour and its height.
 * @typedef {[string, (column: TimelineColumn) => number][]} Bars
 */

const HEADROOM = 1.08;
const SPACED_PIXELS = 8; // Wider bars have a pixel between them.

/** @type {Bars} */
const IMBALANCE = [
  ["peak", (column) => column.worst_imbalance_ns],
  ["area", (column) => column.imbalance_ns],
];
/** @type {Bars} */
const LENGTH = [
  ["longest", (column) => column.longest_ns],
  ["untimed", (column) => column.length_ns],
  ["wait", (column) => column.mean_ns + column.wait_ns],
  ["work", (column) => column.mean_ns],
];

/** @param {Timeline | undefined} timeline */
const savedColumns = (timeline) => timeline?.columns.filter((c) => c.saved_steps) ?? [];

/** @param {(Timeline | undefined)[]} timelines @param {Bars} bars */
function topOf(timelines, [[, tallest]]) {
  return HEADROOM * Math.max(1, ...timelines.flatMap(savedColumns).map(tallest));
}

/** @param {Plot} plot @param {Timeline | undefined} timeline @param {Bars} bars */
function drawBars(plot, timeline, bars) {
  const floor = plot.y(0);
  for (const [name, heightOf] of bars) {
    plot.pen.fillStyle = colour(name);
    plot.eachColumn(timeline, (column, left, right) => {
      const width = right - left > SPACED_PIXELS ? right - left - 1 : right - left;
      plot.pen.fillRect(left, floor, width, plot.y(heightOf(column)) - floor);
    });
  }
  plot.gaps(timeline);
}

/**
 * A chart of bars. Several runs may share its scale.
 * @param {Bars} bars @param {(model: Model) => Model["timeline"]} feedOf
 * @returns {(plot: Plot, model: Model, alike?: Model[]) => void}
 */
const barChart =
  (bars, feedOf) =>
  (plot, model, alike = [model]) => {
    const timelines = alike.map((each) => feedOf(each).value);
    const { value, stale } = feedOf(model);
    const ns = value ? { first: 0, count: topOf(timelines, bars) } : null;
    plot.resetForDurations(model.steps, ns, stale);
    plot.clip();
    drawBars(plot, value, bars);
    plot.cursor(model.view.step);
  };

export const drawLengths = barChart(LENGTH, (model) => model.feeds.totalWork);
export const drawImbalance = barChart(IMBALANCE, (model) => model.timeline);

/** @param {Plot} plot @param {Model} model */
export function drawMinimap(plot, model) {
  const { pen } = plot;
  const timeline = model.feeds.wholeRun.value;
  const top = topOf([timeline], IMBALANCE);
  plot.reset(model.allSteps, { first: top, count: -top }, false);
  plot.leftLabel("whole run", plot.top + plot.height / 2);
  plot.clip();
  pen.globalAlpha = 0.45;
  drawBars(plot, timeline, IMBALANCE);
  pen.globalAlpha = 1;
  const [left, , width] = plot.rectangle(model.steps, plot.down);
  pen.strokeStyle = colour("select");
  pen.lineWidth = 2;
  pen.strokeRect(left, plot.top, Math.max(2, width), plot.height);
}

/**
 * Draws a staircase, broken where there is no value.
 * @param {Plot} plot @param {Timeline} timeline @param {string} colourName
 * @param {(column: TimelineColumn) => number} valueOf
 */
function staircase(plot, timeline, colourName, valueOf) {
  const { pen } = plot;
  let joined = false;
  pen.beginPath();
  plot.eachColumn(timeline, (column, left, right) => {
    const y = column.saved_steps ? plot.y(valueOf(column)) : NaN;
    if (!joined) pen.moveTo(left, y);
    joined = !Number.isNaN(y);
    pen.lineTo(left, y);
    pen.lineTo(right, y);
  });
  pen.strokeStyle = colour(colourName);
  pen.lineWidth = 1.25;
  pen.stroke();
}

/** The selected process's cell in a column of the timeline, once it is decoded.
 * @param {Model} model @param {TimelineColumn} column */
export function processCell({ feeds, timeline }, column) {
  const picture = feeds.process.value;
  // Its bins must be the timeline's.
  if (
    !picture ||
    picture.head.source === "glance" ||
    picture.query.steps !== timeline.shown?.query.steps
  )
    return null;
  const cell = picture.cellAt(column.first_step, picture.query.first_lane);
  return cell && (cell.basis >= Basis.BOUNDED || cell.shared) ? cell : null;
}

/** @param {Plot} plot @param {Model} model */
export function drawProcess(plot, model) {
  const { value: timeline, stale } = model.timeline;
  /** @param {TimelineColumn} column */
  const own = (column) => processCell(model, column)?.ns ?? NaN;
  const all = savedColumns(timeline)
    .flatMap((column) => [column.mean_ns, column.slowest_ns, own(column)])
    .filter((ns) => !Number.isNaN(ns));
  const [least, most] = [Math.min(...all), Math.max(...all)];
  const margin = Math.max(1, (most - least) * (HEADROOM - 1));
  const first = Math.max(least - margin, -margin / 4);
  plot.resetForDurations(
    model.steps,
    all.length ? { first, count: most + margin - first } : null,
    stale,
  );
  plot.clip();
  if (!timeline) return;
  plot.gaps(timeline);
  staircase(plot, timeline, "area", (column) => column.slowest_ns);
  staircase(plot, timeline, "dim", (column) => column.mean_ns);
  staircase(plot, timeline, "select", own);
  plot.cursor(model.view.step);
}
