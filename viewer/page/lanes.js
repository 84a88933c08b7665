// Which rank lies where down the heat map, and which host and group it belongs to.

import { whole } from "./format.js";
import { membersOf, parseSpans } from "./span.js";

/** @import {Placement, Run} from "./api.js" */
/** @import {Span} from "./span.js" */

export class Places {
  /** @param {Run} run @param {Placement} placement */
  constructor(run, { names, hosts, counts }) {
    this.hostNames = names;
    this.groupNames = run.groups.map(({ name }) => name);
    this.hostOf = new Uint32Array(run.ranks);
    this.groupOf = new Uint32Array(run.ranks);
    let rank = 0;
    hosts.forEach((host, i) => this.hostOf.fill(host, rank, (rank += counts[i])));
    run.groups.forEach(({ ranks }, group) => {
      for (const [first, count] of ranks) this.groupOf.fill(group, first, first + count);
    });
  }

  /** Empty if unknown. @param {number} rank */
  hostName(rank) {
    return this.hostNames[this.hostOf[rank]] ?? "";
  }

  /** The ranks that `rank` stands for. @param {number} rank @param {string} who */
  fellows(rank, who) {
    if (who === "rank") return [rank];
    const placeOf = who === "host" ? this.hostOf : this.groupOf;
    return [...placeOf.keys()].filter((other) => placeOf[other] === placeOf[rank]);
  }
}

export class Lanes {
  /** @type {Map<string, Span[]>} */
  #bands = new Map();

  /**
   * @param {Places} places @param {string} order
   * @param {?number[]} given Each rank's lane, unless they are in their own order or by host.
   */
  constructor(places, order, given = null) {
    const { hostOf } = places;
    this.places = places;
    this.order = order;
    this.laneOfRank = order === "hosts" ? hostOf : hostOf.map((_, rank) => given?.[rank] ?? rank);
  }

  /** A host's lane gives its first rank. @param {number} lane */
  rankAt(lane) {
    return this.laneOfRank.indexOf(lane);
  }

  /** @param {number} lane */
  label(lane) {
    const { places, order } = this;
    if (order === "hosts") return places.hostNames[lane];
    const rank = this.rankAt(lane);
    if (order === "host") return places.hostName(rank);
    return order === "group" ? places.groupNames[places.groupOf[rank]] : whole(rank);
  }

  /** The stretches of lanes that these ranks fill, the longest first.
   * @param {string} text Such as "3-5,40". */
  bandsOf(text) {
    const known = this.#bands.get(text);
    if (known) return known;
    const ranks = membersOf(parseSpans(text, this.laneOfRank.length) ?? []);
    /** @type {Span[]} */
    const bands = [];
    for (const lane of Uint32Array.from(
      new Set(ranks.map((rank) => this.laneOfRank[rank])),
    ).sort()) {
      const last = bands.at(-1);
      if (last && last.first + last.count === lane) last.count++;
      else bands.push({ first: lane, count: 1 });
    }
    this.#bands.set(text, bands);
    return bands.sort((a, b) => b.count - a.count);
  }

  /** From the first lane of these ranks to the last. @param {number[]} ranks */
  spanOf(ranks) {
    const lanes = Uint32Array.from(ranks, (rank) => this.laneOfRank[rank]).sort();
    return { first: lanes[0], count: lanes[lanes.length - 1] - lanes[0] + 1 };
  }
}
