// Keeps one piece of the page's data in step with the view. Only one request is under way at a
// time, and the next is for the latest view, so a fast drag cannot queue work on the server.
//
// A query has a subject, such as a region, and an extent, such as some steps. An answer about
// another subject is never handed out. One about another extent is, marked as stale: it is drawn
// dimmed, at its own coordinates or under its own title, until the right one comes.

/** @template Query @typedef {{query: Query, version: unknown, subject: string, key: string}} Question */

/** @template Query, Value */
export class Feed {
  /** Why the latest query has no answer, or nothing. */
  problem = "";
  busy = false;
  /** The share of a long job that is done, while one is under way. @type {?number} */
  progress = null;
  /** @type {?Question<Query>} */
  #wanted = null;
  /** @type {?(Question<Query> & {value: Value})} */
  #answer = null;
  /** The key of the last query that was sent. */
  #asked = "";
  #load;
  #changed;

  /**
   * @param {(query: Query) => AsyncIterable<Value | number> | Promise<Value>} load
   *   May yield its progress or ever better answers, and is abandoned once the query changes.
   * @param {() => void} changed
   */
  constructor(load, changed) {
    this.#load = load;
    this.#changed = changed;
  }

  /** The latest answer about the wanted subject. @returns {?{query: Query, version: unknown, value: Value}} */
  get shown() {
    return this.#answer?.subject === this.#wanted?.subject ? this.#answer : null;
  }

  get value() {
    return this.shown?.value;
  }

  /** Whether what is shown answers another query than the wanted one. */
  get stale() {
    return JSON.stringify(this.shown?.query) !== JSON.stringify(this.#wanted?.query);
  }

  /**
   * @param {?Partial<Query>} subject Null for nothing.
   * @param {Partial<Query>} extent The rest of the query.
   * @param {unknown} version A change reloads.
   */
  want(subject, extent = {}, version = null) {
    const query = /** @type {Query} */ ({ ...subject, ...extent });
    const key = JSON.stringify([query, version]);
    if (key !== this.#wanted?.key) this.problem = "";
    this.#wanted = subject && { query, version, subject: JSON.stringify(subject), key };
    if (!subject) this.#asked = "";
    else if (!this.busy && key !== this.#asked) this.#catchUp();
  }

  /** Makes the next `want` ask again. */
  retry() {
    if (!this.busy) this.#asked = "";
  }

  async #catchUp() {
    this.busy = true;
    while (this.#wanted && this.#wanted.key !== this.#asked) {
      const asked = this.#wanted;
      this.#asked = asked.key;
      try {
        await this.#follow(asked);
      } catch (error) {
        if (asked.key === this.#wanted?.key) this.problem = /** @type {Error} */ (error).message;
      }
    }
    this.busy = false;
    this.progress = null;
    this.#changed();
  }

  /** @param {Question<Query>} asked */
  async #follow(asked) {
    const answers = this.#load(asked.query);
    for await (const value of answers instanceof Promise ? [answers] : answers) {
      this.progress = typeof value === "number" ? value : null;
      if (typeof value !== "number") this.#answer = { ...asked, value };
      this.problem = "";
      this.#changed();
      if (asked.key !== this.#wanted?.key) return;
    }
  }
}
