#!/usr/bin/python3
"""`diff --group` leaves out a group's tails if ten other ranks have longer ones, and its verdict flips.

The ice takes 1.2 s of steps and 3 s of final output in A, and 1.8 s in all in B. The ten ranks of the ocean write
for 4 s. `diff --group ice` says "B is slower: it took 1.8 s against 1.2 s", and no note speaks of tails.

Promise: docs/diff.md: it "says whether B took less time than A", and for a group "both totals end with the last
tail".
Trigger: the ocean's tails fill the list of the ten longest. With CONTROL=1 it has none.
Cause: `add_tails` has only that list. It sets `lacks_tails`, but that only clears `exact` in the JSON: the verdict
and the notes ignore it, though the sum shows how much is unlisted.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, call, verdict
from lib.sleepers import traces

BODY = """if (step == 0) laggard_set("group", rank < 10 ? "ocean" : "ice");
  if (step == 0) laggard_begin_lasting(laggard_region("main", LAGGARD_WORK));
  WORK(rank < 10 ? "currents" : "floes", %f) BARRIER laggard_step();
  if (step == STEPS - 1) sleep(rank < 10 ? %d : %d);"""
for out, step, tail in (("a.lag", 0.02, 3), ("b.lag", 0.03, 0)):
    os.rename(traces(BODY % (step, 0 if CONTROL else 4, tail), ranks=12, steps=60, marks=False)[0], out)
answer = json.loads(call([LAGGARD, "diff", "a.lag", "b.lag", "--group", "ice", "--json"]).stdout)
verdict(answer["verdict"] in ("faster", "unknown"), "faster, 1.8 s against 4.2 s, or else unknown",
        f"{answer['verdict']}, {answer['b']['total_ns'] / 1e9:.1f} s against {answer['a']['total_ns'] / 1e9:.1f} s")
