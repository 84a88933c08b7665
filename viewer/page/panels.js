// The right-hand panels: the step at the cursor, the selected processes against their peers, the
// worst episodes, the ranks that ended early and the gaps.

import { coverage } from "./answer.js";
import { callList } from "./calls.js";
import { clock, counted, duration, element, figure, less, percent } from "./format.js";
import { kindText, range, signedDuration, whole } from "./format.js";
import { entry, fill, heading, note, row } from "./lists.js";
import { select, showEpisode, showRanks, showSteps } from "./moves.js";
import { describeStall } from "./probe.js";

/** @import {Episode, Gap, SavedStep} from "./api.js" */
/** @import {Model} from "./model.js" */

/** @param {Gap} gap */
function gapDetails({ first_step, steps, reason, missing }) {
  return [
    heading(`Gap at ${range("step", first_step, steps)}`, "no values"),
    note(`Cause: ${reason}.`),
    note(missing && `Missing ranks: ${missing}.`),
  ];
}

/** @param {Model} model @param {SavedStep} saved @param {{step: number, region: ?number}} query */
function slowestList(model, saved, { step, region }) {
  const { first_step, steps, label, elapsed_ms, mean_ns, ranks, ns } = saved;
  const facts = [
    ...(elapsed_ms === null ? [] : [`at ${clock(elapsed_ms, true)}`]),
    ...(saved.clock || label === step ? [] : [`labelled ${label}`]),
    ...(saved.clock && steps === 1 ? [`${duration(model.axis.tickAt(step))} long`] : []),
    model.regionName(region),
  ];
  const lines = ranks.map((rank, i) =>
    entry({
      key: String(rank),
      name: `rank ${whole(rank)}`,
      detail: model.places.hostName(rank),
      value: duration(ns[i], 4),
      share: (ns[i] - mean_ns) / (ns[0] - mean_ns),
      title: `${whole(ns[i])} ns`,
      chosen: rank === model.view.rank,
      choose: () => select(model, step, rank),
    }),
  );
  const span = model.stepsText(first_step, steps);
  return [
    heading(`Slowest ${steps > 1 ? "over" : "in"} ${span}`, saved.exact ? "exact" : "estimated"),
    element("p", "dim one-line", facts.join(" · ")),
    ...lines,
    row(
      element("span", "name dim", `mean of ${counted(saved.of_ranks, "rank")}`),
      "",
      duration(mean_ns, 4),
    ),
  ];
}

/** @param {Model} model */
function stepDetails(model) {
  const answer = model.feeds.step.shown;
  if (!answer) return [];
  const { query, value } = answer;
  return value.state === "gap" ? gapDetails(value) : slowestList(model, value, query);
}

/** Whether the chosen finding is a hang that came after the last saved step. That step would show
 * nothing of it, and the rank that hung may well have been the quickest there. @param {Model} model */
const showsHangAfterSteps = ({ view, finding }) =>
  view.rank === null && Boolean(finding?.after_steps);

/** @param {Model} model */
function hangList({ run }) {
  return [
    heading("In the hang", "in no chart"),
    note("It came after the last saved step."),
    ...run.whereabouts.map(({ text }) => element("p", "", text)),
  ];
}

/** The selected processes' regions: the pictured one, then work and waits, each with those
 * furthest over their peers first.
 * @param {Model} model */
function profileList(model) {
  if (showsHangAfterSteps(model)) return hangList(model);
  const { value: profile, progress } = model.feeds.profile;
  if (progress !== null) return [note(`Summing: ${percent(progress)}`)];
  if (!profile && (model.view.rank !== null || model.finding)) return [note("Summing…")];
  if (!profile) return [note("Choose a cell or a finding to set its regions against its peers.")];
  const { who, peers, ended, first_step, steps, saved_steps } = profile;
  const ends = ended ? [element("p", "", `Ended early: ${ended}.`)] : [];
  if (steps === 0) return [heading(who), ...ends];
  const title = heading(
    `${who} in ${model.stepsText(first_step, steps)}`,
    less(steps, saved_steps),
  );
  if (saved_steps === 0) return [title, note("These steps have no values.")];
  const shares = profile.regions
    .filter(({ ns, peers_ns, region }) => ns + peers_ns > 0 && model.run.regions[region])
    .map((share) => ({
      ...share,
      over: share.ns - share.peers_ns,
      pictured: share.region === model.view.region,
      wait: model.run.regions[share.region].kind !== "work",
    }))
    .sort((a, b) => +b.pictured - +a.pictured || +a.wait - +b.wait || b.over - a.over);
  const most = Math.max(...shares.map(({ over }) => Math.abs(over)));
  const lines = shares.map((share) => {
    const { region, over, peers_ns, wait } = share;
    const line = entry({
      key: String(region),
      name: model.regionName(region),
      detail: kindText(model.run.regions[region].kind),
      value: peers ? signedDuration(over) : "",
      below: figure(share.ns, share.error_ns) + (peers ? `, against ${duration(peers_ns)}` : ""),
      share: over / most,
      choose: () => model.change({ region }),
    });
    line.classList.toggle("wait", wait);
    return line;
  });
  return [
    title,
    ...ends,
    note(`Time for each rank, ${peers ? `against ${peers}` : "on average"}`),
    ...lines,
  ];
}

