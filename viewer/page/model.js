// One run, the view of it, and the data on screen. Controls change it; charts and panels read it.

import { columnFields, getInStages, getJson, NO_ANSWER, RESTARTED } from "./api.js";
import { Axis } from "./axis.js";
import { Feed } from "./feed.js";
import { placeAmong } from "./findings.js";
import { range } from "./format.js";
import { Lanes, Places } from "./lanes.js";
import { laneCount, link, parseLink, WHOLE_RUN } from "./link.js";
import { loadPicture } from "./picture.js";
import { centredOn, clip, confine, holds, membersOf, spanOf } from "./span.js";

/** @import {Columns, Episode, Gap, Moment, Profile, Query, Report, Run} from "./api.js" */
/** @import {Calls, SavedStep, Stall, Timeline} from "./api.js" */
/** @import {View} from "./link.js" */
/** @import {Picture, PictureQuery} from "./picture.js" */
/** @import {Span} from "./span.js" */
/** @typedef {Feed<Columns & {region?: ?number, group?: ?number, report_steps?: ?number}, Timeline>} TimelineFeed */
/** Picks the lanes to show, once it is known where the ranks lie. @typedef {(lanes: Lanes) => ?Span} Aim */

const POLL_MS = 2000;
const MOST_FLAWS = 2;
const SILENCE_MS = 5000; // A server that takes longer to describe the run is taken to be gone.

/** @type {Run} */
const NO_RUN = {
  ...{ name: "", ranks: 1, hosts: 0, steps: 0, gap_steps: 0, clock_steps: 0, elapsed_ms: null },
  ...{
    ends_in_gap: false,
    live: false,
    state: "",
    advice: "",
    damage: [],
    regions: [],
    groups: [],
    whereabouts: [],
    counts: [],
    deaths: "",
    tails: "",
    hang_note: "",
    alerts: [],
    departures: [],
    ended_ranks: 0,
    stretches: [],
  },
};

/** Null for all. @param {?Span} span @param {number} total */
const inside = (span, total) => (span && span.count < total ? confine(span, total) : null);

export class Model {
  run = NO_RUN;
  places = new Places(NO_RUN, { names: [], hosts: [], counts: [] });
  axis = new Axis([]);
  view = WHOLE_RUN;
  /** The step under the pointer. @type {?number} */
  hoverStep = null;
  /** Whether the user asked to decode this view, however long it takes. */
  decodeAll = false;
  /** Whether the user made the last change, and not a live run's growth. */
  changedByUser = false;
  /** The fields of the link that did not fit the run. @type {string[]} */
  ignored = [];
  /** Whether the chosen finding is missing from a live run's latest report. */
  lostFinding = false;
  /** @type {?Aim} */
  #aim = null;
  /** The one in which `view.finding` is a place. @type {Report | undefined} */
  #report;
  #pollProblem = "";
  #api;

