// Ways to move the view to something: a cell, an episode, a finding, a host or another order.

import { Lanes } from "./lanes.js";
import { centredOn, clamp, holds, reveal } from "./span.js";

/** @import {Episode, Steps} from "./api.js" */
/** @import {Model} from "./model.js" */
/** @import {Span} from "./span.js" */

const CLOSE_UP = { steps: 96, lanes: 64 }; // Few enough to tell a cell from its neighbours.
const SCATTERED_RANGES = 4; // A finding with more stretches of ranks is gathered into one band.

/** With as much again on each side, so that it can be seen to differ.
 * @param {Span} span @param {number} least */
const withSurroundings = ({ first, count }, least) =>
  centredOn(first + Math.floor(count / 2), Math.max(least, 3 * count));

/** @param {Steps} steps */
const spanOf = ({ first_step, steps }) => ({ first: first_step, count: steps });

/** Where a rank lies, or null while the order is on its way.
 * @param {Model} model @param {number} rank */
const laneOf = (model, rank) => model.feeds.lanes.value?.laneOfRank[rank] ?? null;

/** Selects a process and step, and pans to them if need be.
 * @param {Model} model @param {number} step @param {number} rank */
export function select(model, step, rank) {
  const lane = laneOf(model, rank) ?? model.lanes.first;
  if (!holds(model.steps, step)) model.change({ steps: reveal(model.steps, step) });
  model.change({ step, rank, lanes: reveal(model.lanes, lane) });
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
  const lane = laneOf(model, rank);
  const steps = centredOn(step, Math.min(CLOSE_UP.steps, model.steps.count));
  const lanes = lane === null ? null : centredOn(lane, Math.min(CLOSE_UP.lanes, model.lanes.count));
  model.change({ step, rank, steps, lanes });
}

/** Selects the first of these steps, and shows what surrounds them.
 * @param {Model} model @param {Steps} steps */
export function showSteps(model, steps) {
  model.change({ step: steps.first_step, steps: withSurroundings(spanOf(steps), CLOSE_UP.steps) });
}

/** Selects a rank, or its host or group, and shows what surrounds it.
 * @param {Model} model @param {number} rank @param {string} who */
export function showRanks(model, rank, who) {
  const { places, view, feeds } = model;
  /** @param {number} other */
  const inScope = (other) => [null, places.groupOf[other]].includes(view.group);
  if (!inScope(rank)) return model.change({ rank, who, group: null, finding: null, lanes: null });
  const span = feeds.lanes.value?.spanOf(places.fellows(rank, who).filter(inScope));
  model.change({ rank, who, lanes: span ? withSurroundings(span, CLOSE_UP.lanes) : null });
}

/** @param {Model} model @param {Episode} episode */
export function showEpisode(model, episode) {
  // Another region's slowness would put the rank elsewhere.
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
  const first = scattered ? 0 : ranks[0];
  const count = scattered ? ranks.length : ranks[ranks.length - 1] - first + 1;
  const placed = ranks.length > 0 && (scattered || model.view.group === null);
  model.change({
    finding: index,
    region: model.regionNamed(finding.region),
    ...(model.view.show === "stalls" && { show: "time" }),
    order: scattered ? "slowness" : "rank",
    ordered: spanOf(finding),
    steps: withSurroundings(spanOf(finding), CLOSE_UP.steps),
    lanes: placed ? withSurroundings({ first, count }, 2 * CLOSE_UP.lanes) : null,
    step: null,
    rank: null,
  });
}

/** Makes every figure that of one group, or of all ranks. @param {Model} model @param {?number} group */
export function showGroup(model, group) {
  model.change({ group, lanes: null, rank: null, finding: null });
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
