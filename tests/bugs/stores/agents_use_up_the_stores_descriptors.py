#!/usr/bin/python3
"""Agents that have sealed rows keep their connections, and so can stop all three stores for good.

The stores then open no file and take no connection: no run is saved or read, and `runs` calls them unreachable. The
agents leave only once their run's end is saved. Here 70 hosts meet a hard limit of 64 files, as 1,024 would meet one of
1,024.

Promises: a failure shorter than the rings costs no data, and agents exit once the end is saved (docs/cluster.md); every
    saved window stays readable.
Trigger: a job ends while its only aggregator is down, which is then restarted. With CONTROL=1 the limit is 256.
Cause: agents closed no link after sealing, and stores neither dropped idle links nor kept descriptors for files.
"""

import os
import resource
import subprocess

from lib.by_hand import Job
from lib.stores import CONTROL, Stores, main, wait_until

HOSTS, STEPS, FILES = 70, 100, 256 if CONTROL else 64


def case(laggard):
    stores = Stores(laggard, start=False)
    for index in range(3):
        stores.start(index, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)))
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a")
    job.start_aggregator()
    hosts, job.ranks = [f"{job.folder}/h{rank}" for rank in range(HOSTS)], []
    for rank, host in enumerate(hosts):
        os.mkdir(host, 0o700)
        laggard.start("agent", "--cluster", job.file, "--rings", host, "--host", f"h{rank}", log=f"{host}.txt")
        job.ranks.append(subprocess.Popen([job.program, *map(str, (rank, HOSTS, STEPS, 5, 100000))],
                                          env={**os.environ, "LAGGARD_RINGS": host, "LAGGARD_WINDOWS": "steps"}))
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    job.await_ranks()
    wait_until(lambda: all("sealed" in open(f"{host}.txt").read() for host in hosts), 30, "sealed rows")
    job.start_aggregator()
    wait_until(lambda: job.aggregator.poll() is not None, 20)
    print(stores("runs").stdout, open("cluster0.txt").read()[-1000:])
    saved = stores.saved()
    return saved == STEPS, f"expected {STEPS} steps to be read 20 s after the aggregator's restart; came {saved}"


main(case)
