// A grid of cells, each holding the worst known value among its steps and processes.

import { getPicture } from "./api.js";
import { holds, parseSpan } from "./span.js";

/** @import {Columns, PictureHead, Rows} from "./api.js" */
/** @import {Span} from "./span.js" */
/**
 * `all` asks for every value, however long it takes.
 * @typedef {Columns & Rows & {region: ?number, show: string, lanes?: string, order?: string,
 *                             ordered?: string, group?: ?number, all: boolean}} PictureQuery
 * @typedef {{ns: number, step: number, rank: number, basis: number, averaged: boolean,
 *            level: boolean, damaged: boolean, shared: boolean}} Cell
 */

/** What a cell's value rests on. */
export const Basis = { NONE: 0, MEAN: 1, BOUNDED: 2, EXACT: 3 };
// A cell's words, and the fields of its last one.
const CELL_WORDS = 3;
const RANK_MASK = 0xffffff;
const BASIS_SHIFT = 24;
const [AVERAGED, LEVEL, DAMAGED, SHARED] = [1 << 26, 1 << 27, 1 << 28, 1 << 29];

export class Picture {
  /** @param {PictureQuery} query @param {PictureHead} head @param {Uint32Array} words */
  constructor(query, head, words) {
    this.query = query;
    this.head = head;
    this.problem = head.problem;
    this.words = words;
    this.floats = new Float32Array(words.buffer);
    this.steps = /** @type {Span} */ (parseSpan(query.steps));
    this.lanes = /** @type {Span} */ (parseSpan(query.within));
    /** The source that it is being refined from, or nothing. */
    this.refining = "";
    /** Columns before this one are refined. */
    this.refinedColumns = 0;
  }

  /** The lengths of the ticks in view, rising. A stall's excess does not grow with them. */
  get ticks() {
    const lengths = this.query.show === "stalls" ? [] : this.head.ticks_ns.filter(Boolean);
    return [...new Set(lengths)].sort((a, b) => a - b);
  }

  /** Every cell's value, column by column, with NaN where nothing is known. Those of shorter ticks
   * are stretched to the longest, or a run would seem to slow down wherever its ticks grow. */
  values() {
    const longest = this.ticks.at(-1);
    const stretch = longest ? this.head.ticks_ns.map((tick) => longest / (tick || longest)) : [];
    const values = new Float32Array(this.words.length / CELL_WORDS);
    for (let i = 0; i < values.length; i++) {
      const known = (this.words[i * CELL_WORDS + 2] >>> BASIS_SHIFT) & 3;
      const factor = stretch[Math.floor(i / this.query.rows)] ?? 1;
      values[i] = known ? this.floats[i * CELL_WORDS] * factor : NaN;
    }
    return values;
  }

  /** Whether some of a cell's values cannot be read. @param {number} index As in values(). */
  damaged(index) {
    return (this.words[index * CELL_WORDS + 2] & DAMAGED) !== 0;
  }

  /** @param {number} step @param {number} lane @returns {?Cell} */
  cellAt(step, lane) {
    if (!holds(this.steps, step) || !holds(this.lanes, lane)) return null;
    const { first_step, column_steps, first_lane, rows, row_lanes } = this.query;
    const column = Math.floor((step - first_step) / column_steps);
    const at = (column * rows + Math.floor((lane - first_lane) / row_lanes)) * CELL_WORDS;
    const source = this.words[at + 2];
    if (source === 0) return null;
    return {
      ns: this.floats[at],
      step: first_step + column * column_steps + this.words[at + 1],
      rank: source & RANK_MASK,
      basis: (source >>> BASIS_SHIFT) & 3,
      averaged: (source & AVERAGED) !== 0,
      level: (source & LEVEL) !== 0,
      damaged: (source & DAMAGED) !== 0,
      shared: (source & SHARED) !== 0,
    };
  }

  /** A copy in which as many more columns are refined as the server does in one go.
   * @param {string} path */
  async refined(path) {
    const { query, refining: source, refinedColumns: done } = this;
    const strip = await getPicture(path, {
      ...query,
      all: null,
      source,
      first_step: query.first_step + done * query.column_steps,
      columns: query.columns - done,
    });
    const finished = done + strip.head.columns === query.columns;
    const problem = this.problem || strip.head.problem;
    const head = { ...this.head, problem, ...(finished && { source }) };
    const next = new Picture(query, head, this.words.slice());
    next.words.set(strip.words, done * query.rows * CELL_WORDS);
    next.refinedColumns = done + strip.head.columns;
    next.refining = finished ? "" : source;
    return next;
  }
}

/** Yields the server's quick picture, then refines it from left to right.
 * @param {string} path @param {PictureQuery} query
 * @param {() => boolean} yields Whether levels, which take seconds, must leave the server to others. */
export async function* loadPicture(path, query, yields) {
  let { head, words } = await getPicture(path, { ...query, all: null, glance: 1 });
  if (head.source === "glance") {
    yield new Picture(query, head, words);
    ({ head, words } = await getPicture(path, { ...query, all: null }));
  }
  let picture = new Picture(query, head, words);
  picture.refining = query.all && head.undecoded > 0 ? "tiles" : head.next;
  yield picture;
  if (picture.refining === "levels" && yields()) return;
  while (picture.refining) yield (picture = await picture.refined(path));
}
