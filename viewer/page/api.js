// The server's answers, and how to ask for them. docs/spec/viewer-http.md describes each field.

/**
 * @typedef {[first: number, count: number][]} RankSet
 * @typedef {{name: string, kind: "work" | "wait" | "undecided", parent: ?number, source: string,
 *            sampling_error_ns: number, partly_folded: boolean}} Region
 * @typedef {{name: string, ranks: RankSet}} Group
 * @typedef {{text: string, rank: number}} Whereabouts
 * @typedef {{text: string, rank: number, step: number}} Departure
 * @typedef {{step: number, ns: number, tick_ns: number}} Stretch
 * @typedef {{name: string, ranks: number, steps: number, gap_steps: number, clock_steps: number,
 *            elapsed_ms: ?number, ends_in_gap: boolean, live: boolean, state: string, advice: string, damage: string[],
 *            regions: Region[], groups: Group[], hosts: number, whereabouts: Whereabouts[],
 *            counts: string[], tails: string, hang_note: string, alerts: Whereabouts[],
 *            deaths: string, departures: Departure[], ended_ranks: number, stretches: Stretch[]}} Run
 * @typedef {{names: string[], hosts: number[], counts: number[]}} Placement
 * @typedef {{edges: number[]}} Columns
 * @typedef {{first_lane: number, rows: number, row_lanes: number, within: string}} Rows
 * @typedef {{first_step: number, steps: number}} Steps
 * @typedef {{first_step: number, saved_steps: number, gap_steps: number, widened_steps: number,
 *            work_steps: number, unlisted_steps: number, loosened_steps: number, clock_steps: number,
 *            first_ms: number, end_ms: number, mean_ns: number, slowest_ns: number,
 *            imbalance_ns: number, worst_imbalance_ns: number, worst_step: number,
 *            wait_ns: number, length_ns: number, longest_ns: number}} TimelineColumn
 * @typedef {Steps & {columns: TimelineColumn[], saved_steps: number, imbalance_ns: number[],
 *            mean_ns: number[], load_balance: number, exact: boolean, decoded: boolean,
 *            among_workers: ({ranks: number, imbalance_ns: number} | null)[], problem: string}} Timeline
 * @typedef {{step: number, rank: number, region: number, ns: number, usual_ns: number,
 *            elsewhere_ns: number, steps: number, exact: boolean}} Stall
 * @typedef {{columns: number, source: string, next: string, undecoded: number,
 *            errors_ns: number[], stalls: Stall[], problem: string}} PictureHead
 * @typedef {Steps & {state: "gap", reason: string, missing: string}} Gap
 * @typedef {Steps & {state: "saved", label: number, elapsed_ms: ?number, clock: boolean,
 *            mean_ns: number, of_ranks: number, exact: boolean, ranks: number[],
 *            ns: number[]}} SavedStep
 * @typedef {{region: number, ns: number, peers_ns: number, error_ns: ?number}} Share
 * @typedef {Steps & {saved_steps: number, who: string, peers: string, ended: string,
 *            regions: Share[], problem: string}} Profile
 * @typedef {Steps & {rank: number, other_ranks: number, region: number, excess_ns: number,
 *            ns: number, usual_ns: number, elsewhere_ns: number, exact: boolean}} Episode
 * @typedef {{part: string, label: string, estimate: boolean, ns: number, least_ns: number,
 *            most_ns: number}} Part
 * @typedef {Steps & {ranks: string, ns: number, mean_ns: number}} Moment
 * @typedef {Steps & {kind: string, title: string, text: string, ranks: number[], region: ?string,
 *            lost_ns: number, least_ns: number, most_ns: number, after_steps: boolean,
 *            path: Moment[]}} Finding
 * @typedef {Steps & {weights_ns: number, weights_least_ns: number, weights_most_ns: number,
 *            intervals: {steps: number, saved_ns: number}[], interval_steps: ?number,
 *            least_saved_ns: number, most_saved_ns: number, text: string}} Remedies
 * @typedef {Steps & {saved_steps: number, wall_ns: number, headline: string, account: Part[], findings: Finding[],
 *            decision: ?{text: string}, remedies: ?Remedies, notes: string[]}} Report
 * @typedef {{name: string, kind: string, total_ns: number[], doubtful: boolean,
 *            includes: string[]}} RegionChange
 * @typedef {{verdict: string, text: string, total_ns: number[], same_steps: boolean,
 *            regions: RegionChange[], notes: string[]}} Diff
 * @typedef {{name: string, calls: string, bytes: string, bytes_each: string,
 *            waited_for: string}} Site
 * @typedef {{who: string, sites: Site[], limits: string[]}} Calls
 * @typedef {Record<string, string | number | null>} Query
 */

export const NO_ANSWER = "No answer from `laggard view`. Is it still running? Trying again…";
export const RESTARTED =
  "`laggard view` has started anew, with another address. Open the one that it printed. " +
  "To keep this view, add what follows the # in this page's address.";

/** The fields that ask for the bins between these steps.
 * @param {number[]} edges */
export function columnFields(edges) {
  const widths = edges.slice(1).map((edge, i) => edge - edges[i]);
  return {
    first_step: edges[0],
    columns: widths.length,
    column_steps: widths.join(),
  };
}

/**
 * @param {string} path @param {Query} query Empty values are left out. None needs escaping.
 * @param {AbortSignal} [signal]
 */
async function getBytes(path, query, signal) {
  const pairs = Object.entries(query)
    .filter(([, value]) => value !== "" && value !== null)
    .map((pair) => pair.join("="));
  const fail = () => {
    throw new Error(NO_ANSWER);
  };
  const response = await fetch(`${path}?${pairs.join("&")}`, { signal }).catch(fail);
  const bytes = await response.arrayBuffer().catch(fail);
  if (response.status === 403) throw new Error(RESTARTED);
  if (!response.ok) throw new Error(new TextDecoder().decode(bytes));
  return bytes;
}

/** @param {string} path @param {Query} query @param {AbortSignal} [signal] */
export async function getJson(path, query = {}, signal = undefined) {
  return JSON.parse(new TextDecoder().decode(await getBytes(path, query, signal)));
}

/** Yields how far the server has got with a long job, and then its answer.
 * @param {string} path @param {Query} query */
export async function* getInStages(path, query) {
  let answer = await getJson(path, { ...query, ready: 0 });
  while ("ready" in answer) {
    yield answer.ready / answer.blocks;
    answer = await getJson(path, { ...query, ready: answer.ready });
  }
  yield answer;
}

/**
 * @param {string} path @param {Query} query
 * @returns {Promise<{head: PictureHead, words: Uint32Array}>}
 */
export async function getPicture(path, query) {
  const bytes = await getBytes(path, query);
  const headBytes = new DataView(bytes).getUint32(0, true);
  const head = JSON.parse(new TextDecoder().decode(new Uint8Array(bytes, 4, headBytes)));
  return { head, words: new Uint32Array(bytes.slice(4 + headBytes)) };
}
