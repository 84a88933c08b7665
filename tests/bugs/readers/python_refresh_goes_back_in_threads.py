#!/usr/bin/python3
"""With threads, Python's refresh() can put an older snapshot back, so a live run's windows appear and then vanish.

Trigger: eight threads call refresh() on one live trace and read `steps`, beside a thread that computes, as in a
dashboard's handlers. It is a race, which came 11 times in 15 s; the script tries for 40 s. Needs NumPy. CONTROL=1
holds a lock around each refresh().
"""
import contextlib
import os
import sys
import threading

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    sys.path.insert(0, os.path.join(os.path.dirname(laggard.path), "python"))
    import laggard as package

    program = laggard.build_program()
    stores = Stores(laggard)
    laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 2, 4000, -1, 5])
    wait_until(lambda: laggard.saved_steps("tide", "--cluster", stores.file), 30, "saved steps")
    trace = package.open("tide", cluster=stores.file)
    lock = threading.Lock() if CONTROL else contextlib.nullcontext()
    falls, stop = [], threading.Event()

    def read():
        most = 0
        while not stop.is_set():
            with lock:
                trace.refresh()
            steps = trace.steps
            if steps < most:
                falls.append((most, steps))
            most = max(most, steps)

    def compute():
        while not stop.is_set():
            sum(range(1000))

    threads = [threading.Thread(target=work) for work in [read] * 8 + [compute]]
    for thread in threads:
        thread.start()
    wait_until(lambda: falls, 40)
    stop.set()
    for thread in threads:
        thread.join()
    return not falls, f"expected a thread never to see fewer steps than before; came (before, after) {falls[:3]}"


main(case)
