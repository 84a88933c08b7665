#!/usr/bin/python3
"""While the budget's pace has no room, a hang is saved only at twice the length of the longest step so far.

This limit is inherent. The script checks that the steps are saved by then.
Trigger: a small budget. The program has two steps of 9 s, and then hangs. CONTROL=1 has the usual budget.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--budget", "1GB" if CONTROL else 6200, "--expected-steps", 1000])
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:5 l:9000:2 s:100:5 h:60000:1")] * 8, {"MORE_REGIONS": "40"})
    seconds = (6 if CONTROL else 2 * 9) + 3
    lab.at(19 + seconds)
    return lab.settled() == 12, f"expected the 12 whole steps {seconds} s into the hang; got {lab.settled()}"


main(test)
