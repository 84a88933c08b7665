// The heat map of processes by steps, with its axes, legend and markers.

import {
  amount,
  byId,
  clock,
  duration,
  percent,
  setTexts,
  signed,
  signedDuration,
  whole,
} from "./format.js";
import { DAMAGE_PIXELS, ENDED_PIXEL, levelOf, RAMP, scaleFor } from "./palette.js";
import { colour, penOf, ticks } from "./plot.js";
import { clamp, holds, spanOf } from "./span.js";

/** @import {Model} from "./model.js" */
/** @import {Scale} from "./palette.js" */
/** @import {Picture} from "./picture.js" */
/** @import {Plot} from "./plot.js" */
/** @import {Span} from "./span.js" */

export const RING_PIXELS = 6;
const FAINT_RINGS = 0.5; // Their opacity while something that costs more is marked.
const STEP_LABEL_PIXELS = 80; // The least distance between two labels.
const FINE_CLOCK_MS = 20_000; // A shorter view has milliseconds on its axis.
const CLOCK_UNITS_NS = [3600e9, 1800e9, 60e9, 30e9, 1e9];
const LANE_LABEL_PIXELS = 22;
const MOST_FRAMES = 8; // At one moment of a moving load. More would hide it.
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
    const scale = scaleFor(values, picture.inShares);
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
  const [columns, rows] = [picture.columns, picture.query.rows];
  const image = new ImageData(columns, rows);
  const pixels = new Uint32Array(image.data.buffer);
  measure(picture).values.forEach((value, i) => {
    const [column, row] = [Math.floor(i / rows), i % rows];
    const at = row * columns + column;
    if (picture.damaged(i)) pixels[at] = DAMAGE_PIXELS[(row + column) % DAMAGE_PIXELS.length];
    else if (picture.absent(i)) pixels[at] = ENDED_PIXEL;
    else if (scale && !Number.isNaN(value))
      pixels[at] = RAMP[Math.round(levelOf(scale, value) * (RAMP.length - 1))];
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
  if (!column || column.gap_steps || model.run.elapsed_ms === null) return null;
  const share = (step - column.first_step) / column.saved_steps;
  return column.first_ms + share * (column.end_ms - column.first_ms);
}

/** Round times in nanoseconds: seconds and minutes go by sixties. @param {Span} span @param {number} most */
function roundTimes({ first, count }, most) {
  const unit = CLOCK_UNITS_NS.find((ns) => count / most > ns / 2) ?? 1e6;
  return ticks({ first: first / unit, count: count / unit }, most).map((time) => time * unit);
}

/** Among ticks the marks are at round times, and otherwise at round steps.
 * @param {Plot} plot @param {Model} model */
function drawStepAxis(plot, model) {
  const { run, axis, steps } = model;
  const base = plot.top + plot.height;
  const byTime = axis.hasTicks(steps);
  const most = plot.width / STEP_LABEL_PIXELS;
  const [stepLine, timeLine] = byTime ? [base + 25, base + 12] : [base + 12, base + 25];
  const view_ms = ((run.elapsed_ms ?? 0) * steps.count) / run.steps;
  plot.leftLabel(
    byTime && run.clock_steps * 2 > run.steps - run.gap_steps ? "tick" : "step",
    stepLine,
  );
  if (run.elapsed_ms !== null) plot.leftLabel("elapsed", timeLine);
  const times = roundTimes(plot.across, most);
  const marks = byTime ? times.map((ns) => axis.stepAt(ns)) : ticks(steps, most);
  const fine = byTime ? times.some((ns) => ns % 1e9) : view_ms < FINE_CLOCK_MS;
  for (const step of marks) {
    const x = plot.x(byTime ? step : step + 0.5);
    if (x > plot.left + plot.width - STEP_LABEL_PIXELS / 4) continue;
    const align = x < plot.left + STEP_LABEL_PIXELS / 4 ? "left" : "center";
    plot.label(whole(Math.floor(step)), x, stepLine, align);
    plot.pen.fillRect(Math.floor(x), base, 1, 4);
    const ms = elapsedAt(model, step);
    if (ms !== null) plot.label(clock(ms, fine), x, timeLine, align);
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

/** The rows at its edges reach past the lanes that they hold, so they are cut off there.
 * @param {Plot} plot @param {Picture} picture @param {?Scale} scale */
function drawCells(plot, picture, scale) {
  const { edges, first_lane, rows, row_lanes } = picture.query;
  const { pen } = plot;
  pen.save();
  const held = new Path2D();
  held.rect(...plot.rectangle(picture.steps, picture.lanes));
  pen.clip(held);
  pen.imageSmoothingEnabled = false;
  const image = paint(picture, scale);
  const [, top, , height] = plot.rectangle(picture.steps, {
    first: first_lane,
    count: rows * row_lanes,
  });
  const widths = edges.slice(1).map((edge, i) => Math.fround(plot.x(edge) - plot.x(edges[i])));
  // Columns of one width are drawn together.
  for (let first = 0, end = 1; first < widths.length; end++) {
    if (widths[end] === widths[first]) continue;
    const [left, right] = [first, end].map((column) => Math.round(plot.x(edges[column])));
    pen.drawImage(image, first, 0, end - first, rows, left, top, right - left, height);
    first = end;
  }
  pen.restore();
}

/** Strokes with a dark rim, so that it shows on any cell.
 * @param {Plot} plot @param {Path2D} path @param {string} colourName */
function outline({ pen }, path, colourName) {
  Object.assign(pen, { strokeStyle: colour("back"), lineWidth: 3.5 }).stroke(path);
  Object.assign(pen, { strokeStyle: colour(colourName), lineWidth: 1.5 }).stroke(path);
}

/** @param {Plot} plot @param {Model} model */
function drawRings(plot, model) {
  plot.pen.globalAlpha = model.marked && model.view.show !== "stalls" ? FAINT_RINGS : 1;
  for (const { x, y } of rings(plot, model)) {
    const ring = new Path2D();
    ring.arc(x, y, RING_PIXELS, 0, 2 * Math.PI);
    outline(plot, ring, "text");
  }
  plot.pen.globalAlpha = 1;
}

/** Frames the ranks that a moving load lay on at each of its moments. Where most of them lie
 * together, a line joins the moments. @param {Plot} plot @param {Model} model */
function drawPath(plot, { marked, feeds, laneCount }) {
  const lanes = feeds.lanes.value;
  if (!lanes || !marked?.path?.length) return;
  const drawing = new Path2D();
  /** @type {number[][]} */
  const centres = [];
  for (const moment of marked.path) {
    const bands = lanes.bandsOf(moment.ranks);
    const boxes = bands.slice(0, MOST_FRAMES).map((band) => plot.rectangle(spanOf(moment), band));
    for (const box of boxes) drawing.rect(...box);
    if (!(2 * bands[0]?.count > bands.reduce((sum, { count }) => sum + count, 0))) continue;
    const [left, top, width, height] = boxes[0];
    centres.push([left + width / 2, top + height / 2, bands[0].first + bands[0].count / 2]);
  }
  const line = new Path2D();
  centres.forEach(([x, y, lane], i) => {
    // The shorter way from the moment before may lead past the last rank, and in at the first.
    const wraps = i > 0 && Math.abs(lane - centres[i - 1][2]) > laneCount / 2;
    if (i === 0 || wraps) line.moveTo(x, y);
    else line.lineTo(x, y);
  });
  drawing.addPath(line);
  outline(plot, drawing, "select");
}

/** Frames the selected cell, or the row or column if only a rank or a step is selected.
 * @param {Plot} plot @param {Model} model */
function drawSelection(plot, { view: { step, rank }, feeds, steps, lanes }) {
  const lane = feeds.lanes.value?.laneOfRank[rank ?? -1];
  if (rank === null ? step === null : lane === undefined) return;
  const [left, top, width, height] = plot.rectangle(
    step === null ? steps : { first: step, count: 1 },
    lane === undefined ? lanes : { first: lane, count: 1 },
  );
  const least = step === null || rank === null ? 0 : RING_PIXELS * 2;
  const [across, down] = [width, height].map((size) => Math.max(least, size) + 4);
  const frame = new Path2D();
  frame.rect(left + (width - across) / 2, top + (height - down) / 2, across, down);
  outline(plot, frame, "select");
}

/** Runs that differ in their unit have a pair of ends each.
 * @param {(?Scale)[]} scales @param {string} show */
export function showLegend(scales, show) {
  const known = scales.flatMap((scale) => scale ?? []);
  byId("scale").hidden = known.length === 0;
  /** @param {Scale} scale @param {number} end */
  const text = ({ inShares }, end) => {
    if (show === "count") return amount(end);
    if (show === "time" || show === "per-unit") return inShares ? percent(end) : duration(end);
    return inShares ? signed(end, percent) : signedDuration(end);
  };
  /** @param {(scale: Scale) => string} describe */
  const each = (describe) => [...new Set(known.map(describe))].join(" | ");
  setTexts({
    "scale-low": each((scale) => text(scale, scale.low)),
    "scale-high": each((scale) => text(scale, scale.high) + (scale.clipped ? " or more" : "")),
  });
  const image = new ImageData(new Uint8ClampedArray(RAMP.buffer), RAMP.length);
  penOf(/** @type {HTMLCanvasElement} */ (byId("ramp"))).putImageData(image, 0, 0);
}

/** @param {Plot} plot @param {Model} model @param {?Scale} scale */
export function drawHeatmap(plot, model, scale) {
  const { run, feeds } = model;
  plot.reset(model, model.lanes, feeds.heat.stale);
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
  drawPath(plot, model);
  drawRings(plot, model);
  drawSelection(plot, model);
  plot.dragBox();
}
