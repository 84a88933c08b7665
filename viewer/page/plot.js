// A canvas with steps running across it, and what every chart draws: axes, gaps and the cursor.

import { Axis } from "./axis.js";
import { byId, duration } from "./format.js";

/** @import {Timeline, TimelineColumn} from "./api.js" */
/** @import {Span} from "./span.js" */
/** @typedef {{axis: Axis, steps: Span}} Across */

// The margins around what is plotted, in pixels.
const LEFT = 76;
const RIGHT = 2;
const TOP = 6;
const STEP_LABELS = 32; // Under a heat map.
const LABEL_LETTERS = 11; // What fits in the left margin.
const FIGURE_LABEL_PIXELS = 16; // The least distance between two labels.

const style = getComputedStyle(document.documentElement);
/** A colour of the style sheet. @param {string} name */
export const colour = (name) => style.getPropertyValue(`--${name}`);

/** @param {HTMLCanvasElement} canvas */
export const penOf = (canvas) => /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));

/** Round numbers in a span, no more than `most`, and no closer than `finest`.
 * @param {Span} span @param {number} most */
export function ticks({ first, count }, most, finest = 1) {
  const least = Math.max(finest, count / Math.max(1, most));
  const power = 10 ** Math.floor(Math.log10(least));
  const pitch = power * ([1, 2, 5].find((factor) => factor * power >= least) ?? 10);
  const start = Math.ceil(first / pitch) * pitch;
  const length = Math.max(0, Math.ceil((first + count - start) / pitch));
  return Array.from({ length }, (_, i) => start + i * pitch);
}

function hatching() {
  const tile = Object.assign(document.createElement("canvas"), { width: 6, height: 6 });
  const pen = penOf(tile);
  pen.fillStyle = colour("raised");
  pen.fillRect(0, 0, 6, 6);
  pen.fillStyle = colour("gap");
  for (let i = 0; i < 6; i++) pen.fillRect(i, 5 - i, 1, 1);
  return /** @type {CanvasPattern} */ (pen.createPattern(tile, "repeat"));
}

export class Plot {
  left = LEFT;
  top = TOP;
  width = 1;
  height = 1;
  axis = new Axis([]);
  /** The places on it that are in view. @type {Span} */
  across = { first: 0, count: 1 };
  /** What runs from top to bottom: lanes, or a negative count of nanoseconds or percent. @type {Span} */
  down = { first: 0, count: 1 };
  /** The corners of a box that is being dragged, in pixels. @type {?number[]} */
  box = null;

  /** @param {string} id @param {boolean} hasLanes Whether it is a heat map, with lanes down its side. */
  constructor(id, hasLanes = false) {
    this.canvas = /** @type {HTMLCanvasElement} */ (byId(id));
    this.pen = penOf(this.canvas);
    this.hasLanes = hasLanes;
    this.bottom = hasLanes ? STEP_LABELS : TOP;
    this.hatch = hatching();
  }

  /** Learns the size that the page's layout gives it. */
  measure() {
    this.width = Math.max(1, this.canvas.clientWidth - LEFT - RIGHT);
    this.height = Math.max(1, this.canvas.clientHeight - TOP - this.bottom);
    return this;
  }

  /** @param {number} step */
  x(step) {
    return LEFT + ((this.axis.placeOf(step) - this.across.first) / this.across.count) * this.width;
  }
  /** @param {number} value */
  y(value) {
    return TOP + ((value - this.down.first) / this.down.count) * this.height;
  }
  /** @param {number} x */
  placeAt(x) {
    return this.across.first + ((x - LEFT) / this.width) * this.across.count;
  }
  /** @param {number} x */
  stepAt(x) {
    return this.axis.stepAt(this.placeAt(x));
  }
  /** @param {number} y */
  laneAt(y) {
    return this.down.first + ((y - TOP) / this.height) * this.down.count;
  }

  /** Left, top, width and height. @param {Span} across @param {Span} down
   * @returns {[number, number, number, number]} */
  rectangle(across, down) {
    const [left, top] = [this.x(across.first), this.y(down.first)];
    return [
      left,
      top,
      this.x(across.first + across.count) - left,
      this.y(down.first + down.count) - top,
    ];
  }

