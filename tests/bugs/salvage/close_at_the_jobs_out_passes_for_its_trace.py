#!/usr/bin/python3
"""If a suspended job is closed with its own --out, `run` later says that it "wrote" that short file, and writes
none.

Trigger: the manual's `laggard close tide --cluster ... --out tide.lag` on a job that only seemed dead, and whose
own --out is tide.lag. With CONTROL=1 `close` is given another file name.
"""
import contextlib
import glob
import os
import signal

from lib.stores import CONTROL, Stores, descendants, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    before = descendants()
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 300, 64, 5]
    )
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 56, 30, "saved steps")

    def signal_job(number):
        for pid in set(descendants()) - set(before):
            with contextlib.suppress(OSError):
                os.kill(pid, number)

    signal_job(signal.SIGSTOP)
    stores("close", "tide", "--out", "early.lag" if CONTROL else "a/tide.lag", must=True)
    signal_job(signal.SIGCONT)
    open("a/go", "w").close()
    job.wait(80)
    print(open("a/run.txt").read())
    steps = {trace: len(laggard.saved_steps(trace)) for trace in glob.glob("a/*.lag")}
    return 300 in steps.values(), f"expected a file with all 300 steps; there are {steps}"


main(case)
