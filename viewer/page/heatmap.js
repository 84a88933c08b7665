// The heat map of processes by steps, with its axes, legend and markers.

import { byId, clock, duration, signedDuration, whole } from "./format.js";
import { DAMAGE_PIXELS, RAMP, scaleFor, stretchTo } from "./palette.js";
import { colour, penOf, ticks } from "./plot.js";
import { clamp, holds } from "./span.js";

/** @import {Model} from "./model.js" */
/** @import {Scale} from "./palette.js" */
/** @import {Picture} from "./picture.js" */
/** @import {Plot} from "./plot.js" */

export const RING_PIXELS = 6;
const FAINT_RINGS = 0.5; // Their opacity while something that costs more is marked.
const STEP_LABEL_PIXELS = 80; // The least distance between two labels.
const FINE_CLOCK_MS = 20_000; // A shorter view has milliseconds on its axis.
const LANE_LABEL_PIXELS = 22;
const MARK_PIXELS = 4; // The width of the marks beside ranks and under widened windows.

/** @type {WeakMap<Picture, {values: Float32Array, scale: ?Scale}>} */
const measured = new WeakMap();
/** @type {WeakMap<Picture, {canvas: HTMLCanvasElement, scale: ?Scale}>} */
const painted = new WeakMap();

/** @param {Picture} picture */
function measure(picture) {
  let known = measured.get(picture);
  if (!known) {
    const values = picture.values();
    const scale = scaleFor(values, picture.ticks);
    if (scale && picture.query.show === "stalls") scale.low = 0;
    measured.set(picture, (known = { values, scale }));
  }
  return known;
}

/** The colour scale that fits the heat map's cells. @param {Model} model */
export function scaleOf({ feeds }) {
  return feeds.heat.value ? measure(feeds.heat.value).scale : null;
}

/** An image with a pixel for each cell. @param {Picture} picture @param {?Scale} scale */
function paint(picture, scale) {
  const before = painted.get(picture);
  if (before && JSON.stringify(before.scale) === JSON.stringify(scale)) return before.canvas;
  const { columns, rows } = picture.query;
  const { low, high } = scale ?? { low: 0, high: 0 };
  const stretch = scale ? stretchTo(picture, scale) : 1;
  const image = new ImageData(columns, rows);
  const pixels = new Uint32Array(image.data.buffer);
  measure(picture).values.forEach((ns, i) => {
    const [column, row] = [Math.floor(i / rows), i % rows];
    // Cells that are all alike take the middle colour.
    const share = high > low ? clamp((ns * stretch - low) / (high - low), 0, 1) : 0.5;
    const at = row * columns + column;
    if (picture.damaged(i)) pixels[at] = DAMAGE_PIXELS[(row + column) % DAMAGE_PIXELS.length];
    else if (!Number.isNaN(ns)) pixels[at] = RAMP[Math.round(share * (RAMP.length - 1))];
  });
  const canvas = Object.assign(document.createElement("canvas"), { width: columns, height: rows });
  penOf(canvas).putImageData(image, 0, 0);
  painted.set(picture, { canvas, scale });
  return canvas;
}

/** Where the worst stalls in view are ringed.
 * @param {Plot} plot @param {Model} model */
export function rings(plot, model) {
  const lanes = model.feeds.lanes.value;
  if (!lanes) return [];
  return model.ringed.map((stall) => ({
    stall,
    x: plot.x(stall.step + 0.5),
    y: plot.y(lanes.laneOfRank[stall.rank] + 0.5),
  }));
}

/** Interpolated within the step's column. @param {Model} model @param {number} step */
function elapsedAt(model, step) {
  const columns = model.feeds.totalWork.value?.columns ?? [];
  const column = columns.find((c) => holds({ first: c.first_step, count: c.saved_steps }, step));
  if (!column || column.gap_steps) return null;
  const share = (step - column.first_step) / Math.max(1, column.saved_steps - 1);
  return column.first_ms + share * (column.last_ms - column.first_ms);
}

/** @param {Plot} plot @param {Model} model */
function drawStepAxis(plot, model) {
  const { run } = model;
  const base = plot.top + plot.height;
  const timed = run.elapsed_ms !== null;
  const fine = (run.elapsed_ms ?? 0) * (model.steps.count / run.steps) < FINE_CLOCK_MS;
  plot.leftLabel(run.clock_steps * 2 > run.steps - run.gap_steps ? "tick" : "step", base + 12);
  if (timed) plot.leftLabel("elapsed", base + 25);
  for (const step of ticks(model.steps, plot.width / STEP_LABEL_PIXELS)) {
    const x = plot.x(step + 0.5);
    if (x > plot.left + plot.width - STEP_LABEL_PIXELS / 4) continue;
    const align = x < plot.left + STEP_LABEL_PIXELS / 4 ? "left" : "center";
    plot.label(whole(step), x, base + 12, align);
    plot.pen.fillRect(Math.floor(x), base, 1, 4);
    const ms = timed ? elapsedAt(model, step) : null;
    if (ms !== null) plot.label(clock(ms, fine), x, base + 25, align);
  }
}

