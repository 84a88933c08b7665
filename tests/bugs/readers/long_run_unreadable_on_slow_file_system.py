#!/usr/bin/python3
"""A long run cannot be read or fetched from healthy stores whose file system takes 1 ms for an open.

Trigger: a run of some 4,000 blocks (256,000 steps) on stores whose folders lie on a network file system. strace
stands in for that, and delays each open of the run's log by 1 ms. Nothing has failed. With the brief's 675 blocks,
3 ms does the same to `info` (BLOCKS=675 DELAY_US=3000).
CONTROL=1: the same delay, and a run of 100 blocks.
"""
import os
import shutil
import subprocess
import time

import numpy as np

from lib import long_runs

L = long_runs.laggard()
if not shutil.which("strace"):
    long_runs.give_up("this needs strace")
long_runs.enter_private_network()
BLOCKS = 100 if long_runs.CONTROL else int(os.environ.get("BLOCKS", 4100))
DELAY_US = int(os.environ.get("DELAY_US", 1000))
with long_runs.folder() as work, long_runs.Children() as children:
    os.chdir(work)
    np.save("in.npy", np.random.default_rng(1).integers(900_000, 1_100_000, (64 * BLOCKS, 2, 2)))
    long_runs.must(L, "new-cluster", "c.json", "--stores", "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003")

    def start(i):
        return children.start(L, "store", "--cluster", "c.json", "--index", i, "--data", f"{work}/s{i}")

    stores = [start(i) for i in range(3)]
    long_runs.must(L, "replay", "in.npy", "--cluster", "c.json", "--run", "long")
    long_runs.must(L, "info", "long", "--cluster", "c.json")
    for i, store in enumerate(stores):
        children.start(
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-p",
            store.pid,
            "-P",
            f"{work}/s{i}/runs/long.log",
            "-e",
            "trace=openat",
            "-e",
            f"inject=openat:delay_enter={DELAY_US}",
        )
    time.sleep(1)
    failed = []
    for words in (["close", "long", "--out", "long.lag"], ["info", "long"]):
        began = time.monotonic()
        try:
            done = long_runs.run(L, *words, "--cluster", "c.json", timeout=60)
        except subprocess.TimeoutExpired:
            long_runs.give_up(f"{words[0]} is slow, but has not failed")
        print(f"{words[0]}: status {done.returncode} after {time.monotonic() - began:.1f} s {done.stderr.strip()}")
        failed += [words[0]] * (done.returncode != 0)
    serving = long_runs.run(L, "runs", "--cluster", "c.json").stdout.count("serving")
    if os.environ.get("RECOVER"):
        stores[2].kill()
        stores[2].wait()
        shutil.rmtree("s2")
        start(2)
        time.sleep(1)
        if not long_runs.until(
            lambda: long_runs.run(L, "runs", "--cluster", "c.json").stdout.count("serving") == 3,
            int(os.environ["RECOVER"])
        ):
            failed.append("the recovery of an empty store")
        print(long_runs.run(L, "runs", "--cluster", "c.json").stdout)
    long_runs.verdict(
        bool(failed),
        (
            f"with {serving} stores serving, expected a run of {BLOCKS} blocks to be read and fetched; "
            f"what failed: {', '.join(failed) or 'nothing'}"
        ),
    )
