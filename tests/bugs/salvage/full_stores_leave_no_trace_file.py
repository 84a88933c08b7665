#!/usr/bin/python3
"""When the disks of the long-lived stores fill during a job, `run --out` writes no trace at all.

Trigger: the stores' disks fill after 64 steps. All three hold the same bytes, so they fill together. The trace's
own disk has room. With CONTROL=1 two stores are killed instead, and the file is written.
"""
import os

from lib.stores import CONTROL, Stores, fill_disk, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 100, 64, 5]
    )
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 56, 30, "saved steps")
    if CONTROL:
        stores.stop(0, 1)
    else:
        for process in stores.processes.values():
            fill_disk(process.pid)
    open("a/go", "w").close()
    job.wait(70)
    wait_until(lambda: os.path.exists("a/tide.lag"), 20)  # A late trace is finished in the background.
    print(open("a/run.txt").read())
    saved = len(laggard.saved_steps("a/tide.lag"))
    came = f"{saved} saved steps" if os.path.exists("a/tide.lag") else "no file"
    return saved == 100, f"expected tide.lag with 100 saved steps; came {came}"


main(case)
