#!/usr/bin/python3
"""On long-lived stores, kept rows that come after the run's end are lost. `close` says that it used them.

Trigger: the stores are out as the job ends. They return, the run is closed without its rows, and then the printed
command is run. With CONTROL=1 only the printed command is.
"""
import shlex

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100, 64, 5])
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 56, 30, "saved steps")
    stores.stop(0, 1)
    open("a/go", "w").close()
    job.wait(75)
    command = shlex.split(open("a/run.txt").read().split("  laggard ")[-1].splitlines()[0])
    stores.start(0), stores.start(1)
    wait_until(stores.level, 20, "the stores")
    if not CONTROL:
        stores("close", "tide", must=True)
    done = laggard(*command, "--out", "late.lag")
    print(done.stdout, done.stderr)
    saved = len(laggard.saved_steps("late.lag"))
    return saved == 100, f"expected 100 saved steps; came {saved}, with status {done.returncode}"


main(case)
