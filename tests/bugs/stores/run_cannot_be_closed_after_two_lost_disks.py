#!/usr/bin/python3
"""After two lost disks, a run can never be closed if the third store had heard of records that it could not write.

Trigger: store 2 lags because its disk is full. The job is killed, stores 0 and 1 lose their disks and start on
empty folders, and store 2's disk is freed. With CONTROL=1 store 2 is restarted before they come back.
"""
import time

from lib_operator import CONTROL, Stores, descendants, fill_disk, kill_descendants, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    before = descendants()
    laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100000, -1, 5])

    def saved():
        return len(laggard.saved_steps("tide", "--cluster", stores.file))

    early = wait_until(saved, 30, "saved steps")
    fill_disk(stores.processes[2].pid)
    wait_until(lambda: saved() > early + 400, 30, "more saved steps")
    kill_descendants(spare=before)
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
