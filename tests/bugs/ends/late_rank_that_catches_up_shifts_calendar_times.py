#!/usr/bin/python3
"""If a rank without ticks started late and caught up, every later step was dated late by that much, unmarked.

Trigger: two ranks that keep their steps, as handles do, end one at each multiple of 0.5 s. Rank 1 starts 8 s late, and
first works off the steps that it has missed. CONTROL=1 starts them together.
"""
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, main

STEPS = 30


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    program, late_ms = lab.compile("app", APP, "-llaggard"), 0 if CONTROL else 8000
    start_ns, start_unix_ms = time.monotonic_ns() + 10**9, time.time() * 1000 + 1000
    for rank, ms in enumerate([0, late_ms]):
        env = {**os.environ, "LAGGARD_RINGS": str(lab.rings(f"h{rank}")), "LAGGARD_WINDOWS": "steps"}
        words = [program, str(rank), "2", str(start_ns + ms * 10**6), f"i:{-ms}:1", f"s:500:{STEPS}"]
        lab.ranks[rank] = subprocess.Popen(words, stdout=subprocess.PIPE, env=env)
    lab.books()
    lab.await_end()
    errors = [window["end_unix_ms"] - start_unix_ms - max(late_ms, 500 * (window["first_step"] + 1))
              for window in lab.windows()]
    worst = max(errors, key=abs)
    return len(errors) == STEPS and abs(worst) < 1000, (
        f"expected {STEPS} steps, each dated within 1 s; got {len(errors)}, up to {worst / 1000:+.1f} s off")


main(test)
