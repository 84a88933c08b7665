#!/usr/bin/python3
"""A folder copied file by file during a change of root comes back with a record that was never chosen, and never
recovers.

Trigger: a backup copies NAME.log while its last record is a vote, and NAME.state a little later, after another root
has saved other records. With CONTROL=1 it copies the state first.
"""
import os
import shutil
import signal
import time

from lib.stores import CONTROL, SetUpFailed, Stores, fill_disk, main, records_of, roles, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 200, 16, 5]
    )

    def saved():
        return len(laggard.saved_steps("tide", "--cluster", stores.file))

    wait_until(lambda: saved() >= 16 and stores.level(), 30, "saved steps")
    before = len(records_of("cluster0/runs/tide.log"))
    for index in 1, 2:  # For a moment, only store 0 can write the next record.
        fill_disk(stores.processes[index].pid)
    open("a/go", "w").close()
    wait_until(lambda: len(records_of("cluster0/runs/tide.log")) > before, 10, "a vote")
    time.sleep(0.2)
    shutil.copytree("cluster0", "backup")  # One of its two files is copied again below.
    stores.processes[0].send_signal(signal.SIGSTOP)
    for pid in roles("aggregator"):
        os.kill(pid, signal.SIGKILL)
    time.sleep(3)  # The next root has asked for promises.
    for index in 1, 2:
        fill_disk(stores.processes[index].pid, False)
    wait_until(lambda: saved() >= 100, 30, "a new root")
    stores.processes[0].send_signal(signal.SIGCONT)
    job.wait(40)
    wait_until(stores.level, 20, "three copies")
    if open("a/tide.lag", "rb").read().startswith(open("backup/runs/tide.log", "rb").read()):
        raise SetUpFailed("the vote was chosen after all")
    shutil.copy(f"cluster0/runs/tide.{'log' if CONTROL else 'state'}", "backup/runs")

    stores.stop(0)
    stores.start(0, data="backup")
    wait_until(stores.level, 25)
    print(stores("runs").stdout)
    return stores.level(), f"expected the restored store to serve within 25 s; came {stores.states()}"


main(case)
