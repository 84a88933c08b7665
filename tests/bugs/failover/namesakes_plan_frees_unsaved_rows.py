#!/usr/bin/python3
"""An agent frees its unsaved rows on the word of another job's root, if that has the same name and secret and is
further on.

The other job has its own stores, identity, list of aggregators and number of ranks. All calendars are right.

Promises: T3 (a failure shorter than the rings costs no data), T2.
Trigger: that job has the address of this run's absent second aggregator, and this run's own pauses for 5 s. CONTROL=1
gives that job another name.
Cause: an agent learnt from any plan that came under its run's name.
"""
from lib.cluster import CONTROL, main, wait_for
from lib.kept import meet_namesake, saved_in
from lib.orders import gaps_in

STEPS = 1000


def test(lab):
    meet_namesake(lab, f"s:20:{STEPS}", "steps", "s:5:12000", name="other" if CONTROL else "run")
    has_ended = wait_for(lab.has_ended, 30, 0.5)
    windows = lab.windows()
    print(lab.log("agent-h0"))
    return saved_in(windows) == STEPS, (f"expected {STEPS} saved steps; came {saved_in(windows)}, "
                                        f"with {gaps_in(windows)}"
                                        f"{'' if has_ended else ', and no end'}")


main(test)
