#!/usr/bin/python3
"""Under `laggard run`, a host that is lost while its rank is in a slow first step takes the whole run with it. Release
1.4.0 saves all up to the loss. A program that marks no steps is still lost whole in the same way.

Promise: while a run waits for a step, a lost host takes no more than its last seconds
(docs/windows.md#when-the-clock-takes-over).

Trigger: one of three hosts is lost after 20 s of 30. In the control its rank ends steps like the others.

Cause: the standby was saved only once the root gave rows up, and `run` ends the aggregators before that.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.orders import gaps_in, lose, start_job


def scenario(site):
    steps = "s:100:200 t:midway s:100:100"
    job = start_job(site, [("n0", steps), ("n1", steps), ("n2", steps if CONTROL else "w:load:30000")])
    need(until(Path("midway").exists, 60), "the job did not run")
    lose(site, "n2")
    job.wait(120)
    need(windows := site.windows("t.lag"), "there is no trace")
    saved = sum(window["wall_ns"] for window in windows if window["state"] == "saved") / 1e9
    return saved >= 15, f"expected all but the last seconds of 20 s; came {saved:.1f} s, and {gaps_in(windows)}"


main(scenario, hosts=3)
