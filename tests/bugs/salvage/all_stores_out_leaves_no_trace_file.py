#!/usr/bin/python3
"""When all three long-lived stores go out of reach during a job, `run --out` writes no trace at all.

Trigger: the stores stop after 16 of 100 steps, as when their hosts or the network to them go down for maintenance.
With CONTROL=1 one of them stays.
"""
import os

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 100, 16, 5]
    )
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 8, 30, "saved steps")
    stores.stop(*([0, 1] if CONTROL else [0, 1, 2]))
    open("a/go", "w").close()
    job.wait(70)
    wait_until(lambda: os.path.exists("a/tide.lag"), 20)  # A late trace is finished in the background.
    print(open("a/run.txt").read())
    saved = laggard.saved_steps("a/tide.lag")
    came = f"{len(saved)} saved steps" if os.path.exists("a/tide.lag") else "no file"
    return saved >= set(range(16, 100)), f"expected tide.lag with at least the 84 kept steps; came {came}"


main(case)
