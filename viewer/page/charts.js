// The charts around the heat map: step length and waiting, imbalance, one process against the mean,
// and the whole run.

import { colour } from "./plot.js";

/** @import {Timeline, TimelineColumn} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Plot} from "./plot.js" */
/**
 * A figure to draw for each column: its colour, its nanoseconds, and the length of the step that it
 * is a share of.
 * @typedef {(column: TimelineColumn) => number} Figure
 * @typedef {[colour: string, ns: Figure, of_ns: Figure]} Series
 */

const HEADROOM = 1.08;
const SPACED_PIXELS = 8; // Wider bars have a pixel between them.

/** @type {Figure} */
const usualStep = (column) => column.length_ns;
/** @type {Figure} */
const longestStep = (column) => column.longest_ns;

/** From the back to the front. @type {Series[]} */
const IMBALANCE = [
  ["peak", (column) => column.worst_imbalance_ns, longestStep],
  ["area", (column) => column.imbalance_ns, usualStep],
];
/** @type {Series[]} */
const LENGTH = [
  ["longest", longestStep, longestStep],
  ["untimed", usualStep, usualStep],
  ["wait", (column) => column.mean_ns + column.wait_ns, usualStep],
  ["work", (column) => column.mean_ns, usualStep],
];

/** A series' height in a column. Ticks differ in length, so among them it is a percentage.
 * @param {Series} series @param {Timeline} timeline @returns {Figure} */
function heightOf([, ns, of_ns], timeline) {
  const inShares = inTicks(timeline);
  return (column) => {
    if (!column.saved_steps) return NaN;
    return inShares ? (100 * ns(column)) / (of_ns(column) || 1) : ns(column);
  };
}

/** @param {Timeline | undefined} timeline */
export const inTicks = (timeline) => timeline?.columns.some((c) => c.clock_steps) ?? false;

/** @param {(Timeline | undefined)[]} timelines @param {Series[]} all */
function rangeOf(timelines, all) {
  let [least, most] = [Infinity, -Infinity];
  for (const timeline of timelines.flatMap((it) => it ?? [])) {
    for (const series of all) {
      for (const height of timeline.columns.map(heightOf(series, timeline))) {
        if (height < least) least = height;
        if (height > most) most = height;
      }
    }
  }
  return { least, most };
}

/** @param {(Timeline | undefined)[]} timelines @param {Series[]} bars */
const topOf = (timelines, bars) => HEADROOM * (Math.max(0, rangeOf(timelines, bars).most) || 1);

/** @param {Plot} plot @param {Timeline | undefined} timeline @param {Series[]} bars */
function drawBars(plot, timeline, bars) {
  if (!timeline) return;
  const floor = plot.y(0);
  for (const bar of bars) {
    const height = heightOf(bar, timeline);
    plot.pen.fillStyle = colour(bar[0]);
    plot.eachColumn(timeline, (column, left, right) => {
      const width = right - left > SPACED_PIXELS ? right - left - 1 : right - left;
      plot.pen.fillRect(left, floor, width, plot.y(height(column)) - floor);
    });
  }
  plot.gaps(timeline);
}

/**
 * A chart of bars. Several runs may share its scale, if they share its unit.
 * @param {Series[]} bars @param {(model: Model) => Model["timeline"]} feedOf
 * @returns {(plot: Plot, model: Model, others?: Model[]) => void}
 */
const barChart =
  (bars, feedOf) =>
  (plot, model, others = []) => {
    const { value, stale } = feedOf(model);
    const alike = [model, ...others]
      .map((each) => feedOf(each).value)
      .filter((timeline) => inTicks(timeline) === inTicks(value));
    const up = value ? { first: 0, count: topOf(alike, bars) } : null;
    plot.resetForFigures(model, up, inTicks(value), stale);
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
  plot.reset({ axis: model.axis, steps: model.allSteps }, { first: top, count: -top }, false);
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

/** Draws a staircase, broken where there is no value.
 * @param {Plot} plot @param {Timeline} timeline @param {Series} series */
function staircase(plot, timeline, series) {
  const { pen } = plot;
  const height = heightOf(series, timeline);
  let joined = false;
  pen.beginPath();
  plot.eachColumn(timeline, (column, left, right) => {
    const y = plot.y(height(column));
    if (!joined) pen.moveTo(left, y);
    joined = !Number.isNaN(y);
    pen.lineTo(left, y);
    pen.lineTo(right, y);
  });
  pen.strokeStyle = colour(series[0]);
  pen.lineWidth = 1.25;
  pen.stroke();
}

/** The selected process's cell in a column of the timeline, once it is decoded.
 * @param {Model} model @param {TimelineColumn} column */
export function processCell({ feeds, timeline }, column) {
  const picture = feeds.process.value;
  if (!picture?.isOver(timeline.shown?.query) || picture.head.source === "glance") return null;
  const cell = picture.cellAt(column.first_step, picture.query.first_lane);
  return cell && (cell.error_ns !== null || cell.shared) ? cell : null;
}

/** @param {Plot} plot @param {Model} model */
export function drawProcess(plot, model) {
  const { value: timeline, stale } = model.timeline;
  /** @type {Series[]} */
  const lines = [
    ["area", (column) => column.slowest_ns, longestStep],
    ["dim", (column) => column.mean_ns, usualStep],
    ["select", (column) => processCell(model, column)?.ns ?? NaN, longestStep],
  ];
  const { least, most } = rangeOf([timeline], lines);
  const margin = (most - least) * (HEADROOM - 1) || 1;
  const first = Math.max(least - margin, -margin / 4);
  const up = least <= most ? { first, count: most + margin - first } : null;
  plot.resetForFigures(model, up, inTicks(timeline), stale);
  plot.clip();
  if (!timeline) return;
  plot.gaps(timeline);
  for (const line of lines) staircase(plot, timeline, line);
  plot.cursor(model.view.step);
}
