// One run, the view of it, and the data on screen. Controls change it; charts and panels read it.

import { getInStages, getJson, NO_ANSWER } from "./api.js";
import { Feed } from "./feed.js";
import { Lanes, Places } from "./lanes.js";
import { laneCount, link, parseLink, WHOLE_RUN } from "./link.js";
import { loadPicture } from "./picture.js";
import { clip, confine, holds } from "./span.js";

/** @import {Columns, Episode, Gap, Profile, Query, Report, Run} from "./api.js" */
/** @import {SavedStep, Stall, Timeline} from "./api.js" */
/** @import {View} from "./link.js" */
/** @import {Picture, PictureQuery} from "./picture.js" */
/** @import {Span} from "./span.js" */
/** @typedef {Feed<Columns & {region?: ?number, group?: ?number}, Timeline>} TimelineFeed */

const POLL_MS = 2000;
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
  },
};

export class Model {
  run = NO_RUN;
  places = new Places(NO_RUN, { names: [], hosts: [], counts: [] });
  view = WHOLE_RUN;
  /** The step under the pointer. @type {?number} */
  hoverStep = null;
  /** Whether the user asked to decode this view, however long it takes. */
  decodeAll = false;
  /** Whether the user made the last change, and not a live run's growth. */
  changedByUser = false;
  /** The fields of the link that did not fit the run. @type {string[]} */
  ignored = [];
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
    /** @param {string} name @returns {Feed<any, any>} */
    const stagedFeed = (name) => new Feed((query) => getInStages(api + name, query), changed);
    /** @returns {Feed<PictureQuery, Picture>} */
    const pictureFeed = () =>
      new Feed((query) => loadPicture(`${api}picture`, query, () => this.analysing), changed);
    this.changed = changed;
    this.feeds = {
      /** @type {TimelineFeed} */
      totalWork: stagedFeed("timeline"),
      /** @type {TimelineFeed} */
      region: stagedFeed("timeline"),
      /** @type {TimelineFeed} */
      wholeRun: stagedFeed("timeline"),
      /** @type {Feed<Query, Lanes>} */
      lanes: new Feed((query) => this.#loadLanes(query), changed),
      heat: pictureFeed(),
      process: pictureFeed(),
      cell: pictureFeed(),
      /** @type {Feed<{region: ?number, group: ?number, step: number}, Gap | SavedStep>} */
      step: jsonFeed("step"),
      /** @type {Feed<Query, Profile>} */
      profile: stagedFeed("process"),
      /** @type {Feed<Query, Report>} */
      report: jsonFeed("report"),
      /** @type {Feed<Query, Episode[]>} */
      episodes: jsonFeed("episodes"),
      /** @type {Feed<Query, {count: number, gaps: Gap[]}>} */
      gaps: jsonFeed("gaps"),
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
    for (;;) {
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
  /** What is marked on the heat map's edges: the selected host or group, else the chosen finding,
   * else the first. @returns {?{name: string, ranks: number[], steps: ?Span}} */
  get marked() {
    const { rank, who } = this.view;
    if (rank !== null && who !== "rank") {
      return { name: `this ${who}`, ranks: this.places.fellows(rank, who), steps: null };
    }
    const finding = this.finding ?? this.feeds.report.value?.findings[0];
    if (!finding) return null;
    const steps = { first: finding.first_step, count: finding.steps };
    return { name: this.finding ? "this finding" : "first finding", ranks: finding.ranks, steps };
  }
  /** The listed episodes in view, and the index's worst stalls there. The index holds candidates,
   * which the search may all take for noise. @returns {Stall[]} */
  get ringed() {
    const { heat, episodes, lanes } = this.feeds;
    if (!heat.value || episodes.value?.length === 0) return [];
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
    if (failures.includes(NO_ANSWER)) return [NO_ANSWER];
    const unreadable = [heat, totalWork, profile].map((feed) => feed.value?.problem);
    return [
      failures.find(Boolean),
      ...this.run.damage.slice(0, 2),
      unreadable.find(Boolean),
    ].flatMap((problem) => problem || []);
  }

  /** @param {?number} region */
  regionName(region) {
    return region === null ? "Total work" : (this.run.regions[region]?.name ?? "");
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
    this.ignored = ignored;
  }

  /** Spans are moved back inside the run, so that a pan stops at its edge.
   * @param {Partial<View>} changes */
  change(changes) {
    const view = { ...this.view, ...changes };
    /** @param {?Span} span @param {number} total */
    const inside = (span, total) => (span && span.count < total ? confine(span, total) : null);
    if (changes.steps !== undefined) {
      view.steps = inside(view.steps, this.run.steps);
      view.follow = changes.follow ?? view.steps === null;
    }
    view.lanes = inside(view.lanes, laneCount(this.run, view));
    this.#set(view);
    this.changedByUser = true;
    this.ignored = [];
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
