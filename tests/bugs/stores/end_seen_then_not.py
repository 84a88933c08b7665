#!/usr/bin/python3
"""One reader sees a run's end, and the next does not.

Trigger: the disks of stores 1 and 2 fill between their votes for the end and their commits. A reader is served by
store 0 alone, which then stops. With CONTROL=1 the disks do not fill.
"""
import json
import os
import resource
import signal
import struct
import time

from lib.stores import CONTROL, SetUpFailed, Stores, descendants, main, roles, wait_until, words_of


def next_slot(folder):
    state = open(f"{folder}/runs/tide.state", "rb").read()
    return (max(struct.unpack_from("<Q", state, offset + 24)[0] for offset in (0, 4096)) + 1) % 2


def change_root():
    for pid in roles("aggregator"):
        os.kill(pid, signal.SIGKILL)
    time.sleep(3)


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100, 16, 5])
    wait_until(
        lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 16 and stores.level(), 30, "saved steps"
    )
    # Until the vote will go to the first slot, and the commit to the second. A new root moves that on.
    for _ in range(6):
        if next_slot("cluster1") == next_slot("cluster2") == 0:
            break
        if next_slot("cluster1") != next_slot("cluster2"):  # Store 2 then makes one write for two roots.
            stores.stop(2)
            change_root()
            change_root()
            stores.start(2)
            wait_until(stores.level, 30, "three serving stores")
        else:
            change_root()
    else:
        raise SetUpFailed("the slots do not line up")
    for index in [] if CONTROL else [1, 2]:
        resource.prlimit(stores.processes[index].pid, resource.RLIMIT_FSIZE, (4096, 4096))
    for pid in reversed(descendants()):
        if words_of(pid)[:1] == [program]:
            os.kill(pid, signal.SIGKILL)

    def state():
        return json.loads(stores("info", "tide", "--json").stdout or "{}").get("state")

    first = wait_until(lambda: (found := state()) == "interrupted" and found, 25, "the end")
    stores.stop(0)
    second = state()
    return (
        second in (first, None),
        f"expected the second reader to find the run {first} too, or to refuse; came {second}",
    )


main(case)
