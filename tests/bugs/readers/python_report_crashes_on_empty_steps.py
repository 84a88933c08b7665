#!/usr/bin/python3
"""`report` dies of SIGSEGV, and takes `view` and Python with it, if half of the steps have no time in any region.

Trigger: a program that times only something which it does on some steps (here a regrid on every fifth), or a
replayed file in which half of the steps are zero. `laggard view` makes the report as it starts, so it dies too, and
`trace.report()` kills the interpreter.
"""
import subprocess
import sys
import time

import numpy as np
from lib.values import BUILD, CONTROL, LAGGARD, folder, laggard, record, replay, verdict

folder()
ns = np.random.default_rng(1).normal(1e8, 1e6, (100, 8, 1)).round()
if not CONTROL:
    ns[np.arange(100) % 5 != 0] = 0
replay(ns, "replayed.lag")
record(ns, ["regrid"], "recorded.lag")
came = {f"report {name}": laggard("report", name).returncode for name in ("replayed.lag", "recorded.lag")}
came["Python"] = subprocess.run(
    [
        sys.executable,
        "-B",
        "-c",
        f"""
import sys; sys.path.insert(0, {BUILD + '/python'!r})
import laggard; laggard.open('replayed.lag').report()""",
    ]
).returncode
viewer = subprocess.Popen([LAGGARD, "view", "replayed.lag"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(2)
came["view"] = viewer.poll() or 0
viewer.kill()
viewer.wait()
verdict(all(status >= 0 for status in came.values()), "no reader to die of a signal", f"statuses {came}")
