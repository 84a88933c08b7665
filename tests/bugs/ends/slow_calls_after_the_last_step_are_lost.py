#!/usr/bin/python3
"""A program that stops marking steps, goes on making calls and is then killed loses all that time, with no gap.

Promise: docs/windows.md, "Stops marking steps but goes on making calls: after 120 s, or after 5 s if it then hangs or
ends", and "a kill loses at most 2.6 s".
Trigger: after 30 steps of 0.1 s, both ranks write output in timed regions of 1.5 s each, with no further step. They are
killed after 40 s of that. CONTROL=1 has regions of 0.1 s.
Cause: pace_of() sees a long tail only after calls in 32 ticks (kBusyTicks), however long ago the last step was.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:30 " + ("n:100:900" if CONTROL else "n:1500:60"))] * 2)
    lab.at(43)
    for process in lab.ranks.values():
        process.kill()
        process.wait()
    lab.await_end()
    saved = sum(line["of"].get(0, 0) for line in lab.exact("work")) / 1e9
    return saved >= 43 - 2.7, f"expected over 40 s of rank 0's 43 s; got {saved:.1f} s, and {len(lab.gaps())} gaps"


main(test)
