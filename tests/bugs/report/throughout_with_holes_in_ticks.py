#!/usr/bin/python3
"""In ticks, a rank that is slow for half of the time, in spells of 2.7 s, is slow "throughout", by half its excess.

Promise: "Throughout" means that under a tenth of the steps plainly do not show it (docs/reading.md).
Trigger: plain use: a program that marks no steps. CONTROL=1 marks them. An unmodified program's checkpoints on rank 0,
400 ms in every 1.15 s, read "Overloaded ... throughout" likewise.
Cause: the fix of throughout_with_holes is off in ticks (`!in_ticks() && has_holes` in claims.cc), and ticks are
averaged over seconds before the search.
"""
from lib.programs import give_up, verdict
from lib.sleepers import findings, traces

[out] = traces('WORK("advect", rank == 2 && step / 30 % 2 ? 0.09 : 0.06) BARRIER', ranks=16, steps=300)
whens = [finding["when"] for finding in findings(out) if finding["ranks"] == [2]]
if not whens:
    give_up("rank 2 is not named")
verdict(not any("throughout" in when or "whole run" in when for when in whens), 'spells, and not "throughout"', whens)
