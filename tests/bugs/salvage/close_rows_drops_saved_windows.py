#!/usr/bin/python3
"""`close --rows` turns every saved window into a gap, with status 0 and no warning, if it misses the stores' data.

Triggers: the command that `run` prints, (a) after WORK has been moved or before it has been gathered, (b) with a
slip in the run's name, (c) with only one store's folder, which had fallen behind.
"""
import os
import shutil

from lib.stores import CONTROL, main


def case(laggard):
    program = laggard.build_program()
    rows, saved = laggard.killed_job_with_rows("a", program)
    everything = [f"a/WORK/store{index}" for index in range(3)]
    shutil.copytree(everything[0], "behind")  # As a store that was cut off early leaves it.
    os.truncate("behind/runs/tide.log", os.path.getsize("behind/runs/tide.log") // 3)
    tries = (
        {"all is right": ("tide", everything)}
        if CONTROL
        else {
            "folders not there": ("tide", [f"elsewhere/store{index}" for index in range(3)]),
            "misspelt name": ("tida", everything),
            "one folder": ("tide", ["behind"]),
        }
    )
    silent = []
    for number, (what, (run, folders)) in enumerate(tries.items()):
        data = [word for folder in folders for word in ("--data", folder)]
        done = laggard("close", run, *data, "--rows", rows, "--out", f"{number}.lag")
        lost = saved - laggard.saved_steps(f"{number}.lag")
        print(f"{what}: status {done.returncode}\n{done.stdout}{done.stderr}")
        print(laggard("windows", f"{number}.lag").stdout[:400])
        if done.returncode == 0 and lost and not done.stderr.strip():
            silent.append(f"{what}: {len(lost)} of {len(saved)}")
    return not silent, f"expected every saved step, a refusal or a warning; lost in silence: {silent or 'none'}"


main(case)
