"""Records regions, steps and a count from Python. Rank 1 has three times the cells of the others.

    laggard run --out minimal.lag -- mpirun -n 4 python3 examples/minimal.py
"""

import time

import laggard
from mpi4py import MPI

world = MPI.COMM_WORLD
cells = 3000 if world.rank == 1 else 1000


@laggard.region("solve")
def solve() -> None:
    time.sleep(cells * 10e-6)


laggard.init()
laggard.count("cells").set(cells)
for step in range(50):
    solve()
    with laggard.region("barrier", wait=True):
        world.barrier()
    laggard.step()
