#!/usr/bin/python3
"""Any file call of `close` fails. The trace must be whole, or `close` must fail and a second try complete it.

Promises: no window is lost silently (the brief); `close` only reads folders, so it can be repeated (docs/stores.md).
Trigger: each call on the stores' folders, the kept rows and the trace fails in turn, once or three times. With
    CONTROL=1 none fails.
"""
import shutil

from lib.by_hand import Job
from lib.file_calls import EIO, ESTALE, fail_each_call
from lib.stores import Stores, main, wait_until

STEPS = 60


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS, pause_us=200000)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    job.await_ranks()
    job.give_hosts_back()
    wait_until(job.are_rows_on_stores, 30, "sealed rows")
    stores.stop()
    # Each segment has a single copy, on a store or among the kept rows.
    for index in range(3):
        shutil.copytree(f"cluster{index}/segments", "kept/segments", dirs_exist_ok=True)
        shutil.rmtree(f"cluster{index}/segments")

    def fail_each_call_of(*flags):
        def attempt(folder, faulty):
            words = "close", "tide", "--data=cluster0", "--data=cluster1", *flags, "--out"
            first = laggard(*words, out := folder / "first.lag", env=faulty)
            if first.returncode == 1 and first.stderr:
                laggard(*words, out := folder / "second.lag")
            return len(laggard.saved_steps(out)) != STEPS and first
        return fail_each_call(attempt, [(EIO, 1), (EIO, 3), (ESTALE, 3)], at_once=2)

    with_rows = fail_each_call_of("--rows=kept/segments")
    shutil.move("kept/segments", "cluster0")
    return min(with_rows, fail_each_call_of())


main(case)
