// Where steps lie across the charts. They are evenly spaced, unless the clock cut some of the run.
// Ticks differ in length, so the axis is then one of time, and figures in ticks are shares of time.

import { between, confine } from "./span.js";

/** @import {Stretch} from "./api.js" */
/** @import {Span} from "./span.js" */

/** @type {Stretch[]} */
const EVEN = [0, 1].map((step) => ({ step, ns: step, tick_ns: 0 }));

export class Axis {
  #stretches;
  #steps;
  #places;

  /** @param {Stretch[]} stretches Empty for evenly spaced steps. */
  constructor(stretches) {
    this.#stretches = stretches.length > 1 ? stretches : EVEN;
    this.#steps = this.#stretches.map(({ step }) => step);
    // Each takes some room, so that a place has one step.
    let place = -1;
    this.#places = this.#stretches.map(({ ns }) => (place = Math.max(ns, place + 1)));
  }

  /** The place of the stretch that holds a value. The outer ones go on for ever.
   * @param {number[]} starts @param {number} value */
  #find(starts, value) {
    let low = 0;
    for (let high = starts.length - 1; high - low > 1;) {
      const middle = (low + high) >> 1;
      if (starts[middle] <= value) low = middle;
      else high = middle;
    }
    return low;
  }

  /** @param {number[]} from @param {number[]} to @param {number} value */
  #convert(from, to, value) {
    const i = this.#find(from, value);
    return to[i] + ((value - from[i]) * (to[i + 1] - to[i])) / (from[i + 1] - from[i]);
  }

  /** @param {number} step */
  placeOf(step) {
    return this.#convert(this.#steps, this.#places, step);
  }
  /** @param {number} place */
  stepAt(place) {
    return this.#convert(this.#places, this.#steps, place);
  }
  /** @param {Span} steps */
  placesOf({ first, count }) {
    return between(this.placeOf(first), this.placeOf(first + count));
  }

  /** A tick's length in nanoseconds, or zero for a step. @param {number} step */
  tickAt(step) {
    return this.#stretches[this.#find(this.#steps, step)].tick_ns;
  }
  /** On an axis of time: a tick's length, or that of the steps around one. @param {number} step */
  lengthAt(step) {
    return this.tickAt(step) || this.placeOf(step + 1) - this.placeOf(step);
  }
  /** @param {Span} steps */
  hasTicks({ first, count }) {
    /** @param {Stretch} it */
    const isInside = (it) => it.tick_ns > 0 && it.step > first && it.step < first + count;
    return this.tickAt(first) > 0 || this.#stretches.some(isInside);
  }

  /** Pans or zooms as it looks on the screen, and stops at the run's ends.
   * @param {Span} steps @param {number} total @param {(places: Span) => Span} move */
  moved(steps, total, move) {
    const all = this.placeOf(total);
    const { first, count } = confine(move(this.placesOf(steps)), all);
    if (count === all) return { first: 0, count: total };
    return between(this.stepAt(first), this.stepAt(first + count));
  }

  /**
   * Cuts whole steps into about `most` bins of one width on the screen, or fewer. Inside, they start
   * at multiples of that width, so the picture does not shimmer as it pans.
   * @param {Span} steps @param {number} most
   */
  edges(steps, most) {
    const { first, count } = this.placesOf(steps);
    const width = Math.ceil(count / Math.max(1, most));
    const edges = [steps.first];
    for (let bin = Math.floor(first / width) + 1; bin * width < first + count; bin++) {
      edges.push(Math.round(this.stepAt(bin * width)));
    }
    return [...new Set([...edges, steps.first + steps.count])];
  }
}
