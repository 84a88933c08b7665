#!/usr/bin/python3
"""The stores are restored and the aggregator restarts. The job saves no further step if a host was given back since the
backup.

Promises: a job that is still running goes on after an `out_of_reach` gap (docs/stores.md).
Trigger: a backup is made. Rank 1 dies, and its host is given back. All three stores are restored, and the aggregator
    restarts, while rank 0 runs on. With CONTROL=1 the host stays. The deadline only shortens the wait.
Cause: only the lost records and the aggregators' memory knew that the rank had ended.
"""
from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a", flags=("--block-steps", 8, "--deadline-seconds", 10))
    job.start(100000, pause_us=50000)
    wait_until(stores.saved, 60, "saved steps")
    stores.back_up(0, 1, 2)
    job.ranks[1].kill()

    def windows():
        return laggard.windows("tide", "--cluster", stores.file) or []

    def reasons_after(reason):
        reasons = [window.get("reason") for window in windows()]
        return reasons[reasons.index(reason) + 1:] if reason in reasons else []

    wait_until(lambda: len(reasons_after("process_died")) > 40, 60, "steps after rank 1's end")
    if not CONTROL:
        job.agents[1].terminate()
        job.agents[1].wait(30)
    job.aggregator.kill()
    stores.stop()
    stores.restore(0, 1, 2)
    job.start_aggregator()
    later = wait_until(lambda: reasons_after("out_of_reach") or reasons_after("ring_full") or
                       [gap["reason"] for gap in windows() if gap.get("reason") == "missing"], 90, "later steps")
    return "missing" not in later, f"expected saved steps after one gap; came {later[0] or 'those'}"


main(case)
