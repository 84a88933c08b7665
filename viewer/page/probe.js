// What lies under the pointer: the step and process that a click selects, and the tooltip's lines.

import { processCell } from "./charts.js";
import { bound, counted, duration, percent, range, signedDuration, whole } from "./format.js";
import { RING_PIXELS, rings } from "./heatmap.js";
import { Basis } from "./picture.js";
import { holds } from "./span.js";

/** @import {Timeline, TimelineColumn} from "./api.js" */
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
  return `rank ${whole(rank)}${host && ` on ${host}`}, step ${whole(step)}`;
}

/** Its value, whose it is, and what it rests on.
 * @param {Model} model @param {Picture} picture @param {Cell} cell */
export function describeCell(model, picture, { ns, rank, step, basis, ...kind }) {
  const place = who(model, rank, step);
  const { show } = picture.query;
  if (basis === Basis.NONE) return ["Damaged", "These values cannot be read"];
  if (show === "stalls") return [`${signedDuration(ns)} over its usual`, place];
  /** @param {number} digits */
  const value = (digits) =>
    show === "time" ? duration(ns, digits) : `mean ${signedDuration(ns, digits)}`;
  const notes = [
    ...(kind.averaged ? ["The mean step of a widened window"] : []),
    ...(kind.damaged ? ["Damaged: other values here cannot be read"] : []),
  ];
  if (basis === Basis.EXACT) return [`${value(4)}, exact`, place, ...notes];
  if (basis === Basis.BOUNDED) {
    // A group's mean is from decoded values too.
    const bounds = show === "over-mean" && model.view.group !== null ? 2 : 1;
    return [`${value(3)} ${bound(bounds * picture.head.error_ns)}`, place, ...notes];
  }
  if (kind.shared) return [`about ${value(2)}`, place, "Its share of a widened window", ...notes];
  return kind.level
    ? [`about ${value(2)}`, place, "Its mean over the block of steps around it", ...notes]
    : [`about ${value(2)}`, `near ${place}`, "A mean of neighbouring ranks", ...notes];
}

/**
 * @param {(model: Model) => Timeline | undefined} timelineOf
 * @param {(column: TimelineColumn, model: Model) => string[]} describe
 * @returns {Probe}
 */
const columnProbe = (timelineOf, describe) => (plot, model, x) => {
  /** @param {TimelineColumn} column */
  const spanOf = (column) => ({
    first: column.first_step,
    count: column.saved_steps + column.gap_steps,
  });
  const column = timelineOf(model)?.columns.find((each) => holds(spanOf(each), plot.stepAt(x)));
  if (!column) return null;
  const { first, count } = spanOf(column);
  const steps = range("step", first, count);
  if (column.saved_steps === 0) return { step: first, lines: ["Gap: no values", steps] };
  const [title, ...details] = describe(column, model);
  if (column.gap_steps) details.push(`${counted(column.gap_steps, "step")} in gaps`);
  return { step: column.worst_step, lines: [title, steps, ...details] };
};

export const probeLengths = columnProbe(
  (model) => model.feeds.totalWork.value,
  ({ length_ns, longest_ns, mean_ns, wait_ns, saved_steps }) => [
    `${duration(length_ns)} a step`,
    `the mean rank works ${duration(mean_ns)} and waits ${duration(wait_ns)} (${percent(wait_ns / length_ns || 0)})`,
    ...(saved_steps > 1 ? [`the longest took ${duration(longest_ns)}`] : []),
  ],
);

export const probeImbalance = columnProbe(
  (model) => model.timeline.value,
  (column, model) => {
    const several = column.saved_steps > 1;
    const least = column.unlisted_steps ? "at least " : "";
    const own = processCell(model, column);
    const atWorst = several ? " at its worst" : "";
    return [
      `Imbalance ${least}${duration(column.imbalance_ns)} a step`,
      ...(several
        ? [`${duration(column.worst_imbalance_ns)} in step ${whole(column.worst_step)}`]
        : []),
      `mean ${duration(column.mean_ns)}, slowest ${duration(column.slowest_ns)}${atWorst}`,
      ...(own ? [`rank ${whole(own.rank)} about ${duration(own.ns)}${atWorst}`] : []),
    ];
  },
);

/** @type {Probe} */
export function probeHeatmap(plot, model, x, y) {
  const ringed = rings(plot, model).find(
    (ring) => Math.hypot(ring.x - x, ring.y - y) <= RING_PIXELS,
  );
  if (ringed) {
    const { step, rank, region, ns, usual_ns, steps = 1, exact = true } = ringed.stall;
    const title = `Stall of ${signedDuration(ns - usual_ns)} in ${model.regionName(region)}`;
    const took = exact ? `${duration(ns, 4)} exactly` : `About ${duration(ns)}`;
    const span = steps > 1 ? ` in ${counted(steps, "step")}` : "";
    const times = `${took}${span}; usually about ${duration(usual_ns)}`;
    return { step, rank, lines: [title, who(model, rank, step), times] };
  }
  const picture = model.feeds.heat.value;
  const cell = picture?.cellAt(plot.stepAt(x), plot.laneAt(y));
  if (!picture || !cell) return probeImbalance(plot, model, x, y);
  const lines = describeCell(model, picture, cell);
  if (cell.basis === Basis.NONE) return { step: Math.floor(plot.stepAt(x)), lines };
  return { step: cell.step, rank: cell.rank, lines };
}
