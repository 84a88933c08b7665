// The page for a campaign: what `laggard report A B C` says, with links into each job's own page.

import { getJson } from "./api.js";
import { byId, element, setTexts } from "./format.js";

/**
 * @typedef {{title: string, lines: string[], heads: string[], sides: string, rows: string[][]}} Section
 * @typedef {{job: number, first_step: number, steps: number}} Place
 * @typedef {{text: string, jobs: Place[]}} Finding
 */

/** @param {string} text @param {string} href */
const link = (text, href) => Object.assign(element("a", "", text), { href });

/** @param {string} line @param {Finding[]} findings */
function paragraph(line, findings) {
  const places = findings.find(({ text }) => text === line)?.jobs ?? [];
  const links = places.flatMap(({ job, first_step: first, steps }) => [
    " ",
    link(`Show in job ${job}`, `${job}/#steps=${first}-${first + steps - 1}`),
  ]);
  return element("p", "", line, ...links);
}

/** A column without a head is empty. @param {Section} section */
function table({ heads, sides, rows }) {
  /** @param {"th" | "td"} tag @param {string[]} texts */
  const row = (tag, texts) => {
    const cells = texts.map((text, i) => {
      const content = tag === "td" && heads[i] === "Trace" ? link(text, `${texts[0]}/`) : text;
      return element(tag, sides[i] === ">" ? "number" : "", content);
    });
    return element("tr", "", ...cells.filter((_, i) => heads[i]));
  };
  return element("table", "", row("th", heads), ...rows.map((texts) => row("td", texts)));
}

/** @param {{title: string, sections: Section[], findings: Finding[]}} answer */
function show({ title, sections, findings }) {
  document.title = `${title} · Laggard`;
  setTexts({ "run-name": title });
  const page = byId("campaign");
  for (const section of sections) {
    if (section.title) page.append(element("h2", "", section.title));
    if (section.rows.length > 0) page.append(table(section));
    page.append(...section.lines.map((line) => paragraph(line, findings)));
  }
}

getJson("api/campaign")
  .then(show, (error) => {
    setTexts({ "run-name": "", problem: error.message });
    byId("problem").hidden = false;
  })
  .finally(() => document.body.setAttribute("aria-busy", "false"));
