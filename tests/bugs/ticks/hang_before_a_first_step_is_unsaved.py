#!/usr/bin/python3
"""A program that has marked no step, or one, works for 8 s and hangs. Nothing of that is saved for two minutes.

Promise: T11 (a hang is saved after 6 s), and docs/windows.md#hangs-and-kills. If the job is then killed with its
tracer, all of that time is lost.
Trigger: no step before the hang. ONE=1 has one step of 4 s first. CONTROL=1 has ten short steps first.
Cause: describe_tail returns early for a running process without steps, and takes a lone first step for the longest.
"""
from lib.cluster import CONTROL, main, os, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    first = "s:20:10" if CONTROL else "l:4000:1" if os.environ.get("ONE") else ""
    lab.launch([("h0", f"{first} n:20:400 h:200000:1")] * 2)

    def saved():
        return sum(window["wall_ns"] or 0 for window in lab.windows()) / 1e9

    lab.at(12)
    return wait_for(lambda: saved() >= 8, 10, 1), f"expected the 8 s before the hang; {saved():.1f} s are saved"


main(test)