/** @param {Model} model @param {Episode} episode */
export function isSelected({ view }, { first_step, rank, region }) {
  return view.step === first_step && view.rank === rank && view.region === region;
}

const ALL_CLEAR = "No process took far longer than it usually does.";

/** @param {Model} model */
function episodeList(model) {
  const { value: episodes, problem } = model.feeds.episodes;
  if (problem) return [note("The search failed.")];
  if (!episodes) return [note(model.run.steps ? "Searching…" : "None yet.")];
  if (episodes.length === 0) {
    const limits = model.feeds.episodeLimits.value;
    return [note(limits?.length === 0 ? ALL_CLEAR : "None was found.")];
  }
  const wall_ns = model.feeds.report.value?.wall_ns;
  /** @param {number} ns */
  const ofRun = (ns) => (wall_ns ? ` · ${percent(ns / wall_ns)} of the run` : "");
  return episodes.map((episode) => {
    const { first_step, steps, rank, other_ranks, region, excess_ns } = episode;
    const others = other_ranks ? ` +${whole(other_ranks)}` : "";
    return entry({
      key: [first_step, rank, region].join(),
      name: `rank ${whole(rank)}${others}`,
      below: `${model.stepsText(first_step, steps)} · ${model.stalledIn(episode)}${ofRun(excess_ns)}`,
      value: signedDuration(excess_ns),
      share: excess_ns / episodes[0].excess_ns,
      title: [...describeStall(model, episode), model.places.hostName(rank)].join("\n"),
      chosen: isSelected(model, episode),
      choose: () => showEpisode(model, episode),
    });
  });
}

/** @param {Model} model */
function departureList(model) {
  const { departures, ended_ranks } = model.run;
  if (ended_ranks === 0) return [];
  const lines = departures.map(({ text, rank, step }) =>
    entry({
      key: String(rank),
      name: "",
      below: text,
      value: "",
      share: 0,
      choose: () => {
        showRanks(model, rank, "rank");
        showSteps(model, { first_step: Math.max(0, step - 1), steps: 1 });
      },
    }),
  );
  return [heading("Ended early", counted(ended_ranks, "rank")), ...lines];
}

/** @param {Model} model */
function gapList(model) {
  const { count = 0, gaps = [] } = model.feeds.gaps.value ?? {};
  if (count === 0) return [];
  const lines = gaps.map((gap) =>
    entry({
      key: String(gap.first_step),
      name: range("step", gap.first_step, gap.steps),
      below: gap.reason,
      value: whole(gap.steps),
      share: 0,
      choose: () => showSteps(model, gap),
    }),
  );
  const some = count > gaps.length ? `the longest ${gaps.length} of ${whole(count)}` : "";
  return [heading("Gaps", some), ...lines];
}

/** @param {Model} model */
export function showPanels(model) {
  const { feeds, view, run } = model;
  const { region, step, rank } = view;
  const { profile, episodes, episodeLimits } = feeds;
  fill("step", [feeds.step.shown, rank], () => stepDetails(model), feeds.step.stale);
  fill(
    "profile",
    [profile.shown, profile.progress, rank, region, model.finding],
    () => profileList(model),
    profile.stale && profile.progress === null,
  );
  fill("calls", [feeds.calls.shown, region], () => callList(model), feeds.calls.stale);
  fill("departures", [JSON.stringify([run.ended_ranks, run.departures])], () =>
    departureList(model),
  );
  fill("gaps", [feeds.gaps.shown], () => gapList(model));
  const searched = [episodes.shown, episodes.problem, feeds.report.shown, run.steps];
  fill("episodes", [...searched, episodeLimits.shown, region, step, rank], () => [
    heading("Worst episodes", coverage(model)),
    note("Time over the process's usual"),
    ...episodeList(model),
    ...(episodeLimits.value ?? []).map((limit) => note(limit)),
  ]);
}
