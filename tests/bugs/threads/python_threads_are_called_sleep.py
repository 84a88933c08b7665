#!/usr/bin/python3
"""Python functions that run on a pool's lasting thread get no time; it is saved as `solve (off the processor)`.

Trigger: plain use: `ThreadPoolExecutor.submit(job).result()`. Rank 1's job also runs ice(). The report blames
sleep. The same program in C is named rightly. It needs Debian's python3-mpi4py.
CONTROL=1 calls the job on the main thread.
"""
from pathlib import Path

from lib.programs import CONTROL, mpirun, run, seconds, show, verdict

Path("model.py").write_text(
    """
import sys, time
from concurrent.futures import ThreadPoolExecutor
from mpi4py import MPI
def advect():
    end = time.monotonic() + 0.02
    while time.monotonic() < end: sum(range(300))
def ice():
    end = time.monotonic() + 0.02
    while time.monotonic() < end: sum(range(300))
def job():
    advect()
    if MPI.COMM_WORLD.rank == 1: ice()
def solve(pool):
    job() if sys.argv[1] == "1" else pool.submit(job).result()
with ThreadPoolExecutor(1) as pool:
    for step in range(200):
        solve(pool)
        MPI.COMM_WORLD.Barrier()
"""
)
print(run([*mpirun(2), "/usr/bin/python3", "model.py", str(int(CONTROL))]).stderr)
sums = seconds(1)
show(sums)
ice = sum(value for (name, _), value in sums.items() if name.startswith("ice"))
verdict(ice > 1, "about 4 s in ice", f"{ice:.1f} s, and {sums['solve (off the processor)', 'work']:.1f} s of sleep")
