#!/usr/bin/python3
"""An installed Python program has all its time in the script that starts it.

Trigger: plain use: `mpirun bin/model`, whose code lies in site-packages. It needs Debian's python3-mpi4py.
CONTROL=1 keeps the code in a folder of the user's.
"""
from pathlib import Path

from lib.programs import CONTROL, mpirun, run, seconds, show, verdict

folder = Path("own" if CONTROL else "site-packages").absolute()
folder.mkdir()
(folder / "ocean.py").write_text(
    """
import time
from mpi4py import MPI
def advect():
    end = time.monotonic() + 0.02
    while time.monotonic() < end: sum(range(300))
def main():
    for step in range(200):
        advect()
        MPI.COMM_WORLD.Barrier()
"""
)
Path("bin").mkdir()
Path("bin/model").write_text("import sys\nfrom ocean import main\nsys.exit(main())\n")
print(run([*mpirun(2), "/usr/bin/python3", "bin/model"], PYTHONPATH=str(folder)).stderr)
sums = seconds(1)
show(sums)
verdict(sums["advect", "work"] > 1, "about 4 s in advect", f"{sums['advect', 'work']:.1f} s")
