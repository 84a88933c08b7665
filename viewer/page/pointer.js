// Mouse and touch: hovering, selecting, panning and zooming.

import { byId, element } from "./format.js";
import { closeUp } from "./moves.js";
import { centredOn, clamp, scale, shift, touching } from "./span.js";

/** @import {Model} from "./model.js" */
/** @import {Plot} from "./plot.js" */
/** @import {Target, Probe} from "./probe.js" */
/** @import {Span} from "./span.js" */
/** @typedef {{offsetX: number, offsetY: number, clientX: number, clientY: number}} Point */

const CLICK_PIXELS = 4; // A press that moves less is a click.
const ZOOM_PER_WHEEL_PIXEL = 0.003;
const MOST_WHEEL_PIXELS = 300; // Of one event. Some wheels spin freely.
const DOUBLE_CLICK_ZOOM = 8; // On a chart, which has no cell to zoom to.

/** @param {?Target} target @param {Point} point */
function showTooltip(target, { clientX, clientY }) {
  const tooltip = byId("tooltip");
  tooltip.hidden = !target;
  tooltip.replaceChildren(...(target?.lines ?? []).map((line) => element("div", "", line)));
  // It opens away from the right-hand panel, which follows the pointer.
  const left = clientX > innerWidth / 2 ? clientX - tooltip.offsetWidth - 14 : clientX + 14;
  tooltip.style.left = `${left}px`;
  tooltip.style.top = `${Math.min(clientY + 16, innerHeight - tooltip.offsetHeight - 4)}px`;
}

/** The view's span with its fractions, so that a touchpad's small moves add up.
 * @param {?Span} kept @param {Span} shown */
const unrounded = (kept, shown) => (kept && Math.abs(kept.count - shown.count) < 1 ? kept : shown);

export class Pointer {
  /** Where a press began, and the view at that moment.
   * @type {?{x: number, y: number, steps: Span, lanes: Span, boxing: boolean, moved: boolean}} */
  #press = null;
  /** Where the pointer rests. @type {?Point} */
  #at = null;

  /** @param {Plot} plot @param {Model} model @param {Probe} probe */
  constructor(plot, model, probe) {
    this.plot = plot;
    this.model = model;
    this.probe = probe;
  }

  listen() {
    const { canvas } = this.plot;
    canvas.onpointerdown = (event) => this.#down(event);
    canvas.onpointermove = (event) => (this.#press ? this.#drag(event) : this.#hover(event));
    canvas.onpointerup = (event) => this.#up(event);
    canvas.onpointercancel = () => this.#cancel();
    // Before the keys' commands, for which Esc would clear the selection too.
    addEventListener("keydown", (event) => this.#escape(event), { capture: true });
    canvas.onpointerleave = () => this.#hover(null);
    addEventListener("keydown", () => this.#at && this.#hover(null), { capture: true });
    canvas.ondblclick = () => this.#closeUp();
    canvas.addEventListener("wheel", (event) => this.#wheel(event), { passive: false });
    return this;
  }

  #cancel() {
    this.#press = this.plot.box = null;
    this.model.changed();
  }

  /** @param {KeyboardEvent} event */
  #escape(event) {
    if (event.key !== "Escape" || !this.#press?.boxing) return;
    event.stopPropagation();
    this.#cancel();
  }

  /** @param {number} x @param {number} y */
  #nearestInside(x, y) {
    const { left, top, width, height } = this.plot;
    return [clamp(x, left, left + width - 0.01), clamp(y, top, top + height - 0.01)];
  }

  /** @param {Point} point */
  #find({ offsetX: x, offsetY: y }) {
    const { plot } = this;
    const inside = [x, y].join() === this.#nearestInside(x, y).join();
    return inside ? this.probe(plot, this.model, x, y) : null;
  }

  /** @param {?MouseEvent} event */
  #hover(event) {
    // Firefox forgets an event's offsets once it is handled.
    this.#at = event && {
      offsetX: event.offsetX,
      offsetY: event.offsetY,
      clientX: event.clientX,
      clientY: event.clientY,
    };
    this.model.hoverStep = (event && this.#find(event))?.step ?? null;
    byId("tooltip").hidden = true;
    this.model.changed();
  }

