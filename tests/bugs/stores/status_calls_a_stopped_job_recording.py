#!/usr/bin/python3
"""The first `status` or `runs` after a job's root has gone silent says that it is recording, however long ago that
was.

Trigger: the aggregators stop without closing their connections, as when their host hangs or the job is suspended.
15 s later the operator asks once, with the stores' cluster file. With CONTROL=1 they are killed instead.
"""
import json
import os
import signal
import time

from lib.stores import CONTROL, Stores, descendants, main, note_rings, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = stores.play(20, "--work-dir", "work")
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) > 16, 20, "saved steps")
    note_rings()
    for pid in [job.pid] + descendants(job.pid):
        os.kill(pid, signal.SIGKILL if CONTROL else signal.SIGSTOP)
    time.sleep(15)
    answers = []
    for _ in range(2):
        done = stores("status", "--run", "tide", "--json")
        answers.append((done.returncode, json.loads(done.stdout)["state"]))
        time.sleep(2)
    return (
        answers[0][0] == 1,
        f"expected status 1 for a run without a root; came {answers[0]}, and 2 s later {answers[1]}",
    )


main(case)
