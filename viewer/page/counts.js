// What the page says of a heat map of a count, or of the time for each unit, and the menu of those.

import { amountFigure, byId, figure } from "./format.js";
import { countIn } from "./link.js";
import { fill } from "./lists.js";

/** @import {Model} from "./model.js" */
/** @import {Cell, Picture} from "./picture.js" */

const menu = () => /** @type {HTMLSelectElement} */ (byId("count"));

/** @param {Model} model */
export function showCountMenu({ run, view }) {
  fill("count", [JSON.stringify(run.counts)], () => [
    new Option("Counts…", ""),
    ...run.counts.flatMap((name, count) => [
      new Option(name, `count ${count}`),
      new Option(`Time ÷ ${name}`, `per-unit ${count}`),
    ]),
  ]);
  menu().value = countIn(view) === null ? "" : `${view.show} ${view.count}`;
  menu().hidden = run.counts.length === 0;
}

/** @param {Model} model */
export function listenToCountMenu(model) {
  menu().onchange = () => {
    const [show, count] = menu().value.split(" ");
    model.change(show ? { show, count: Number(count) } : { show: "time" });
  };
}

/** Empty unless the heat map is of a count. @param {Model} model */
export function countedTitle({ run, view }) {
  if (countIn(view) === null) return "";
  const name = run.counts[view.count];
  return view.show === "count" ? `Count of ${name}` : `Time ÷ ${name}`;
}

/** A tooltip's lines.
 * @param {Model} model @param {Picture} picture
 * @param {Omit<Cell, "rank" | "step">} cell @param {string} place */
export function describeCounted(model, { query }, { ns, error_ns, averaged, damaged }, place) {
  const name = model.run.counts[query.count ?? 0];
  return [
    query.show === "count"
      ? `${name} = ${amountFigure(ns, error_ns)}`
      : `time ÷ ${name} = ${figure(ns, error_ns)}`,
    place,
    ...(averaged ? ["The mean of a widened window"] : []),
    ...(damaged ? ["Damaged: other values here cannot be read"] : []),
  ];
}
