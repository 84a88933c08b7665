#!/usr/bin/python3
"""Of two jobs in one folder, the later one's live readers lose the run at its end; the viewer calls it unfinished.

Promises: B8, no window appears and then vanishes; W4; `refresh()` takes in what has been saved since (docs/python.md).
Trigger: another job writes trace.lag while this one runs, so this one's goes to trace.2.lag, as the manual says. With
    CONTROL=1 the other writes other.lag.
"""

import glob
import json
import os
import subprocess
import sys
import urllib.request

from lib.case import BUILD
from lib.stores import CONTROL, main, wait_until


def case(laggard):
    sys.path.insert(0, os.path.join(BUILD, "python"))
    import laggard as package

    job = laggard.start_job("a", ["--run", "tide"], [laggard.build_program(), 4, 300, 64, 5])
    cluster = wait_until(lambda: glob.glob("a/*.work-*/cluster.json"), 20, "the cluster file")[0]
    wait_until(lambda: laggard.saved_steps("--cluster", cluster), 20, "saved steps")
    trace = package.open("tide", cluster=cluster)
    trace.values()
    viewer = subprocess.Popen([laggard.path, "view", "--cluster", cluster], stdout=subprocess.PIPE, text=True)
    url = viewer.stdout.readline().strip()
    laggard("simulate", "--ranks", 4, "--steps", 4, "--out", "a/other.lag" if CONTROL else "a/trace.lag", must=True)
    open("a/go", "w").close()
    job.wait(60)

    def shown():
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url + "api/run"))

    wait_until(lambda: shown()["state"] == "finished", 30)
    run = shown()
    try:
        trace.refresh()
        came = len(trace.values())
    except package.Error as error:
        came = error
    return (came, run["state"]) == (300, "finished"), (
        f"expected 300 steps and a finished run; Python gave: {came}; the viewer: {run['steps']} steps, "
        f"{run['state']}, {run.get('advice')!r}")


main(case)
