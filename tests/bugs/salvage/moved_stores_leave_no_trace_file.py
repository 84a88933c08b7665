#!/usr/bin/python3
"""If all three long-lived stores are moved during a job, `run` writes no `--out`, and the command that it prints
fails too.

Trigger: each store is replaced in turn with --replace-at, as when moving to new hosts. With CONTROL=1 only two are.
"""
import json
import os
import shlex
import time

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 400, 300, 5]
    )
    wait_until(lambda: laggard.saved_steps("tide", "--cluster", stores.file), 30, "saved steps")
    for index in range(2 if CONTROL else 3):
        old, stores.addresses[index] = stores.processes[index], laggard.address()
        stores.start(index, "--replace-at", stores.addresses[index], data=f"spare{index}")
        wait_until(lambda: old.poll() is not None, 20, "the old store to exit")
        json.dump({"secret_file": "cluster.json.secret", "stores": stores.addresses}, open(stores.file, "w"))
        wait_until(stores.level, 20, "the replacement to fill")
        time.sleep(4)
    open("a/go", "w").close()
    job.wait(60)
    said = open("a/run.txt").read()
    print(said)
    came = f"{len(laggard.saved_steps('a/tide.lag'))} saved steps" if os.path.exists("a/tide.lag") else "no file"
    if "  laggard close" in said:
        came += (
            ", and the printed command exits"
            f" {laggard(*shlex.split(said.split('  laggard ')[-1].splitlines()[0])).returncode}"
        )
    return came == "400 saved steps", f"expected tide.lag with 400 saved steps; came {came}"


main(case)
