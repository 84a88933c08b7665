#!/usr/bin/python3
"""`close --data` counts a replaced store's old folder as one of the two that hold everything, and gives no warning.

Trigger: store 0 is replaced during a run, and later store 1 is lost. The job is killed, and `close` gets the
folders 0 and 1 under their first names, as in the manual's command. With CONTROL=1 it gets the replacement's folder
for 0.
"""
import time

from lib.stores import CONTROL, Stores, kill_descendants, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.play(40, "--work-dir", "work")

    def saved():
        return laggard.saved_steps("tide", "--cluster", stores.file)

    wait_until(saved, 20, "saved steps")
    old = stores.processes[0]
    stores.start(0, "--replace-at", laggard.address(), data="spare")
    wait_until(lambda: old.poll() is not None and stores.states() == ["serving"] * 3, 20, "the replacement")
    stores.stop(1)
    time.sleep(5)
    seen = saved()
    kill_descendants()
    done = laggard(
        "close", "tide", "--data", "spare" if CONTROL else "cluster0", "--data", "cluster1", "--out", "out.lag"
    )
    print(done.stdout, done.stderr)
    lost = seen - laggard.saved_steps("out.lag")
    told = done.returncode != 0 or bool(done.stderr.strip())
    return not lost or told, f"expected all {len(seen)} saved steps, or a warning; {len(lost)} are absent, told: {told}"


main(case)
