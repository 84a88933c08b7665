"""A Python program whose rank 1 is slow in one function. It reaches MPI as mpi4py does, by a library loaded late."""

import ctypes
import os
import time

ctypes.CDLL("libmpich.so.12")
mpi = ctypes.CDLL(None)
WORLD = 0x44000000


def busy_for(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pass


# As NumPy makes some of its functions. Their time is the caller's.
package: dict = {"time": time}
exec(compile("def sleep(seconds): time.sleep(seconds)", "<generated>", "exec"), package)


def read_input():
    package["sleep"](0.06 if os.environ["PMI_RANK"] == "1" else 0.01)


mpi.MPI_Init(None, None)
for _ in range(40):
    read_input()
    busy_for(0.02)
    mpi.MPI_Barrier(WORLD)
mpi.MPI_Finalize()
