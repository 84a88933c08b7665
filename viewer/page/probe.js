// What lies under the pointer: the step and process that a click selects, and the tooltip's lines.

import { processCell } from "./charts.js";
import { describeCounted } from "./counts.js";
import { counted, duration, figure, percent, signedDuration, whole } from "./format.js";
import { RING_PIXELS, rings } from "./heatmap.js";
import { COUNTED } from "./link.js";
import { holds } from "./span.js";

/** @import {Stall, Timeline, TimelineColumn} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Cell, Picture} from "./picture.js" */
/** @import {Plot} from "./plot.js" */
/**
 * @typedef {{step: number, rank?: number, lines: string[]}} Target
 * @typedef {(plot: Plot, model: Model, x: number, y: number) => ?Target} Probe
 */

/** @param {Model} model @param {number} rank @param {number} step */
function who(model, rank, step) {
  const host = model.places.hostName(rank);
  return `rank ${whole(rank)}${host && ` on ${host}`}, ${model.stepsText(step)}`;
}

/** @type {typeof duration} */
const overMean = (ns, digits) => `mean ${signedDuration(ns, digits)}`;

/** Its value, whose it is, and what it rests on.
 * @param {Model} model @param {Picture} picture @param {Cell} cell */
export function describeCell(model, picture, { ns, error_ns, rank, step, ...kind }) {
  const place = who(model, rank, step);
  const { show, region } = picture.query;
  if (kind.ended && !kind.damaged) return [kind.ended, place];
  if (Number.isNaN(ns)) return ["Damaged", "These values cannot be read"];
  if (show === "stalls") return [`${figure(ns, error_ns, signedDuration)} over its usual`, place];
  if (COUNTED.includes(show))
    return describeCounted(model, picture, { ns, error_ns, ...kind }, place);
  const value = show === "time" ? figure(ns, error_ns) : figure(ns, error_ns, overMean);
  const ofNeighbours = error_ns === null && !kind.shared && !kind.level;
  const sampled = model.isSampled(region);
  const tick_ns = model.axis.tickAt(step);
  return [
    value,
    ofNeighbours ? `near ${place}` : place,
    tick_ns && `${percent(Math.abs(ns) / tick_ns)} of a tick of ${duration(tick_ns)}`,
    ofNeighbours && "A mean of neighbouring ranks",
    kind.level && "Its mean over the block of steps around it",
    sampled && "An estimate from samples",
    kind.averaged
      ? "The mean step of a widened window"
      : kind.shared && !sampled && "Its share of a widened window",
    kind.damaged && "Damaged: other values here cannot be read",
  ].flatMap((line) => line || []);
}

/**
 * @param {(model: Model) => Timeline | undefined} timelineOf
 * @param {(column: TimelineColumn, about: string, model: Model) => string[]} describe
 *   `about` is the word before a figure from the sums and lists, if it is an estimate.
 * @returns {Probe}
 */
const columnProbe = (timelineOf, describe) => (plot, model, x) => {
  /** @param {TimelineColumn} column */
  const spanOf = (column) => ({
    first: column.first_step,
    count: column.saved_steps + column.gap_steps,
  });
  const timeline = timelineOf(model);
  const column = timeline?.columns.find((each) => holds(spanOf(each), plot.stepAt(x)));
  if (!column) return null;
  const { first, count } = spanOf(column);
  const steps = model.stepsText(first, count);
  if (column.saved_steps === 0) return { step: first, lines: ["Gap: no values", steps] };
  const about = timeline?.decoded || column.unlisted_steps ? "about " : "";
  const [title, ...details] = describe(column, about, model);
  if (column.unlisted_steps) details.push("From the mean steps of widened windows");
  if (column.gap_steps) details.push(`${counted(column.gap_steps, "step")} in gaps`);
  return { step: column.worst_step, lines: [title, steps, ...details] };
};

export const probeLengths = columnProbe(
  (model) => model.feeds.totalWork.value,
  ({ length_ns, longest_ns, mean_ns, wait_ns, saved_steps, clock_steps }, about) => {
    const [works, waits] = [mean_ns, wait_ns].map((ns) => about + percent(ns / length_ns || 0));
    if (clock_steps) return [`The mean rank works ${works} of the time, and waits ${waits}`];
    return [
      `${duration(length_ns)} a step`,
      `the mean rank works ${about}${duration(mean_ns)} and waits ${about}${duration(wait_ns)} (${waits})`,
      ...(saved_steps > 1 ? [`the longest took ${duration(longest_ns)}`] : []),
    ];
  },
);

export const probeImbalance = columnProbe(
  (model) => model.timeline.value,
  (column, about, model) => {
    const { imbalance_ns, length_ns, worst_imbalance_ns, worst_step } = column;
    const several = column.saved_steps > 1;
    const own = processCell(model, column);
    const atWorst = several ? " at its worst" : "";
    const size = column.clock_steps
      ? `${percent(imbalance_ns / length_ns)} of the time`
      : `${duration(imbalance_ns)} a step`;
    return [
      `Imbalance ${about}${size}`,
      ...(several
        ? [`${about}${duration(worst_imbalance_ns)} in ${model.stepsText(worst_step)}`]
        : []),
      `mean ${about}${duration(column.mean_ns)}, slowest ${about}${duration(column.slowest_ns)}${atWorst}`,
      ...(own ? [`rank ${whole(own.rank)}${atWorst}: ${figure(own.ns, own.error_ns)}`] : []),
    ];
  },
);

/** Its whole excess, then its own region's times, and the rest if other regions stalled too.
 * @param {Model} model @param {Omit<Stall, "step">} stall */
export function describeStall(model, stall) {
  const { region, ns, usual_ns, elsewhere_ns, steps, exact } = stall;
  const took = figure(ns, exact && !model.isSampled(region) ? 0 : null);
  const span = steps > 1 ? `, in ${counted(steps, "step")}` : "";
  const what = elsewhere_ns > 0 ? `${model.regionName(region)} took` : "Took";
  return [
    `Stall of ${signedDuration(ns - usual_ns + elsewhere_ns)} in ${model.stalledIn(stall)}`,
    `${what} ${took}${span}; usually about ${duration(usual_ns)}`,
    ...(elsewhere_ns > 0
      ? [`Other regions took about ${duration(elsewhere_ns)} more than usual`]
      : []),
  ];
}

/** @type {Probe} */
export function probeHeatmap(plot, model, x, y) {
  const ringed = rings(plot, model).find(
    (ring) => Math.hypot(ring.x - x, ring.y - y) <= RING_PIXELS,
  );
  if (ringed) {
    const { step, rank } = ringed.stall;
    const [title, ...times] = describeStall(model, ringed.stall);
    return { step, rank, lines: [title, who(model, rank, step), ...times] };
  }
  const picture = model.feeds.heat.value;
  const cell = picture?.cellAt(plot.stepAt(x), plot.laneAt(y));
  if (!picture || !cell) return probeImbalance(plot, model, x, y);
  const lines = describeCell(model, picture, cell);
  if (Number.isNaN(cell.ns) && !cell.ended) return { step: Math.floor(plot.stepAt(x)), lines };
  return { step: cell.step, rank: cell.rank, lines };
}
