#!/usr/bin/python3
"""In a run of ticks whose three stores are out at the end, all that they saved is a gap that says `ring_full`.

Trigger: a run in ticks, as any unmodified program is. Near its end all three long-lived stores go down. With
CONTROL=1 one of them stays up.
"""

from lib.stores import CONTROL, UNEVEN_PROGRAM, SetUpFailed, Stores, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program(source=UNEVEN_PROGRAM)
    job = stores.start_job([program, 0], windows="clock", block_steps=16)
    early = wait_until(stores.saved_seconds, 30, "saved ticks")
    wait_until(lambda: stores.saved_seconds() > early + 3, 30, "more saved ticks")
    stores.stop(*([0, 1] if CONTROL else [0, 1, 2]))
    open("a/go", "w").close()
    job.wait(80)
    print(open("a/run.txt").read())
    windows = laggard.windows("a/tide.lag")
    if not windows:
        raise SetUpFailed("there is no trace")
    gaps = [(window["first_step"], window["steps"], window["reason"]) for window in windows if "reason" in window]
    return all(gap[2] == "out_of_reach" for gap in gaps), f"expected only `out_of_reach` gaps; there are {gaps}"


main(case)
