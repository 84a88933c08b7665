// What `laggard report` concludes: where the wall time went, and the findings.

import { duration, element, percent, range } from "./format.js";
import { entry, fill, heading, note } from "./lists.js";
import { showFinding, showRanks } from "./moves.js";

/** @import {Part, Report} from "./api.js" */
/** @import {Model} from "./model.js" */

/** A range, where the trace cannot split two parts. @param {Part} part @param {number} wall_ns */
function shareText({ ns, least_ns, most_ns }, wall_ns) {
  const [least, most] = [least_ns, most_ns].map((end) => Math.round((100 * end) / wall_ns));
  return most - least > 1 ? `${least}–${most}%` : percent(ns / wall_ns);
}

/** A bar of the parts, and a line for each. @param {Report} report */
function account({ wall_ns, account }) {
  const bar = element("div", "account");
  const lines = account
    .filter(({ most_ns }) => most_ns > 0)
    .map((part) => {
      const piece = bar.appendChild(element("span", `part ${part.part}`));
      piece.style.flexGrow = String(part.ns / wall_ns);
      return element(
        "div",
        "entry",
        element("span", `name key part ${part.part}`, part.label),
        element("span", "detail", duration(part.ns)),
        element("span", "value", shareText(part, wall_ns)),
      );
    });
  return [element("p", "total", duration(wall_ns)), bar, ...lines];
}

/** A finding's text opens with its title, which its card has already.
 * @param {string} text @param {string} title */
function withoutTitle(text, title) {
  return text.startsWith(`${title}: `) ? text.slice(title.length + 2) : text;
}

/** @param {Model} model @param {Report} report */
function findings(model, { findings, wall_ns }) {
  return findings.map(({ title, text, lost_ns }, index) => {
    const line = entry({
      key: String(index),
      name: title,
      detail: duration(lost_ns),
      value: percent(lost_ns / wall_ns),
      below: withoutTitle(text, title),
      share: 0,
      title: "Show its ranks, region and time. The figures are what fixing it would save",
      chosen: index === model.view.finding,
      choose: () => showFinding(model, index),
    });
    line.classList.add("finding");
    return line;
  });
}

/** @param {Model} model */
function reportList(model) {
  const { value: report, problem } = model.feeds.report;
  const title = "Where the time went";
  if (problem) return [heading(title), note("The analysis failed.")];
  if (!report) return [heading(title), note(model.run.steps ? "Working it out…" : "No steps yet.")];
  return [
    heading(
      title,
      model.run.steps > report.steps ? range("step", report.first_step, report.steps) : "whole run",
    ),
    ...(report.wall_ns > 0 ? account(report) : []),
    ...(report.findings.length ? findings(model, report) : [note(report.headline)]),
    ...report.notes.map(note),
  ];
}

/** Where the processes are now, or were when the run broke off. @param {Model} model */
function whereabouts(model) {
  const { whereabouts, live } = model.run;
  if (whereabouts.length === 0) return [];
  const lines = whereabouts.map(({ text, rank }) =>
    entry({
      key: String(rank),
      name: "",
      below: text,
      value: "",
      share: 0,
      choose: () => showRanks(model, rank, "rank"),
    }),
  );
  return [
    heading(live ? "Where the processes are now" : "Where the processes were at the end"),
    ...lines,
  ];
}

/** @param {Model} model */
export function showAnswer(model) {
  const { feeds, view, run } = model;
  fill("whereabouts", [run], () => whereabouts(model));
  const inputs = [feeds.report.shown, feeds.report.problem, run.steps > 0, view.finding];
  fill("answer", inputs, () => reportList(model));
}
