// The page for two runs: what `laggard diff` concludes, and their charts side by side on the same
// scales. Regions are matched by name.

import { Address } from "./address.js";
import { getJson } from "./api.js";
import { fidelity, holdCaptionHeights, runFacts } from "./captions.js";
import { showBanners, showChartCaptions } from "./captions.js";
import { drawImbalance, drawLengths } from "./charts.js";
import { Feed } from "./feed.js";
import { byId, duration, element, kindText, setTexts, signedDuration } from "./format.js";
import { drawHeatmap, scaleOf, showLegend } from "./heatmap.js";
import { MEASURES } from "./link.js";
import { entry, fill, heading, note } from "./lists.js";
import { Model } from "./model.js";
import { sharedScale } from "./palette.js";
import { Plot } from "./plot.js";
import { Pointer } from "./pointer.js";
import { probeHeatmap, probeImbalance, probeLengths } from "./probe.js";
import { loadCharts } from "./queries.js";
import { redrawing } from "./redraw.js";

/** @import {Diff, Query} from "./api.js" */

const ZOOMS = ["steps", "ranks"];

const changed = redrawing(draw);
const address = new Address();
/** @type {Feed<Query, Diff>} */
const diff = new Feed((query) => getJson("api/diff", query), changed);
/** The region's name, or null for total work, and what colour stands for. */
let chosen = { region: /** @type {?string} */ (null), show: MEASURES[0] };

/** One run's half of the page. */
class Side {
  /** @param {string} letter */
  constructor(letter) {
    this.letter = letter;
    this.model = new Model(`${letter}/`, changed);
    this.lengths = new Plot(`lengths-${letter}`);
    this.imbalance = new Plot(`timeline-${letter}`);
    this.heatmap = new Plot(`heatmap-${letter}`, true);
    this.pointers = [
      new Pointer(this.lengths, this.model, probeLengths).listen(),
      new Pointer(this.imbalance, this.model, probeImbalance).listen(),
      new Pointer(this.heatmap, this.model, probeHeatmap).listen(),
    ];
    /** As it was last drawn. */
    this.view = this.model.view;
    new ResizeObserver(changed).observe(this.heatmap.canvas);
    this.model.watch(openAddress);
  }

  /** Zooms as the address says. */
  open() {
    const fields = new URLSearchParams(location.hash.slice(1));
    const own = ZOOMS.map((name) => [name, fields.get(`${this.letter}_${name}`) ?? ""]);
    this.model.open(`#${new URLSearchParams(own)}`);
    this.view = this.model.view;
  }

  /** Its fields of the address. */
  get zoom() {
    const fields = [...new URLSearchParams(this.model.link.slice(1))];
    return fields
      .filter(([name]) => ZOOMS.includes(name))
      .map(([name, span]) => [`${this.letter}_${name}`, span]);
  }

  get lacksRegion() {
    return chosen.region !== null && this.model.regionNamed(chosen.region) === null;
  }

  /** Runs pan and zoom together, where their steps or their ranks mean the same. @param {Side} other */
  follow({ model: { run, view }, view: before }) {
    const { model } = this;
    if (view.steps !== before.steps && diff.value?.same_steps)
      model.view = { ...model.view, steps: view.steps };
    if (view.lanes !== before.lanes && run.ranks === model.run.ranks)
      model.view = { ...model.view, lanes: view.lanes };
  }

  load() {
    const { model } = this;
    this.view = model.view = {
      ...model.view,
      region: model.regionNamed(chosen.region),
      show: chosen.show,
    };
    // The search gives the rings. It would keep the verdict waiting.
    const isItsTurn = model.run.steps > 0 && (diff.shown || diff.problem);
    if (isItsTurn) model.feeds.episodes.want({}, {}, model.run.steps);
    loadCharts(model, this.heatmap.measure(), !this.lacksRegion);
  }

  /** @param {Model[]} both @param {ReturnType<typeof sharedScale>} scale */
  draw(both, scale) {
    const { letter, model, lacksRegion } = this;
    setTexts({
      [`open-${letter}`]: `${letter.toUpperCase()}: ${model.run.name}`,
      [`facts-${letter}`]: model.run.state && `${runFacts(model.run)} · ${model.run.state}`,
      [`fidelity-${letter}`]: lacksRegion ? "This run has no such region." : fidelity(model),
    });
    byId(`open-${letter}`).setAttribute("href", `${letter}/${model.link}`);
    for (const { canvas } of [this.imbalance, this.heatmap])
      canvas.style.visibility = lacksRegion ? "hidden" : "";
    drawLengths(this.lengths, model, both);
    drawImbalance(
      this.imbalance,
      model,
      sides.filter((side) => !side.lacksRegion).map((side) => side.model),
    );
    drawHeatmap(this.heatmap, model, scale);
    for (const pointer of this.pointers) pointer.showTooltip();
  }
}

