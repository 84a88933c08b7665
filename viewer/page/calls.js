// The panel of the selected processes' MPI call sites: their calls and bytes, and whom they wait for.

import { entry, heading, note } from "./lists.js";

/** @import {Model} from "./model.js" */

const MOST_SITES = 20;

/** Empty for a trace without calls. The pictured region's site comes first.
 * @param {Model} model */
export function callList(model) {
  const { who = "", sites = [], limits = [] } = model.feeds.calls.value ?? {};
  if (sites.length === 0) return [];
  const columns = new Map(model.run.regions.map(({ name }, column) => [name, column]));
  /** @param {{name: string}} site */
  const isPictured = ({ name }) => columns.get(name) === model.view.region;
  const shown = [...sites].sort((a, b) => +isPictured(b) - +isPictured(a)).slice(0, MOST_SITES);
  const lines = shown.map((site) => {
    const region = columns.get(site.name);
    const each = site.bytes_each ? ` of ${site.bytes_each}` : "";
    return entry({
      key: site.name,
      name: site.name,
      value: site.bytes,
      below: `${site.calls && `calls: ${site.calls}${each} · `}waits for: ${site.waited_for}`,
      share: 0,
      chosen: isPictured(site),
      choose: () => region !== undefined && model.change({ region }),
    });
  });
  const rest = sites.length > shown.length ? ["`laggard calls` lists all sites."] : [];
  return [
    heading("MPI calls", "whole run"),
    note(`${who}, with the bytes sent`),
    ...lines,
    ...[...rest, ...limits].map((limit) => note(limit)),
  ];
}
