#!/usr/bin/python3
"""On stores restored from backups, `close --rows` ends the run for good with a false `ring_full` gap, and no
warning.

Trigger: documented steps. The stores are backed up during a job, go down before its end, and are restored ("Restore
all three"). Then the user runs the command that `run` printed. With CONTROL=1 the backups are the latest.
"""
import shlex

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = stores.start_job([program, 4, 700, 640, 5])
    wait_until(stores.saved, 30, "saved steps")
    stores.back_up(0, 1, 2)
    wait_until(lambda: stores.saved() >= 632, 30, "more saved steps")
    stores.stop()
    open("a/go", "w").close()
    job.wait(80)
    for index in range(3):
        stores.start(index, data=None if CONTROL else f"backup{index}")
    wait_until(stores.level, 20, "three serving stores")
    command = [line for line in open("a/run.txt") if "laggard close" in line][-1]
    done = laggard(*shlex.split(command)[1:], cwd="a")
    print(done.stdout, done.stderr)
    gaps = [window for window in laggard.windows("a/tide.2.lag") if window["state"] != "saved"]
    reasons = {gap["reason"]: gap["steps"] for gap in gaps}
    right = "ring_full" not in reasons and (not gaps or "warning" in done.stderr)
    return right, f"expected no gap, or a true cause and a warning; gaps are {reasons}, warnings {done.stderr!r}"


main(case)
