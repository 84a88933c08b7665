#!/usr/bin/python3
"""An agent that has heard no plan yet follows that of another job with the same name and secret, and loses its rows.

Promise: T3 (a failure shorter than the rings costs no data).
Trigger: that job has the address of this run's second aggregator, and the first starts 12 s late. CONTROL=1 gives
that job another name.
"""
from lib.cluster import CONTROL, main, wait_for
from lib.kept import meet_namesake, saved_in

STEPS = 1000


def test(lab):
    meet_namesake(lab, f"s:20:{STEPS}", "steps", "s:5:12000", name="other" if CONTROL else "run", is_heard_first=True)
    wait_for(lab.has_ended, 30, 0.5)
    print(lab.log("agent-h0"))
    saved = saved_in(lab.windows())
    return saved == STEPS, f"expected {STEPS} saved steps; came {saved}"


main(test)
