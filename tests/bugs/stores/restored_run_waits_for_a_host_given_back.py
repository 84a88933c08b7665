#!/usr/bin/python3
"""After the stores are restored, a running job saves no further step if a host was given back since the backup.

That host's rank had finished long before, so every later row is at hand. The run waits for it, and then makes all later
steps a `missing` gap.

Promises: a job that is still running goes on after an `out_of_reach` gap (docs/stores.md); a host whose ranks have
    ended may leave (docs/cluster.md).
Trigger: a backup is made. Rank 1 finishes, and its host is given back. All three stores are restored while rank 0 runs
    on. With CONTROL=1 the host stays. The deadline only shortens the wait, which is otherwise 900 s after the end.
Cause: only the log's roll remembered who had ended, and the root went on from the restored one.
"""

import os
import signal
import subprocess
import time

from lib.by_hand import Job
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS, EARLY_END = 1500, 200


def signal_all(ranks, number):
    for rank in ranks:
        rank.send_signal(number)


def saves_after_a_few_steps(stores, ranks):
    """It leaves the ranks paused, so that rank 1 cannot end before the backup, however slow that is."""
    signal_all(ranks, signal.SIGCONT)
    time.sleep(0.2)
    signal_all(ranks, signal.SIGSTOP)
    return wait_until(stores.saved, 4)


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a", flags=("--block-steps", 8, "--deadline-seconds", 10))
    job.start_aggregator()
    job.start_agents()
    job.ranks = [
        subprocess.Popen([job.program, *map(str, (rank, 2, steps, 5, 10000))],
                         env={**os.environ, "LAGGARD_RINGS": f"{job.folder}/h{rank}", "LAGGARD_WINDOWS": "steps"})
        for rank, steps in enumerate((STEPS, EARLY_END))]
    wait_until(lambda: saves_after_a_few_steps(stores, job.ranks), 30, "saved steps")
    stores.back_up(0, 1, 2)
    if stores.saved() >= EARLY_END:
        raise SetUpFailed("the backup came too late")
    signal_all(job.ranks, signal.SIGCONT)
    wait_until(lambda: stores.saved() > EARLY_END + 100, 30, "steps after rank 1's end")
    if not CONTROL:
        job.agents[1].terminate()
        job.agents[1].wait(20)
    stores.stop()
    stores.restore(0, 1, 2)
    if job.ranks[0].poll() is not None:
        raise SetUpFailed("the job ended before the restore")
    job.await_ranks()
    wait_until(lambda: job.aggregator.poll() is not None, 30)
    print(stores("info", "tide").stdout)
    windows = laggard.windows("tide", "--cluster", stores.file)
    gaps = [(gap["first_step"], gap["steps"], gap["reason"]) for gap in windows if gap["state"] == "gap"]
    has_last = STEPS - 1 in laggard.saved_steps("tide", "--cluster", stores.file)
    return has_last and all(gap[2] == "out_of_reach" for gap in gaps), (
        f"expected every step after one gap; came {stores.saved()} of {STEPS} steps, and the gaps {gaps}")


main(case)
