// A grid of cells, each holding the worst known value among its steps and processes.

import { columnFields, getPicture } from "./api.js";
import { between, holds, parseSpan } from "./span.js";

/** @import {Columns, PictureHead, Query, Rows} from "./api.js" */
/** @import {Axis} from "./axis.js" */
/** @import {Span} from "./span.js" */
/**
 * `all` asks for every value, however long it takes.
 * @typedef {Columns & Rows & {region: ?number, show: string, lanes?: string, order?: string,
 *                             ordered?: string, group?: ?number, count?: ?number,
 *                             all: boolean}} PictureQuery
 * `ns` is NaN if nothing can be read or its ranks have `ended`, and `error_ns` is null for an estimate.
 * @typedef {{ns: number, error_ns: ?number, step: number, rank: number, averaged: boolean,
 *            level: boolean, damaged: boolean, shared: boolean, ended: "" | "Finished" | "Died" | "Ended"}} Cell
 */

/** What a cell's value rests on. */
const [NONE, ESTIMATE, BOUNDED, EXACT] = [0, 1, 2, 3];
// A cell's words, and the fields of its last one.
const CELL_WORDS = 3;
const RANK_MASK = 0xffffff;
const BASIS_SHIFT = 24;
const [AVERAGED, LEVEL, DAMAGED, SHARED] = [1 << 26, 1 << 27, 1 << 28, 1 << 29];
const [ABSENT, DIED] = [1 << 30, 1 << 31];

/** An absent cell has no estimate, and that bit says that the rank's status is unknown.
 * @param {number} source */
const wayOfEnd = (source) => (source & DIED ? "Died" : source & SHARED ? "Ended" : "Finished");

/** @param {string} path @param {PictureQuery} query @param {Query} more */
const ask = (path, { edges, ...query }, more = {}) =>
  getPicture(path, { ...query, all: null, ...columnFields(edges), ...more });

/** @param {number} word A cell's last. */
const basisOf = (word) => (word >>> BASIS_SHIFT) & 3;

export class Picture {
  /** @param {PictureQuery} query @param {Axis} axis
   * @param {{head: PictureHead, words: Uint32Array}} answer */
  constructor(query, axis, { head, words }) {
    this.axis = axis;
    this.query = query;
    this.columns = query.edges.length - 1;
    this.head = head;
    this.problem = head.problem;
    this.words = words;
    this.floats = new Float32Array(words.buffer);
    this.steps = between(query.edges[0], query.edges[this.columns]);
    this.lanes = /** @type {Span} */ (parseSpan(query.within));
    /** The source that it is being refined from, or nothing. */
    this.refining = "";
    /** Columns before this one are refined. */
    this.refinedColumns = 0;
  }

  /** Whether it covers the same steps as these columns. @param {Columns | undefined} other */
  isOver(other) {
    return [0, -1].every((end) => other?.edges.at(end) === this.query.edges.at(end));
  }

  /** Whether its colours stand for shares of time. A stall's excess does not grow with its tick. */
  get inShares() {
    return ["time", "over-mean"].includes(this.query.show) && this.axis.hasTicks(this.steps);
  }

  /** What each cell's colour stands for, column by column, with NaN where nothing is known. */
  values() {
    const { words, floats, axis, inShares } = this;
    const { edges, rows } = this.query;
    const values = new Float32Array(words.length / CELL_WORDS);
    for (let i = 0, at = 0; i < values.length; i++, at += CELL_WORDS) {
      const unit = inShares ? axis.lengthAt(edges[Math.floor(i / rows)] + words[at + 1]) : 1;
      values[i] = basisOf(words[at + 2]) === NONE ? NaN : floats[at] / unit;
    }
    return values;
  }

  /** How many cells are of each kind, and the bound that holds for the bounded ones. */
  sureness() {
    const { words } = this;
    const counts = [0, 0, 0, 0];
    let shared = 0;
    for (let at = 2; at < words.length; at += CELL_WORDS) {
      counts[basisOf(words[at])]++;
      if (words[at] & SHARED) shared++;
    }
    const [exact, bounded, means] = [counts[EXACT], counts[BOUNDED], counts[ESTIMATE] - shared];
    return { exact, bounded, shared, means, error_ns: Math.max(...this.head.errors_ns) };
  }

  /** Whether some of a cell's values cannot be read. @param {number} index As in values(). */
  damaged(index) {
    return (this.words[index * CELL_WORDS + 2] & DAMAGED) !== 0;
  }

  /** Whether all of a cell's ranks have ended. @param {number} index As in values(). */
  absent(index) {
    return (this.words[index * CELL_WORDS + 2] & ABSENT) !== 0;
  }

  /** @param {number} step @param {number} lane @returns {?Cell} */
  cellAt(step, lane) {
    if (!holds(this.steps, step) || !holds(this.lanes, lane)) return null;
    const { edges, first_lane, rows, row_lanes } = this.query;
    const column = edges.findLastIndex((edge) => edge <= step);
    const at = (column * rows + Math.floor((lane - first_lane) / row_lanes)) * CELL_WORDS;
    const source = this.words[at + 2];
    if (source === 0) return null;
    const basis = basisOf(source);
    return {
      ns: basis === NONE ? NaN : this.floats[at],
      error_ns: basis === EXACT ? 0 : basis === BOUNDED ? this.head.errors_ns[column] : null,
      step: edges[column] + this.words[at + 1],
      rank: source & RANK_MASK,
      averaged: (source & AVERAGED) !== 0,
      level: (source & LEVEL) !== 0,
      damaged: (source & DAMAGED) !== 0,
      shared: (source & (SHARED | ABSENT)) === SHARED,
      ended: source & ABSENT ? wayOfEnd(source) : "",
    };
  }

  /** A copy in which as many more columns are refined as the server does in one go.
   * @param {string} path */
  async refined(path) {
    const { query, refining: source, refinedColumns: done } = this;
    const strip = await ask(path, { ...query, edges: query.edges.slice(done) }, { source });
    const finished = done + strip.head.columns === this.columns;
    const head = {
      ...this.head,
      problem: this.problem || strip.head.problem,
      errors_ns: this.head.errors_ns.toSpliced(done, strip.head.columns, ...strip.head.errors_ns),
      ...(finished && { source }),
    };
    const next = new Picture(query, this.axis, { head, words: this.words.slice() });
    next.words.set(strip.words, done * query.rows * CELL_WORDS);
    next.refinedColumns = done + strip.head.columns;
    next.refining = finished ? "" : source;
    return next;
  }
}

/** Yields the server's quick picture, then refines it from left to right.
 * @param {string} path @param {PictureQuery} query @param {Axis} axis
 * @param {() => boolean} yields Whether levels, which take seconds, must leave the server to others. */
export async function* loadPicture(path, query, axis, yields) {
  let picture = new Picture(query, axis, await ask(path, query, { glance: 1 }));
  if (picture.head.source === "glance") {
    yield picture;
    picture = new Picture(query, axis, await ask(path, query));
  }
  picture.refining = query.all && picture.head.undecoded > 0 ? "tiles" : picture.head.next;
  yield picture;
  if (picture.refining === "levels" && yields()) return;
  while (picture.refining) yield (picture = await picture.refined(path));
}
