#!/usr/bin/python3
"""An outage that ends a second before the rings are full can still overflow them.

This limit is inherent. The script checks that the run ends with every step, and that only those of the time that
recovery may take are gaps, with their true cause.
Trigger: eight hosts are cut off together, and the last comes back 1 s before the rings are full. It shows in about one
run of three. CONTROL=1 heals when they are three quarters full.
Cause: links take up to 1.6 s to open again.
"""
import os
import time

from lib.cluster import CONTROL, gap_text, main

STEPS_OF_A_RECOVERY = 40  # Saving resumes within 5 s, and the rings last for the first of them.


def test(lab):
    lab.cluster()
    hosts = [f"h{i}" for i in range(8)]
    lab.roles_for(*hosts)
    lab.launch([(host, "s:100:480") for host in hosts], {"LAGGARD_RING_BYTES": "65536", "MORE_REGIONS": "37"})
    lab.at(7.5)
    rules = [(lab.cut(host, None), lab.cut(None, host)) for host in hosts]
    lab.at(28 if CONTROL else float(os.environ.get("HEAL", 33.2)))
    for pair in rules:
        lab.heal(*pair)
        time.sleep(0.12)
    if CONTROL:
        return lab.outcome("no gap")
    lab.books()
    lab.await_end()
    gaps, steps = lab.gaps(), lab.settled()
    return (steps == 480 and all(gap["reason"] == "ring_full" for gap in gaps)
            and sum(gap["steps"] for gap in gaps) <= STEPS_OF_A_RECOVERY,
            f"expected 480 steps, and at most a short gap of full rings; got {steps} and {gap_text(gaps)}")


main(test)