/** @param {Plot} plot @param {Model} model */
function drawLaneAxis(plot, model) {
  const { pen } = plot;
  const lanes = model.feeds.lanes.value;
  if (!lanes) return;
  for (const lane of ticks(model.lanes, plot.height / LANE_LABEL_PIXELS)) {
    const y = plot.y(lane + 0.5);
    if (y > plot.top + plot.height - 3) continue;
    plot.leftLabel(lanes.label(lane), y);
    pen.fillRect(plot.left - 4, Math.floor(y), 4, 1);
  }
}

/** Marks ranks down the left edge, and steps along the top. @param {Plot} plot @param {Model} model */
function drawMarked(plot, { marked, feeds, lanes, steps }) {
  const { pen, left, top } = plot;
  const laneOfRank = feeds.lanes.value?.laneOfRank;
  if (!marked || !laneOfRank) return;
  pen.fillStyle = colour("select");
  const pixelsPerLane = plot.y(1) - plot.y(0);
  const shown = marked.ranks.map((rank) => laneOfRank[rank]).filter((lane) => holds(lanes, lane));
  for (const y of new Set(shown.map((lane) => Math.floor(plot.y(lane))))) {
    pen.fillRect(left - MARK_PIXELS - 1, y, MARK_PIXELS, Math.max(2, Math.ceil(pixelsPerLane)));
  }
  if (!marked.steps) return;
  const [from, to] = [marked.steps.first, marked.steps.first + marked.steps.count].map((step) =>
    plot.x(clamp(step, steps.first, steps.first + steps.count)),
  );
  if (to > from) pen.fillRect(from, top - MARK_PIXELS - 1, Math.max(2, to - from), MARK_PIXELS);
}

/** The bins at its edges reach past the steps and lanes that they hold, so they are cut off there.
 * @param {Plot} plot @param {Picture} picture @param {?Scale} scale */
function drawCells(plot, picture, scale) {
  const { first_step, columns, column_steps, first_lane, rows, row_lanes } = picture.query;
  const { pen } = plot;
  pen.save();
  const held = new Path2D();
  held.rect(...plot.rectangle(picture.steps, picture.lanes));
  pen.clip(held);
  pen.imageSmoothingEnabled = false;
  const across = { first: first_step, count: columns * column_steps };
  const down = { first: first_lane, count: rows * row_lanes };
  pen.drawImage(paint(picture, scale), ...plot.rectangle(across, down));
  pen.restore();
}

/** Strokes with a dark rim, so that it shows on any cell.
 * @param {Plot} plot @param {Path2D} path @param {string} colourName */
function outline({ pen }, path, colourName) {
  Object.assign(pen, { strokeStyle: colour("back"), lineWidth: 3.5 }).stroke(path);
  Object.assign(pen, { strokeStyle: colour(colourName), lineWidth: 1.5 }).stroke(path);
}

/** @param {Plot} plot @param {Model} model */
function drawMarkers(plot, model) {
  plot.pen.globalAlpha = model.marked ? FAINT_RINGS : 1;
  for (const { x, y } of rings(plot, model)) {
    const ring = new Path2D();
    ring.arc(x, y, RING_PIXELS, 0, 2 * Math.PI);
    outline(plot, ring, "text");
  }
  plot.pen.globalAlpha = 1;
  const { view } = model;
  const lane = model.feeds.lanes.value?.laneOfRank[view.rank ?? -1];
  if (view.step === null || lane === undefined) return;
  const width = Math.max(RING_PIXELS * 2, plot.x(1) - plot.x(0)) + 4;
  const height = Math.max(RING_PIXELS * 2, plot.y(1) - plot.y(0)) + 4;
  const square = new Path2D();
  square.rect(plot.x(view.step + 0.5) - width / 2, plot.y(lane + 0.5) - height / 2, width, height);
  outline(plot, square, "select");
}

/** @param {?Scale} scale @param {string} show */
export function showLegend(scale, show) {
  byId("scale").hidden = !scale;
  if (!scale) return;
  const text = show === "time" ? duration : signedDuration;
  byId("scale-low").textContent = text(scale.low);
  const tick = scale.ticks.length > 1 ? ` in a tick of ${duration(Math.max(...scale.ticks))}` : "";
  byId("scale-high").textContent = text(scale.high) + (scale.clipped ? " or more" : "") + tick;
  const image = new ImageData(new Uint8ClampedArray(RAMP.buffer), RAMP.length);
  penOf(/** @type {HTMLCanvasElement} */ (byId("ramp"))).putImageData(image, 0, 0);
}

/** @param {Plot} plot @param {Model} model @param {?Scale} scale */
export function drawHeatmap(plot, model, scale) {
  const { run, feeds } = model;
  plot.reset(model.steps, model.lanes, feeds.heat.stale);
  if (run.steps > 0) {
    drawStepAxis(plot, model);
    drawLaneAxis(plot, model);
    drawMarked(plot, model);
  }
  plot.clip();
  if (feeds.heat.value) drawCells(plot, feeds.heat.value, scale);
  else if (run.steps > 0 || !run.state) plot.notice("Reading the trace…");
  else plot.notice(run.live ? "Waiting for the first block…" : "This trace has no steps.");
  plot.gaps(feeds.totalWork.value);
  plot.pen.fillStyle = colour("widened");
  plot.eachColumn(feeds.totalWork.value, (column, left, right) => {
    const top = plot.top + plot.height - MARK_PIXELS;
    if (column.widened_steps) plot.pen.fillRect(left, top, right - left, MARK_PIXELS);
  });
  drawMarkers(plot, model);
  plot.dragBox();
}
