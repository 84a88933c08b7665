#!/usr/bin/python3
"""A program that has marked no step, or one, works for 8 s and hangs. Nothing of that was saved for two minutes.

Promise: T11 (a hang is saved after 6 s), and docs/windows.md#hangs-and-kills. If the job is then killed with its
tracer, all of that time is lost.
Trigger: no step before the hang. ONE=1 has one step of 4 s first. CONTROL=1 has ten short steps first.
Now: a note has that time, and the run keeps its steps.
"""
from lib.cluster import CONTROL, main, os, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    first = "s:20:10" if CONTROL else "l:4000:1" if os.environ.get("ONE") else ""
    lab.launch([("h0", f"{first} n:20:400 h:200000:1")] * 2)

    def saved():
        found = lab.lines("info", lab.run)
        noted = [some["sum_ns"] for some in found[0]["hang_note"] if some["region"] == "work"] if found else []
        return sum(noted) / 2 / 1e9

    lab.at(12)
    is_saved = wait_for(lambda: saved() >= 8, 10, 1)
    cuts = {window["cut"] for window in lab.windows()}
    return is_saved and cuts <= {"steps"}, f"expected 8 s before the hang, and no ticks; got {saved():.1f} s, {cuts}"


main(test)