  /** Starts a new drawing, dimmed if it is of stale data.
   * @param {Across} across @param {Span} down @param {boolean} stale */
  reset({ axis, steps }, down, stale) {
    const { canvas, pen } = this.measure();
    canvas.classList.toggle("stale", stale);
    [this.axis, this.across, this.down] = [axis, axis.placesOf(steps), down];
    canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
    canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = `11px ${style.fontFamily}`;
    pen.textBaseline = "middle";
    pen.fillStyle = colour("panel");
    pen.fillRect(LEFT, TOP, this.width, this.height);
  }

  /** Starts one with durations or percentages up the side, once they are known.
   * @param {Across} across @param {?Span} up @param {boolean} inShares @param {boolean} stale */
  resetForFigures(across, up, inShares, stale) {
    this.reset(across, up ? { first: up.first + up.count, count: -up.count } : this.down, stale);
    const most = Math.max(2.5, this.height / FIGURE_LABEL_PIXELS); // So there is one besides zero.
    for (const tick of up ? ticks(up, most, inShares ? 1e-6 : 1) : []) {
      this.leftLabel(inShares ? `${+tick.toPrecision(5)}%` : duration(tick, 5), this.y(tick));
      this.pen.fillStyle = colour("line");
      this.pen.fillRect(LEFT, Math.round(this.y(tick)), this.width, 1);
    }
  }

  /** Keeps what follows inside the axes. */
  clip() {
    this.pen.beginPath();
    this.pen.rect(LEFT, TOP, this.width, this.height);
    this.pen.clip();
  }

  /** @param {string} text @param {number} x @param {number} y @param {CanvasTextAlign} align */
  label(text, x, y, align = "center") {
    this.pen.fillStyle = colour("dim");
    this.pen.textAlign = align;
    this.pen.fillText(text, x, y);
  }

  /** Long names keep their ends, where hosts differ. @param {string} text @param {number} y */
  leftLabel(text, y) {
    const letters = [...text];
    const end = `…${letters.slice(1 - LABEL_LETTERS).join("")}`;
    this.label(letters.length > LABEL_LETTERS ? end : text, LEFT - 7, y, "right");
  }

  /** @param {string} text */
  notice(text) {
    this.label(text, LEFT + this.width / 2, TOP + this.height / 2);
  }

  /**
   * Visits the columns, with their edges on whole pixels.
   * @param {Timeline | undefined} timeline
   * @param {(column: TimelineColumn, left: number, right: number) => void} visit
   */
  eachColumn(timeline, visit) {
    for (const column of timeline?.columns ?? []) {
      const end = column.first_step + column.saved_steps + column.gap_steps;
      visit(column, Math.round(this.x(column.first_step)), Math.round(this.x(end)));
    }
  }

  /** A column that is only partly a gap gets a notch, so its values stay visible.
   * @param {Timeline | undefined} timeline */
  gaps(timeline) {
    this.eachColumn(timeline, (column, left, right) => {
      if (column.gap_steps === 0) return;
      this.pen.fillStyle = column.saved_steps ? colour("gap") : this.hatch;
      this.pen.fillRect(left, TOP, Math.max(2, right - left), column.saved_steps ? 8 : this.height);
    });
  }

  /** Marks the selected step, and the box that is being dragged. @param {?number} step */
  cursor(step) {
    const { pen } = this;
    pen.strokeStyle = colour("select");
    pen.lineWidth = 1;
    if (step !== null) {
      pen.setLineDash([3, 3]);
      pen.stroke(new Path2D(`M${Math.floor(this.x(step + 0.5)) + 0.5} ${TOP}v${this.height}`));
      pen.setLineDash([]);
    }
    this.dragBox();
  }

  dragBox() {
    if (!this.box) return;
    const [x0, y0, x1, y1] = this.box;
    this.pen.fillStyle = `${colour("select")}40`;
    this.pen.fillRect(x0, y0, x1 - x0, y1 - y0);
  }
}