const sides = [new Side("a"), new Side("b")];

/** @param {Partial<typeof chosen>} changes */
function choose(changes) {
  chosen = { ...chosen, ...changes };
  changed();
}

function link() {
  const fields = new URLSearchParams(sides.flatMap((side) => side.zoom));
  if (chosen.region !== null) fields.set("region", chosen.region);
  if (chosen.show !== MEASURES[0]) fields.set("show", chosen.show);
  return `#${fields}`;
}

function openAddress() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const show = MEASURES.find((measure) => measure === fields.get("show")) ?? MEASURES[0];
  const region = fields.get("region");
  // As on the page for one run, a number is a column. Here it is A's.
  const numbered = sides.every(({ model }) => model.regionNamed(region) === null)
    ? sides[0].model.run.regions.find((_, column) => String(column) === region)
    : undefined;
  choose({ region: numbered?.name ?? region, show });
  for (const side of sides) side.open();
  address.opened(link());
}

function verdict() {
  const title = heading("B against A", diff.value?.verdict);
  if (!diff.value) return [title, note(diff.problem ? "They cannot be compared." : "Comparing…")];
  const [a, b] = diff.value.total_ns;
  return [
    title,
    element("p", "total", `${duration(a)} → ${duration(b)}`),
    element("p", "", diff.value.text),
    ...diff.value.notes.map(note),
  ];
}

function changes() {
  const regions = diff.value?.regions ?? [];
  const most = Math.max(...regions.map(({ total_ns: [a, b] }) => Math.abs(b - a)));
  const totalWork = { name: "Total work", value: "", share: 0, chosen: chosen.region === null };
  const lines = regions.map(({ name, kind, doubtful, includes, total_ns: [a, b] }) => {
    const inside = includes.length > 0 ? `and ${includes.length} inside` : "";
    const line = entry({
      key: `region ${name}`,
      name,
      detail: [kindText(kind), inside].filter(Boolean).join(", "),
      value: signedDuration(b - a) + (doubtful ? " ?" : ""),
      below: `${duration(a)} → ${duration(b)}`,
      share: Math.abs(b - a) / most,
      chosen: name === chosen.region,
      choose: () => choose({ region: name }),
    });
    line.classList.toggle("saved", b < a);
    return line;
  });
  return [
    heading("What changed"),
    note("The mean process's time in each region"),
    entry({ ...totalWork, key: "total", choose: () => choose({ region: null }) }),
    ...lines,
    ...(regions.some(({ doubtful }) => doubtful)
      ? [
          note(
            "?: The change is not sure, since the two runs may give the same time to different regions.",
          ),
        ]
      : []),
  ];
}

function draw() {
  const models = sides.map(({ model }) => model);
  sides[0].follow(sides[1]);
  sides[1].follow(sides[0]);
  for (const side of sides) side.load();
  diff.want(
    {},
    {},
    models.map(({ run, problems }) => [run.steps, run.live, problems]),
  );
  const scales = models.map(scaleOf).map((own, _, all) => sharedScale(own, all));
  const names = models.map(({ run }) => run.name).join(" and ");
  const problems = [...models.flatMap((model) => model.problems), diff.problem];
  showBanners(
    [...new Set(problems.filter(Boolean))],
    models.flatMap(({ run }) => run.advice || []),
  );
  setTexts({
    "run-name": models[0].run.state && names,
    "series-name": chosen.region ?? "Total work",
  });
  document.title = `${names} · Laggard`;
  showChartCaptions(models);
  showLegend(scales, chosen.show);
  fill("verdict", [diff.shown, diff.problem], verdict);
  fill("changes", [diff.shown, chosen.region], changes);
  sides.forEach((side, i) => side.draw(models, scales[i]));
  if (models.every(({ run }) => run.state)) address.show(link(), true);
  return diff.busy || models.some((model) => model.busy);
}

for (const show of MEASURES) byId(`show-${show}`).onclick = () => choose({ show });
byId("whole-run").onclick = () =>
  sides.forEach(({ model }) => model.change({ steps: null, lanes: null }));
holdCaptionHeights();
addEventListener("hashchange", openAddress);
openAddress();