  /**
   * @param {string} folder Where the run is served, from the page.
   * @param {() => void} changed Called whenever the page needs drawing again.
   */
  constructor(folder, changed) {
    const api = (this.#api = `${folder}api/`);
    /** @param {string} name @returns {Feed<any, any>} */
    const jsonFeed = (name) => new Feed((query) => getJson(api + name, query), changed);
    /** @returns {TimelineFeed} */
    const timelineFeed = () =>
      new Feed(
        ({ edges, ...query }) =>
          getInStages(`${api}timeline`, { ...query, ...columnFields(edges) }),
        changed,
      );
    /** @returns {Feed<PictureQuery, Picture>} */
    const pictureFeed = () =>
      new Feed(
        (query) => loadPicture(`${api}picture`, query, this.axis, () => this.analysing),
        changed,
      );
    this.changed = changed;
    this.feeds = {
      totalWork: timelineFeed(),
      region: timelineFeed(),
      wholeRun: timelineFeed(),
      /** @type {Feed<Query, Lanes>} */
      lanes: new Feed((query) => this.#loadLanes(query), changed),
      heat: pictureFeed(),
      process: pictureFeed(),
      cell: pictureFeed(),
      /** @type {Feed<{region: ?number, group: ?number, step: number}, Gap | SavedStep>} */
      step: jsonFeed("step"),
      /** @type {Feed<Query, Profile>} */
      profile: new Feed((query) => getInStages(`${api}process`, query), changed),
      /** @type {Feed<Query, Report>} */
      report: jsonFeed("report"),
      /** @type {Feed<Query, Episode[]>} */
      episodes: jsonFeed("episodes"),
      /** @type {Feed<Query, string[]>} */
      episodeLimits: jsonFeed("episode-limits"),
      /** @type {Feed<Query, {count: number, gaps: Gap[]}>} */
      gaps: jsonFeed("gaps"),
      /** @type {Feed<Query, Calls>} */
      calls: jsonFeed("calls"),
    };
  }

  /** @param {Query} query */
  async #loadLanes(query) {
    if (query.lanes === "hosts") return new Lanes(this.places, "hosts");
    const lanes =
      query.order === "rank" && query.group === null
        ? null
        : await getJson(`${this.#api}order`, query);
    return new Lanes(this.places, String(query.order), lanes);
  }

  /** The step that was running this long into the run. @param {number} ms */
  async stepAtTime(ms) {
    return Number(await getJson(`${this.#api}locate`, { ms: Math.round(ms) }));
  }

  /**
   * Keeps asking after the run, to learn of new steps and to mend whatever failed.
   * @param {() => void} begun Called once, when the run first has steps.
   */
  async watch(begun) {
    while (this.#pollProblem !== RESTARTED) {
      const hadSteps = this.run.steps > 0;
      try {
        await this.#refresh();
        this.#pollProblem = "";
        if (!hadSteps && this.run.steps > 0) begun();
      } catch (error) {
        this.#pollProblem = /** @type {Error} */ (error).message;
        this.changed();
      }
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
      await new Promise(requestAnimationFrame); // A hidden page has no frames, and so asks nothing.
    }
  }

  async #refresh() {
    /** @type {Run} */
    const run = await getJson(`${this.#api}run`, {}, AbortSignal.timeout(SILENCE_MS));
    // Stores that could not give a block may give it now. A file's damage lasts.
    const failed = Object.values(this.feeds).filter(
      (feed) =>
        feed.problem ||
        (this.run.live && feed.value && "problem" in feed.value && feed.value.problem),
    );
    for (const feed of failed) feed.retry();
    if (failed.length || this.#pollProblem) this.changed();
    if (JSON.stringify(run) === JSON.stringify(this.run)) return;

    /** @param {Run} of */
    const placed = (of) => JSON.stringify([of.ranks, of.hosts, of.groups]);
    if (placed(run) !== placed(this.run)) {
      this.places = new Places(run, await getJson(`${this.#api}hosts`));
    }
    const keepUp = this.run.live && this.view.steps && this.view.follow;
    const { count } = this.steps;
    this.run = run;
    this.axis = new Axis(run.stretches);
    if (keepUp) this.view = { ...this.view, steps: { first: run.steps - count, count } };
    this.changedByUser &&= !keepUp;
    this.changed();
  }

  get laneCount() {
    return laneCount(this.run, this.view);
  }
  get allSteps() {
    return { first: 0, count: Math.max(1, this.run.steps) };
  }
  /** Those in view. */
  get steps() {
    return (this.view.steps && clip(this.view.steps, this.run.steps)) ?? this.allSteps;
  }
  /** Those in view. */
  get lanes() {
    const all = { first: 0, count: this.laneCount };
    return (this.view.lanes && clip(this.view.lanes, all.count)) ?? all;
  }
  /** That of the pictured region, or of total work. */
  get timeline() {
    return this.view.region === null ? this.feeds.totalWork : this.feeds.region;
  }
  get finding() {
    return this.feeds.report.value?.findings[this.view.finding ?? -1];
  }
  /** What is marked on the heat map's edges: the selected host or group, else the ranks that were
   * asked for, else the chosen finding, else the first.
   * @returns {?{name: string, ranks: number[], steps: ?Span, path?: Moment[]}} */
  get marked() {
    const { rank, who, mark } = this.view;
    if (rank !== null && who !== "rank") {
      return { name: `this ${who}`, ranks: this.places.fellows(rank, who), steps: null };
    }
    if (mark) return { name: "these ranks", ranks: membersOf(mark), steps: null };
    const finding = this.finding ?? this.feeds.report.value?.findings[0];
    if (!finding) return null;
    return {
      ...finding,
      name: this.finding ? "this finding" : "first finding",
      steps: spanOf(finding),
    };
  }
  /** The steps of the episode or stall that begins at the selected cell. */
  get selectedStall() {
    const { episodes, heat } = this.feeds;
    const stalls = heat.value?.head.stalls.map((it) => ({ ...it, first_step: it.step }));
    return [...(episodes.value ?? []), ...(stalls ?? [])].find(
      ({ first_step, rank }) => first_step === this.view.step && rank === this.view.rank,
    );
  }
  /** The listed episodes in view, and the worst of all stalls there. @returns {Stall[]} */
  get ringed() {
    const { heat, episodes, lanes } = this.feeds;
    if (!heat.value) return [];
    const listed = (episodes.value ?? [])
      .map((episode) => ({ ...episode, step: episode.first_step }))
      .filter(({ region }) => (this.view.region ?? region) === region)
      .filter(({ step }) => holds(this.steps, step))
      .filter(({ rank }) => holds(this.lanes, lanes.value?.laneOfRank[rank] ?? -1));
    /** @param {Stall} stall */
    const isListed = ({ step, rank }) =>
      listed.some((it) => it.rank === rank && holds({ first: it.step, count: it.steps }, step));
    return [...listed, ...heat.value.head.stalls.filter((stall) => !isListed(stall))];
  }
  /** The step that the side panel describes: hovered, else selected, else the worst in view. */
  get cursorStep() {
    const columns = this.timeline.value?.columns.filter((column) => column.saved_steps) ?? [];
    columns.sort((a, b) => b.worst_imbalance_ns - a.worst_imbalance_ns);
    return this.hoverStep ?? this.view.step ?? columns.at(0)?.worst_step ?? null;
  }
  /** Whether the report or the episodes are being worked out for the first time. */
  get analysing() {
    const { report, episodes } = this.feeds;
    return [report, episodes].some((feed) => feed.busy && !feed.shown && !feed.problem);
  }
  get busy() {
    return !this.run.state || Object.values(this.feeds).some((feed) => feed.busy);
  }
  /** Whether the lanes in view wait for a new order of rows. */
  get aiming() {
    return this.#aim !== null;
  }
  get link() {
    const { steps, lanes } = this.view;
    const open = steps?.count === Infinity;
    return link({
      ...this.view,
      steps: open ? steps : steps && this.steps,
      lanes: lanes && this.lanes,
    });
  }

  /** Why something is missing from the page. */
  get problems() {
    const { heat, totalWork, profile } = this.feeds;
    const failures = [this.#pollProblem, ...Object.values(this.feeds).map((feed) => feed.problem)];
    const cutOff = [RESTARTED, NO_ANSWER].find((problem) => failures.includes(problem));
    if (cutOff) return [cutOff];
    const unreadable = [heat, totalWork, profile].map((feed) => feed.value?.problem);
    const flaws = [...new Set([...unreadable, ...this.run.damage])].filter(Boolean);
    const more = flaws.length > MOST_FLAWS && "There is more damage, which `laggard verify` lists.";
    return [failures.find(Boolean), ...flaws.slice(0, MOST_FLAWS), more].flatMap((it) => it || []);
  }

  /** "step 5", or "ticks 5–8" where the clock cut both ends. @param {number} first */
  stepsText(first, count = 1) {
    const inTicks = this.axis.tickAt(first) && this.axis.tickAt(first + count - 1);
    return range(inTicks ? "tick" : "step", first, count);
  }

  /** @param {?number} region */
  regionName(region) {
    return region === null ? "Total work" : (this.run.regions[region]?.name ?? "");
  }

  /** A lag in several regions is named after the one in which it stands out most.
   * @param {{region: number, elsewhere_ns: number}} stall */
  stalledIn({ region, elsewhere_ns }) {
    return this.regionName(region) + (elsewhere_ns > 0 ? " and others" : "");
  }

  /** Whether so much of a sampled function's time may all be that of the functions which it calls.
   * @param {?number} region @param {number} ns */
  mayLieInside(region, ns) {
    const { regions } = this.run;
    return (
      regions[region ?? -1]?.kind === "work" &&
      this.isSampled(region) &&
      ns <= regions[region ?? -1].sampling_error_ns &&
      regions.some(({ parent, kind }) => parent === region && kind === "work")
    );
  }

  /** Whether its times are from samples. @param {?number} region */
  isSampled(region) {
    return Boolean(this.run.regions[region ?? -1]?.sampling_error_ns);
  }

  /** Null for total work, and for a name that the run lacks. @param {?string} name */
  regionNamed(name) {
    const region = this.run.regions.findIndex((each) => each.name === name);
    return region < 0 ? null : region;
  }

  /** @param {string} hash */
  open(hash) {
    const { view, ignored } = parseLink(hash, this.run);
    this.#set(view);
    [this.ignored, this.#aim] = [ignored, null];
  }

  /** Spans are moved back inside the run, so that a pan stops at its edge.
   * @param {Partial<View>} changes @param {?Aim} aim */
  change(changes, aim = null) {
    const view = { ...this.view, ...changes };
    if (aim || changes.lanes !== undefined) this.#aim = aim;
    else if (view.order === "slowness" && view.region !== this.view.region) this.#keepSelection();
    if (changes.steps !== undefined) {
      view.steps = inside(view.steps, this.run.steps);
      view.follow = changes.follow ?? view.steps === null;
    }
    view.lanes = inside(view.lanes, laneCount(this.run, view));
    this.#set(view);
    this.changedByUser = true;
    [this.ignored, this.lostFinding] = [[], false];
  }

  /** Pans or zooms across. @param {(places: Span) => Span} move @param {Span} from */
  moveSteps(move, from = this.steps) {
    this.change({ steps: this.axis.moved(from, this.allSteps.count, move) });
  }

  /** Another region's slowness puts the selected rank elsewhere. */
  #keepSelection() {
    const [{ rank }, { count }] = [this.view, this.lanes];
    if (rank !== null) this.#aim ??= ({ laneOfRank }) => centredOn(laneOfRank[rank], count);
  }

  /** Goes to the lanes that were aimed at, once the order of the present view is known. */
  takeAim() {
    const { value: lanes, problem } = this.feeds.lanes;
    if (!this.#aim || !(lanes || problem)) return;
    if (lanes) this.#set({ ...this.view, lanes: inside(this.#aim(lanes), this.laneCount) });
    this.#aim = null;
  }

  /** Keeps the same finding chosen when a live run's report changes. */
  followFinding() {
    const [before, now] = [this.#report, this.feeds.report.value];
    const chosen = before?.findings[this.view.finding ?? -1];
    this.#report = now;
    if (!chosen || !now || now === before) return;
    const finding = placeAmong(now.findings, chosen);
    this.changedByUser &&= finding === this.view.finding;
    this.lostFinding = finding === null;
    this.view = { ...this.view, finding };
  }

  /** @param {View} view */
  #set(view) {
    const { steps, lanes, region } = this.view;
    this.decodeAll &&= view.steps === steps && view.lanes === lanes && view.region === region;
    const ordered = view.ordered ?? this.allSteps;
    this.view = { ...view, ordered: view.order === "slowness" ? ordered : null };
    this.changed();
  }
}
