#!/usr/bin/python3
"""`report` says that a run of 7 s took 2 s and was well balanced, if it ends outside every region.

After 100 steps of 20 ms, rank 0 spends 5 s in code that it does not time, and finishes. `report` says "The run took
2.08 s: 99% work. Load balance is 0.99, which is good", with nothing in `unseen`. `info` has no word of it either.
`diff` of the same trace has the true 7 s.

Promise: A2, A9, docs/reading.md: `unseen` has `tails` if "processes went on after their last saved steps for 5% of
the run and half a second"; CHANGELOG: "Other long time after the last steps gets no all-clear".
Trigger: no region is open. CONTROL=1 has a lasting one.
Cause: `time_after_steps_ns` in hang.cc does not read `Endings::last_finish_ns`.
"""
import json

from lib.programs import CONTROL, verdict
from lib.sleepers import answer, traces

[trace] = traces("""if (%d && step == 0) laggard_begin_lasting(laggard_region("main", LAGGARD_WORK));
  WORK("solve", 0.02) BARRIER laggard_step();
  if (step == STEPS - 1 && rank == 0) sleep(5);""" % CONTROL, ranks=4, steps=100, marks=False)
report = json.loads(answer("report", trace))
verdict(report["wall_ns"] > 7e9 or report["unseen"], "a run of 7 s, or a note of the 5 s that are left out",
        f"{report['headline']} Unseen: {report['unseen']}")
