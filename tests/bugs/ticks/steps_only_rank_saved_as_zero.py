#!/usr/bin/python3
"""A rank with `windows` at `steps`, whose agent comes a few seconds late, is saved as zero for the whole run, with
no gap.

Trigger: three ranks end steps of 0.1 ms, and rank 2 insists on steps. Its ring holds all of them. Its host's agent
starts 4 s late, by when the others' full rings have turned the run to the clock. CONTROL=1 starts that agent in
time, and all steps are saved.
"""
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, gap_text, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    if CONTROL:
        lab.agent("h1")
    program, at = lab.compile("app", APP, "-llaggard"), time.monotonic_ns() + 10**9
    usual = {"LAGGARD_RINGS": str(lab.rings("h0"))}
    insists = {"LAGGARD_RINGS": str(lab.rings("h1")), "LAGGARD_WINDOWS": "steps", "LAGGARD_RING_BYTES": "20000000"}
    for rank, env in enumerate((usual, usual, insists)):
        lab.ranks[rank] = subprocess.Popen(
            [program, str(rank), "3", str(at), "s:0.1:80000"], stdout=subprocess.PIPE, env={**os.environ, **env}
        )
    if not CONTROL:
        time.sleep(5)
        lab.agent("h1")
    lab.books()
    lab.await_end(60)
    lines, gaps = lab.exact("count"), lab.gaps()
    turns = [sum(line["of"].get(rank, 0) for line in lines) // 10**6 for rank in range(3)]
    return (
        turns[2] >= 0.9 * turns[0],
        (
            "expected rank 2 in the saved windows as much as the others, or gaps; of 80,000 turns each they hold"
            f" {turns}, with {gap_text(gaps)}"
        ),
    )


main(test)
