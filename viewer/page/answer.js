// What `laggard report` concludes: where the wall time went, and the findings.

import { counted, duration, element, less, percent, range } from "./format.js";
import { entry, fill, heading, note, row } from "./lists.js";
import { showFinding, showRanks } from "./moves.js";

/** @import {Part, Report} from "./api.js" */
/** @import {Model} from "./model.js" */

const LEAST_PART = 0.0005; // Of the wall time. A smaller one is not worth its line.

/** A range, where the trace cannot fix the figure.
 * @param {Omit<Part, "part" | "label" | "estimate">} figure @param {number} wall_ns */
function shareText({ ns, least_ns, most_ns }, wall_ns) {
  const [least, most] = [least_ns, most_ns].map((end) => Math.round((100 * end) / wall_ns));
  return most - least > 1 ? `${least}–${most}%` : percent(ns / wall_ns);
}

/** A bar of the parts, and a line for each. @param {Report} report */
function account({ wall_ns, account }) {
  const bar = element("div", "account");
  const lines = account
    .filter(({ most_ns }) => most_ns > LEAST_PART * wall_ns)
    .map((part) => {
      const piece = bar.appendChild(element("span", `part ${part.part}`));
      piece.style.flexGrow = String(part.ns / wall_ns);
      const name = element("span", `name key part ${part.part}`, part.label);
      return row(name, (part.estimate ? "~" : "") + duration(part.ns), shareText(part, wall_ns));
    });
  const title = element(
    "h2",
    "",
    "Where the time went",
    element("span", "total", duration(wall_ns)),
  );
  return [title, bar, ...lines];
}

/** A finding's text opens with its title, which its card has already.
 * @param {string} text @param {string} title */
function withoutTitle(text, title) {
  return text.startsWith(`${title}: `) ? text.slice(title.length + 2) : text;
}

/** @param {Model} model @param {Report} report */
function findings(model, { findings, wall_ns }) {
  return findings.map(({ title, text, lost_ns, least_ns, most_ns }, index) => {
    const line = entry({
      key: String(index),
      name: title,
      detail: `~${duration(lost_ns)}`,
      value: shareText({ ns: lost_ns, least_ns, most_ns }, wall_ns),
      below: withoutTitle(text, title),
      share: 0,
      title: "Show its ranks, region and time. The figures are what fixing it would probably save",
      chosen: index === model.view.finding,
      choose: () => showFinding(model, index),
    });
    line.classList.add("finding");
    return line;
  });
}

/** Whether the advice on rebalancing is unfolded. It outlasts the list. */
let adviceOpen = false;

/** A card with the advice, which unfolds to what each way of dealing the work out would save.
 * @param {Model} model @param {Report} report */
function rebalancing({ axis }, { remedies, wall_ns }) {
  if (!remedies?.text) return [];
  const tick_ns = axis.tickAt(remedies.first_step + remedies.steps - 1);
  /** @param {number} steps */
  const every = (steps) => `every ${tick_ns ? duration(steps * tick_ns) : counted(steps, "step")}`;
  const { weights_ns, weights_least_ns, weights_most_ns, least_saved_ns, most_saved_ns } = remedies;
  const ways = [
    {
      name: "fixed weights",
      saving: { ns: weights_ns, least_ns: weights_least_ns, most_ns: weights_most_ns },
      advised: false,
    },
    ...remedies.intervals.map(({ steps, saved_ns: ns }) => {
      const advised = steps === remedies.interval_steps;
      // Only the advised interval is played in more than one way.
      const [least_ns, most_ns] = advised ? [least_saved_ns, most_saved_ns] : [ns, ns];
      return { name: every(steps), saving: { ns, least_ns, most_ns }, advised };
    }),
  ];
  const most_ns = Math.max(...ways.map(({ saving }) => saving.ns));
  const lines = ways.map(({ name, saving, advised }) => {
    const share = saving.ns < 0 ? "costs" : shareText(saving, wall_ns);
    const line = row(element("span", "name", name), `~${duration(Math.abs(saving.ns))}`, share);
    line.style.setProperty("--share", String(Math.max(0, saving.ns / most_ns) || 0));
    line.classList.toggle("advised", advised);
    return line;
  });
  const advised = ways.find((way) => way.advised);
  const title = advised
    ? `Rebalancing ${advised.name} would probably save ${shareText(advised.saving, wall_ns)}`
    : "What rebalancing would probably save";
  const card = document.createElement("details");
  card.append(element("summary", "", title), element("p", "", remedies.text), ...lines);
  card.ontoggle = () => (adviceOpen = card.open);
  return [Object.assign(card, { className: "rebalancing", open: adviceOpen })];
}

