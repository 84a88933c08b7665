#!/usr/bin/python3
"""A Python pool whose threads all get the same task is told to deal its work out evenly.

Trigger: plain use: the tasks take turns with the interpreter's lock, or mostly wait for input, or share one core.
It needs Debian's python3-mpi4py. CONTROL=1 gives the pool one thread.
"""
import os
from pathlib import Path

from lib.programs import CONTROL, mpirun, run, seconds, show, verdict

Path("model.py").write_text(
    """
import hashlib, sys, time
from concurrent.futures import ThreadPoolExecutor
from mpi4py import MPI
data = bytes(8 << 20)
def interpreted(_):
    for i in range(400000): i * i
def reading(_):
    time.sleep(0.04); sum(range(100000))
def native(_): hashlib.sha512(data).digest()
def solve(pool, threads): list(pool.map(globals()[sys.argv[1]], range(threads)))
threads, end = int(sys.argv[2]), time.monotonic() + 5
with ThreadPoolExecutor(threads) as pool:
    while time.monotonic() < end:
        solve(pool, threads)
        MPI.COMM_WORLD.Barrier()
"""
)
idle = {}
for task in ["interpreted", "reading", "native"]:
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))] if task == "native" else []
    run([*mpirun(1), *one_core, "/usr/bin/python3", "model.py", task, "1" if CONTROL else "4"], out=f"{task}.lag")
    show(sums := seconds(0, f"{task}.lag"))
    idle[task] = round(sum(value for (name, _), value in sums.items() if "idle threads" in name) / sums.total(), 2)
verdict(max(idle.values()) < 0.35, "next to no share of the time as idle threads", idle)