  /** Called at each drawing, so that the tooltip is never older than the chart under it. */
  showTooltip() {
    if (this.#at) showTooltip(this.#find(this.#at), this.#at);
  }

  /** @param {PointerEvent} event */
  #down({ button, pointerId, offsetX: x, offsetY: y, shiftKey }) {
    if (button !== 0) return;
    const { steps, lanes } = this.model;
    this.#press = { x, y, steps, lanes, boxing: shiftKey, moved: false };
    this.plot.canvas.setPointerCapture(pointerId);
  }

  /** @param {PointerEvent} event */
  #drag(event) {
    const { plot, model } = this;
    const { hasLanes } = plot;
    const press = this.#press;
    if (!press) return;
    const [dx, dy] = [event.offsetX - press.x, event.offsetY - press.y];
    press.moved ||= Math.hypot(dx, dy) >= CLICK_PIXELS;
    if (!press.moved) return;
    this.#hover(null);
    if (press.boxing) {
      const [top, bottom] = hasLanes ? [press.y, event.offsetY] : [-Infinity, Infinity];
      plot.box = [
        ...this.#nearestInside(press.x, top),
        ...this.#nearestInside(event.offsetX, bottom),
      ];
      return;
    }
    model.moveSteps((places) => shift(places, (-dx / plot.width) * places.count), press.steps);
    if (hasLanes)
      model.change({ lanes: shift(press.lanes, (-dy / plot.height) * press.lanes.count) });
  }

  /** @param {PointerEvent} event */
  #up(event) {
    const { plot, model } = this;
    if (plot.box) {
      const [x0, y0, x1, y1] = plot.box;
      const lanes = this.plot.hasLanes ? touching(plot.laneAt(y0), plot.laneAt(y1)) : model.lanes;
      model.change({ steps: touching(plot.stepAt(x0), plot.stepAt(x1)), lanes });
    } else if (this.#press && !this.#press.moved) {
      const target = this.#find(event);
      if (target) model.change({ step: target.step, rank: target.rank ?? model.view.rank });
    }
    this.#press = plot.box = null;
  }

  #closeUp() {
    const { step, rank } = this.model.view;
    if (step === null) return;
    if (rank !== null && this.plot.hasLanes) closeUp(this.model, step, rank);
    else this.model.change({ steps: centredOn(step, this.model.steps.count / DOUBLE_CLICK_ZOOM) });
  }

  /** @param {WheelEvent} event */
  #wheel(event) {
    const { plot, model } = this;
    const { offsetX: x, offsetY: y, deltaX, deltaY } = event;
    event.preventDefault();
    this.#hover(null);
    const steps = unrounded(model.view.steps, model.steps);
    const lanes = unrounded(model.view.lanes, model.lanes);
    if (Math.abs(deltaX) > Math.abs(deltaY)) {
      model.moveSteps((places) => shift(places, (deltaX / plot.width) * places.count), steps);
      return;
    }
    const factor = Math.exp(
      clamp(deltaY, -MOST_WHEEL_PIXELS, MOST_WHEEL_PIXELS) * ZOOM_PER_WHEEL_PIXEL,
    );
    if (x >= plot.left) model.moveSteps((places) => scale(places, factor, plot.placeAt(x)), steps);
    if (this.plot.hasLanes && y < plot.top + plot.height) {
      model.change({ lanes: scale(lanes, factor, plot.laneAt(y)) });
    }
  }
}

/** Pressing or dragging on the whole run's strip moves the view there.
 * @param {Plot} plot @param {Model} model */
export function listenToMinimap(plot, model) {
  /** @param {PointerEvent} event */
  const move = ({ buttons, offsetX, pointerId }) => {
    if (buttons !== 1) return;
    plot.canvas.setPointerCapture(pointerId);
    model.moveSteps(({ count }) => centredOn(plot.placeAt(offsetX), count));
  };
  plot.canvas.onpointerdown = plot.canvas.onpointermove = move;
}
