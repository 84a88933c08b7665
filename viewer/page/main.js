// The page for one run. It joins the model, the charts and the controls.

import { Address } from "./address.js";
import { showAnswer } from "./answer.js";
import { holdCaptionHeights, showCaptions } from "./captions.js";
import { drawImbalance, drawLengths, drawMinimap, drawProcess } from "./charts.js";
import { listenToCommands } from "./commands.js";
import { listenToGoto } from "./goto.js";
import { drawHeatmap, scaleOf, showLegend } from "./heatmap.js";
import { Model } from "./model.js";
import { showPanels } from "./panels.js";
import { Plot } from "./plot.js";
import { listenToMinimap, Pointer } from "./pointer.js";
import { probeHeatmap, probeImbalance, probeLengths } from "./probe.js";
import { loadCharts, loadDetails } from "./queries.js";
import { redrawing } from "./redraw.js";
import { showRegions } from "./regions.js";

const lengths = new Plot("lengths");
const imbalance = new Plot("timeline");
const heatmap = new Plot("heatmap", true);
const process = new Plot("process");
const minimap = new Plot("minimap");
const address = new Address();
const model = new Model("", redrawing(draw));
const pointers = [
  new Pointer(lengths, model, probeLengths).listen(),
  new Pointer(imbalance, model, probeImbalance).listen(),
  new Pointer(heatmap, model, probeHeatmap).listen(),
  new Pointer(process, model, probeImbalance).listen(),
];

function draw() {
  loadDetails(model, heatmap.measure());
  loadCharts(model, heatmap);
  showCaptions(model);
  showLegend([scaleOf(model)], model.view.show);
  showAnswer(model);
  showRegions(model);
  showPanels(model);
  drawLengths(lengths, model);
  drawImbalance(imbalance, model);
  drawHeatmap(heatmap, model, scaleOf(model));
  drawProcess(process, model);
  drawMinimap(minimap, model);
  for (const pointer of pointers) pointer.showTooltip();
  if (model.run.steps > 0 && !model.aiming) address.show(model.link, model.changedByUser);
  return model.busy;
}

function openAddress() {
  model.open(location.hash);
  address.opened(model.link);
}

holdCaptionHeights();
listenToMinimap(minimap, model);
listenToCommands(model);
listenToGoto(model);
addEventListener("hashchange", openAddress);
new ResizeObserver(model.changed).observe(heatmap.canvas);
model.watch(openAddress);
