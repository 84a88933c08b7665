#!/usr/bin/python3
"""A rank starts 0.8 s late and catches up. Every later window's calendar time is then about 0.7 s late.

Promise: `end_unix_ms` is when the window ended (docs/spec/json-output.md).

Trigger: the late start. The control has none.

Cause: time_steps (src/tree/root/block_manifest.cc) counts the wait for a late rank into the first step only from
kLateStartNs on. Below that it dates the run's start back from that step's end by too short a length.
"""
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    program = lab.compile("app", APP, "-llaggard")
    start_ns, start = time.monotonic_ns(), time.time()
    for rank in range(2):
        subprocess.Popen([program, str(rank), "2", str(start_ns), "s:100:40"],
                         env={**os.environ, "LAGGARD_RINGS": str(lab.rings("h0"))})
        time.sleep(0 if CONTROL else 0.8)
    lab.await_end()
    late = lab.windows()[-1]["end_unix_ms"] / 1000 - (start + 4)
    return abs(late) < 0.3, f"expected the last step's true calendar time; came one that is {late:.2f} s later"


main(test)
