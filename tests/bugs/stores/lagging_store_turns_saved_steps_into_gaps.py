#!/usr/bin/python3
"""With two long-lived stores out, `run --out` copies the third however far behind it is, and calls the rest
`ring_full`.

Trigger: store 2's disk is full from early on, which costs nothing. Near the job's end stores 0 and 1 go down. With
CONTROL=1 store 2 keeps up.
"""
import os

from lib.stores import CONTROL, Stores, fill_disk, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = stores.start_job([program, 4, 700, 640, 5])

    def saved():
        return laggard.saved_steps("tide", "--cluster", stores.file)

    wait_until(saved, 30, "saved steps")
    if not CONTROL:
        fill_disk(stores.processes[2].pid)
    wait_until(lambda: len(saved()) >= 632 and (not CONTROL or stores.level()), 30, "more saved steps")
    seen = saved()
    stores.stop(0, 1)
    open("a/go", "w").close()
    job.wait(70)
    said = open("a/run.txt").read()
    gaps = [window for window in laggard.windows("a/tide.lag") if window["state"] != "saved"]
    print(said, gaps)
    lost = seen - laggard.saved_steps("a/tide.lag")
    reasons = sorted({gap["reason"] for gap in gaps})
    right = os.path.exists("a/tide.lag") and (not lost or "ring_full" not in reasons)
    return (
        right,
        f"expected the {len(seen)} saved steps, or a true cause for their gap; {len(lost)} are gaps of {reasons}",
    )


main(case)
