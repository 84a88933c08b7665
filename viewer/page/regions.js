// The list of regions: work and then waits, or the tree where regions nest. The worst come first.

import { byId, counted, duration, element, kindText, less, percent } from "./format.js";
import { entry, fill, heading, note } from "./lists.js";

/** @import {Model} from "./model.js" */

const MOST_DEPTH = 8; // Deeper regions are indented no further.

/** The totals of the steps in view, if there are any. @param {Model} model */
function totalsOf({ feeds }) {
  const { value, progress } = feeds.totalWork;
  return value?.saved_steps && progress === null ? value : null;
}

/** What the list says of a region: imbalance time for work, and the mean time for a wait.
 * Like the report's table, it leaves out groups with no work there.
 * @param {Model} model @param {?number} region */
function figureOf(model, region) {
  const totals = totalsOf(model);
  if (!totals) return NaN;
  if (region === null) return totals.imbalance_ns[0];
  if (model.run.regions[region].kind !== "work") return totals.mean_ns[region + 1] ?? 0;
  return totals.among_workers[region]?.imbalance_ns ?? totals.imbalance_ns[region + 1] ?? 0;
}

/** The groups that are left out may have a little work, so only the figure of all ranks is exact.
 * @param {Model} model @param {?number} region */
function amongWhom(model, region) {
  const totals = totalsOf(model);
  const workers = totals?.among_workers[region ?? -1];
  if (!workers || region === null) return "";
  const among_all = duration(totals.imbalance_ns[region + 1]);
  return `among its ${counted(workers.ranks, "rank")}; ${among_all} among all`;
}

/**
 * The regions whose names hold the text that is being searched for, each under its ancestors.
 * @param {Model} model @returns {{region: number, depth: number}[]}
 */
export function regionsInOrder(model) {
  const { regions } = model.run;
  const sought = /** @type {HTMLInputElement} */ (byId("find")).value.trim().toLowerCase();
  /** @param {?number} parent @param {number} depth @returns {{region: number, depth: number}[]} */
  const branchesOf = (parent, depth) => {
    const branches = [...regions.keys()]
      .filter((region) => regions[region].parent === parent)
      .map((region) => [{ region, depth }, ...branchesOf(region, depth + 1)])
      .filter((all) => all.length > 1 || regions[all[0].region].name.toLowerCase().includes(sought))
      .map((all) => {
        const work = all.filter(({ region }) => regions[region].kind === "work");
        const figures = (work.length ? work : all).map(
          ({ region }) => figureOf(model, region) || 0,
        );
        return { all, onlyWaits: Number(work.length === 0), worst: Math.max(...figures) };
      });
    branches.sort((a, b) => a.onlyWaits - b.onlyWaits || b.worst - a.worst);
    return branches.flatMap(({ all }) => all);
  };
  return branchesOf(null, 0);
}

/** Says which steps the figures are of, and how sure they are. @param {Model} model */
function title(model) {
  const { feeds, run, view } = model;
  const { value: timeline, progress } = feeds.totalWork;
  if (progress !== null)
    return [heading("Imbalance time"), note(`Decoding the group: ${percent(progress)}`)];
  if (!timeline) return [heading("Imbalance time"), note("…")];
  const { first_step, steps, saved_steps, exact, decoded } = timeline;
  const among = run.groups.length > 1 && view.group === null ? ", across all groups" : "";
  const span = model.stepsText(first_step, steps);
  if (saved_steps === 0)
    return [heading("Imbalance time", "unknown"), note(`No values for ${span}`)];
  const covered = [span, less(steps, saved_steps)].filter(Boolean).join(", ");
  const estimated =
    decoded || run.regions.some((region) => region.sampling_error_ns > 0 || region.partly_folded);
  return [
    heading("Imbalance time", estimated ? "estimated" : exact ? "exact" : "at least"),
    note(`Slowest minus mean, over ${covered}${among}`),
  ];
}

/** @param {Model} model */
function regionList(model) {
  const { regions } = model.run;
  const listed = regionsInOrder(model);
  const nested = regions.some(({ parent }) => parent !== null);
  /** @param {?number} region */
  const isWait = (region) => region !== null && regions[region].kind !== "work";
  const [mostWork, mostWait] = [false, true].map((wait) =>
    Math.max(
      ...[null, ...regions.keys()].map((r) => (isWait(r) === wait ? figureOf(model, r) : 0)),
    ),
  );
  const firstWait = nested ? undefined : listed.find(({ region }) => isWait(region));
  const entries = [{ region: null, depth: 0 }, ...listed].flatMap((place) => {
    const { region, depth } = place;
    const [name, ns] = [model.regionName(region), figureOf(model, region)];
    const below = amongWhom(model, region);
    const line = entry({
      key: String(region),
      name,
      detail: model.mayLieInside(region, ns)
        ? "or inside it"
        : nested || regions[region ?? -1]?.kind === "undecided"
          ? kindText(regions[region ?? -1]?.kind)
          : "",
      value: Number.isNaN(ns) ? "–" : (below && "about ") + duration(ns),
      below,
      share: ns / (isWait(region) ? mostWait : mostWork),
      title: [name, regions[region ?? -1]?.source].filter(Boolean).join("\n"),
      depth: Math.min(depth, MOST_DEPTH),
      chosen: region === model.view.region,
      choose: () => model.change({ region }),
    });
    line.classList.toggle("wait", isWait(region));
    return place === firstWait ? [element("h3", "", "Waits: the mean rank's time"), line] : [line];
  });
  return listed.length || !regions.length
    ? entries
    : [...entries, note("No region has that name.")];
}

/** @param {Model} model */
export function showRegions(model) {
  const { shown, stale, progress } = model.feeds.totalWork;
  const sought = /** @type {HTMLInputElement} */ (byId("find")).value;
  fill("regions-title", [shown, progress], () => title(model), stale && progress === null);
  fill(
    "regions",
    [shown, progress, model.feeds.report.shown, model.run, model.view.region, sought],
    () => regionList(model),
    stale,
  );
}
