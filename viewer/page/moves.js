// Ways to move the view to something: a cell, an episode, a finding, a host or another order.

import { Lanes } from "./lanes.js";
import { centredOn, clamp, holds, membersOf, reveal, spanOf } from "./span.js";

/** @import {Episode, Steps} from "./api.js" */
/** @import {Aim, Model} from "./model.js" */
/** @import {Span} from "./span.js" */

const CLOSE_UP = { steps: 96, lanes: 64 }; // Few enough to tell a cell from its neighbours.
const SCATTERED_RANGES = 4; // A finding with more stretches of ranks is gathered into one band.

/** With as much again on each side, so that it can be seen to differ.
 * @param {Span} span @param {number} least */
const withSurroundings = ({ first, count }, least) =>
  centredOn(first + Math.floor(count / 2), Math.max(least, 3 * count));

/** Selects a process and step, and pans to them if need be.
 * @param {Model} model @param {number} step @param {number} rank */
export function select(model, step, rank) {
  if (!holds(model.steps, step)) model.change({ steps: reveal(model.steps, step) });
  model.change({ step, rank }, ({ laneOfRank }) => reveal(model.lanes, laneOfRank[rank]));
}

/** Moves the selection to a neighbouring cell.
 * @param {Model} model @param {{step: number, rank: number}} from
 * @param {number} across @param {number} down */
export function selectNeighbour(model, { step, rank }, across, down) {
  const lanes = model.feeds.lanes.value;
  if (lanes && down)
    rank = lanes.rankAt(clamp(lanes.laneOfRank[rank] + down, 0, model.laneCount - 1));
  select(model, clamp(step + across, 0, model.allSteps.count - 1), rank);
}

/** Selects them, and zooms in until they can be told from their neighbours.
 * @param {Model} model @param {number} step @param {number} rank */
export function closeUp(model, step, rank) {
  const steps = centredOn(step, Math.min(CLOSE_UP.steps, model.steps.count));
  const count = Math.min(CLOSE_UP.lanes, model.lanes.count);
  model.change({ step, rank, steps }, ({ laneOfRank }) => centredOn(laneOfRank[rank], count));
}

/** Selects the first of these steps, and shows what surrounds them.
 * @param {Model} model @param {Steps} steps */
export function showSteps(model, steps) {
  model.change({ step: steps.first_step, steps: withSurroundings(spanOf(steps), CLOSE_UP.steps) });
}

/** Selects a rank, or its host or group, and shows what surrounds it.
 * @param {Model} model @param {number} rank @param {string} who */
export function showRanks(model, rank, who) {
  const { groupOf } = model.places;
  if (![null, groupOf[rank]].includes(model.view.group)) showGroup(model, null);
  const fellows = model.places.fellows(rank, who);
  const shown = fellows.filter((other) => [null, groupOf[other]].includes(model.view.group));
  model.change({ rank, who, mark: null }, (lanes) =>
    withSurroundings(lanes.spanOf(shown), CLOSE_UP.lanes),
  );
}

/** Shows just these ranks and those between, and marks them. @param {Model} model @param {Span[]} mark */
export function markRanks(model, mark) {
  if (model.view.group !== null) showGroup(model, null);
  model.change({ mark, order: "rank", rank: null }, (lanes) => lanes.spanOf(membersOf(mark)));
}

/** @param {Model} model @param {Episode} episode */
export function showEpisode(model, episode) {
  // Slowness over other steps says nothing of it.
  if (model.view.order === "slowness") reorder(model, "rank");
  showRanks(model, episode.rank, "rank");
  showSteps(model, episode);
  model.change({ region: episode.region, finding: null });
}

/** Shows its region, its steps and its ranks. @param {Model} model @param {number} index */
export function showFinding(model, index) {
  const finding = model.feeds.report.value?.findings[index];
  if (!finding) return;
  const ranks = Uint32Array.from(finding.ranks).sort();
  const scattered = ranks.filter((rank, i) => rank !== ranks[i - 1] + 1).length > SCATTERED_RANGES;
  // Stalls of no fixed ranks show best by themselves, and a load that moves against the mean.
  const unplaced = finding.kind === "stalls" ? "stalls" : "over-mean";
  const kept = model.view.show === "stalls" ? "time" : model.view.show;
  /** @type {Aim} */
  const aim = (lanes) => {
    if (ranks.length === 0) return null;
    const own = scattered ? { first: 0, count: ranks.length } : lanes.spanOf(finding.ranks);
    return withSurroundings(own, 2 * CLOSE_UP.lanes);
  };
  model.change(
    {
      finding: index,
      region: model.regionNamed(finding.region),
      show: ranks.length || finding.kind === "slowdown" ? kept : unplaced,
      order: scattered ? "slowness" : "rank",
      ordered: spanOf(finding),
      steps: withSurroundings(spanOf(finding), CLOSE_UP.steps),
      step: null,
      rank: null,
      mark: null,
    },
    aim,
  );
}

/** Makes every figure that of one group, or of all ranks. @param {Model} model @param {?number} group */
export function showGroup(model, group) {
  model.change({ group, lanes: null, rank: null, mark: null, finding: null });
}

/** Between ranks and hosts, it keeps the same processes in view.
 * @param {Model} model @param {string} order */
export function reorder(model, order) {
  const { view, places, lanes: inView } = model;
  const from = model.feeds.lanes.value;
  let lanes = null;
  if (from && view.group === null && [order, view.order].sort().join() === "hosts,rank") {
    const ranks = [...from.laneOfRank.keys()].filter((r) => holds(inView, from.laneOfRank[r]));
    lanes = new Lanes(places, order).spanOf(ranks);
  }
  model.change({ order, ordered: model.steps, lanes });
}
