#!/usr/bin/python3
"""If a run turned to ticks on stores that are now out of reach, their time is cut out of the trace without a gap.

Trigger: rank 0 stops ending steps, so the run turns to the clock. Store 2's disk is full from before that, which
costs nothing. Near the job's end stores 0 and 1 go down. With CONTROL=1 store 2 keeps up.
"""

from lib.stores import CONTROL, UNEVEN_PROGRAM, SetUpFailed, Stores, fill_disk, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program(source=UNEVEN_PROGRAM)
    job = stores.start_job([program, 400], windows=None, block_steps=16)
    wait_until(stores.saved_seconds, 30, "saved steps")
    if not CONTROL:
        fill_disk(stores.processes[2].pid)
    wait_until(lambda: stores.saved_seconds() > 13 and (not CONTROL or stores.level()), 40, "saved ticks")
    seen = stores.saved_seconds()
    stores.stop(0, 1)
    open("a/go", "w").close()
    job.wait(80)
    print(open("a/run.txt").read())
    windows = laggard.windows("a/tide.lag")
    if not windows:
        raise SetUpFailed("there is no trace")
    length = sum(window["wall_ns"] for window in windows) / 1e9
    gaps = sum(window["steps"] for window in windows if window["state"] != "saved")
    return (
        gaps > 0 or length >= seen,
        (
            f"expected over the {seen:.1f} s that a reader saw saved, or a gap; the trace "
            f"has {length:.1f} s, and {gaps} steps in gaps"
        ),
    )


main(case)
