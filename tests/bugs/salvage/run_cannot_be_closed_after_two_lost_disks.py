#!/usr/bin/python3
"""After two lost disks, a run can never be closed if the third store had heard of records that it could not write.

Trigger: store 2 lags because its disk is full. The job is killed, stores 0 and 1 lose their disks and start on
empty folders, and store 2's disk is freed. With CONTROL=1 store 2 is restarted before they come back.
"""
import time

from lib.stores import CONTROL, Stores, fill_disk, kill_job_that_store_2_missed, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    kill_job_that_store_2_missed(stores, lambda: fill_disk(stores.processes[2].pid))
    stores.stop(0, 1)
    fill_disk(stores.processes[2].pid, False)
    if CONTROL:
        stores.stop(2)
        stores.start(2)
    for index in range(2):
        stores.start(index, data=f"empty{index}")
    wait_until(lambda: stores.states() == ["serving"] * 3, 20)
    time.sleep(5)  # For store 2 to ask both peers for what it lacks.
    said = []
    for _ in range(4):
        done = stores("close", "tide", "--out", "tide.lag")
        said.append(done.stderr.strip())
        if done.returncode == 0:
            break
        time.sleep(2)
    print(stores("runs").stdout, *said, sep="\n")
    return done.returncode == 0, f"expected the run to be closed, with a warning; `close` last said: {said[-1]}"


main(case)
