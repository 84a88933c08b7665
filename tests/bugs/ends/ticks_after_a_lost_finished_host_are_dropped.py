#!/usr/bin/python3
"""A host is lost 2 s after its rank has finished in step with the others. A change to ticks then costs the rest of the
run.

The leaf has all of that rank's rows and its end. Ranks 0 and 1 part, so the run turns to ticks before that
block is saved, and asks the lost host for its rows again. Nothing more is saved while the job runs. At the end `run`
marks those rows as a gap, saves the rest of one block, and makes all later ticks a `missing` gap of ranks 0-1, whose
rows are all on disk.

Promises: D1 (a known end makes no later gap), T8 (a change to ticks loses no time), T13, L8.
Trigger: one lost host, between its ranks' end and their seal. CONTROL=1 loses it after 10 s.
Cause: a change to ticks dropped the whole steps and the end that only a leaf held, and asked the lost host for them
again.
"""
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.orders import gaps_in, lose, ranks_of, start_job


def scenario(site):
    job = start_job(site, [("n0", "r:2 s:50:150 n:50:450"), ("n1", "r:2 s:50:150 s:20:1100"),
                           ("n2", "r:2 s:50:140 w:output:500 t:finished")])
    need(until(Path("finished").exists, 40), "the job did not run")
    time.sleep(10 if CONTROL else 2)
    lose(site, "n2")
    job.wait(90)
    windows = site.windows("t.lag")
    need(windows, "there is no trace")
    named = {rank for window in windows if window["state"] == "gap" for rank in ranks_of(window["missing_ranks"])}
    return (windows[-1]["state"] == "saved" and named <= {2},
            f"expected every tick after rank 2's end to be saved; came {gaps_in(windows)}")


main(scenario, hosts=6)