/** The steps that the findings and episodes are of. @param {Model} model */
export function coverage({ run, feeds }) {
  const report = feeds.report.value;
  if (!report) return "";
  const lacking = less(report.steps, report.saved_steps);
  if (run.steps === report.steps) return lacking || "whole run";
  return [range("step", report.first_step, report.steps), lacking].filter(Boolean).join(", ");
}

/** @param {Model} model */
function reportList(model) {
  const { value: report, problem } = model.feeds.report;
  const title = heading("What to fix", coverage(model));
  if (problem) return [title, note("The analysis failed.")];
  if (!report) return [title, note(model.run.steps ? "Working it out…" : "No steps yet.")];
  return [
    title,
    ...(report.decision ? [element("p", "decision", report.decision.text)] : []),
    ...(report.findings.length ? findings(model, report) : [note(report.headline)]),
    ...rebalancing(model, report),
    ...(report.wall_ns > 0 ? account(report) : []),
    ...report.notes.map(note),
  ];
}

/** The ranks' time after their last steps. @param {Model} model */
function tails({ run }) {
  return run.tails ? [heading("After the last step", "in no chart"), note(run.tails)] : [];
}

/** A sentence that leads to its rank.
 * @param {Model} model @param {{text: string, rank: number}} line @param {string} keyPrefix */
function rankEntry(model, { text, rank }, keyPrefix) {
  return entry({
    key: keyPrefix + rank,
    name: "",
    below: text,
    value: "",
    share: 0,
    choose: () => showRanks(model, rank, "rank"),
  });
}

/** The latest that the user was told of while the job ran. @param {Model} model */
function alerts(model) {
  const all = model.run.alerts;
  if (all.length === 0) return [];
  const lines = all.map((line, index) => rankEntry(model, line, `alert ${index} `)).slice(-3);
  const more = all.length > lines.length ? `the last ${lines.length} of ${all.length}` : "";
  return [heading("Alerts", more), ...lines.reverse()];
}

/** Who died, and where the processes are now, or were when the run broke off.
 * @param {Model} model */
function whereabouts(model) {
  const { whereabouts, deaths, hang_note, live, state } = model.run;
  const died = deaths
    ? [heading(deaths.includes("(status unknown)") ? "Ends" : "Deaths"), element("p", "", deaths)]
    : [];
  const sums = `Summed over the ranks, when last noted: ${hang_note}`;
  const hung = hang_note ? [heading("Since the last saved step"), element("p", "", sums)] : [];
  if (whereabouts.length === 0) return [...died, ...hung];
  const lines = whereabouts.map((line) => rankEntry(model, line, ""));
  const when = state === "held up" ? "Held up now" : live ? "When last seen" : "At the end";
  return [...died, heading(when), ...lines, ...hung];
}

/** @param {Model} model */
export function showAnswer(model) {
  const { feeds, view, run } = model;
  fill("whereabouts", [run], () => [...whereabouts(model), ...alerts(model)]);
  const inputs = [feeds.report.shown, feeds.report.problem, run.steps, view.finding, run.tails];
  fill("answer", inputs, () => [...reportList(model), ...tails(model)]);
}
