// Tells which finding of a later report is one that was chosen in an earlier one.

import { overlap, spanOf } from "./span.js";

/** @import {Finding} from "./api.js" */

const LEAST_SHARED = 0.5; // Of the ranks of the larger finding.

/** Zero for findings that are about different things. @param {Finding} a @param {Finding} b */
function likeness(a, b) {
  const ranks = new Set(a.ranks);
  const most = Math.max(a.ranks.length, b.ranks.length);
  const sameKind = a.kind === b.kind;
  const shared = most ? b.ranks.filter((rank) => ranks.has(rank)).length / most : Number(sameKind);
  const sameRegion = a.region === b.region;
  if (shared < LEAST_SHARED || !(sameKind || sameRegion) || !overlap(spanOf(a), spanOf(b)))
    return 0;
  return shared + Number(sameKind) + Number(sameRegion);
}

/** Null if none is like it. @param {Finding[]} findings @param {Finding} chosen */
export function placeAmong(findings, chosen) {
  const scores = findings.map((finding) => likeness(chosen, finding));
  const best = Math.max(0, ...scores);
  return best > 0 ? scores.indexOf(best) : null;
}
