#!/usr/bin/python3
"""A program that stops marking steps, goes on making calls and is then killed loses all that time, with no gap.

Promise: the time after the last step is in ticks or in the tail, and a kill loses at most 2.6 s of it.
Trigger: after 30 steps of 0.1 s, both ranks write output in timed regions of 1.5 s each, with no further step. They are
killed after 40 s of that. CONTROL=1 has regions of 0.1 s.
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
    for tail in lab.lines("info", lab.run)[0]["tails"]:
        saved += dict(zip(tail["ranks"], tail["ns"])).get(0, 0) / 1e9 if tail["region"] == "work" else 0
    return 43 - 2.7 <= saved < 44, f"expected over 40 s of rank 0's 43 s; got {saved:.1f} s, and {len(lab.gaps())} gaps"


main(test)
