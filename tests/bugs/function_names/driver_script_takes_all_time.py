#!/usr/bin/python3
"""An installed Python program has all its time in the user's driver script, which only starts it.

Trigger: plain use: driver.py calls the main loop of a package in site-packages. It needs Debian's python3-mpi4py.
CONTROL=1 keeps the package in a folder of the user's.
"""
from pathlib import Path

from lib.programs import CONTROL, mpirun, run, seconds, show, verdict

folder = Path("own" if CONTROL else "site-packages").absolute()
(folder / "ocean").mkdir(parents=True)
(folder / "ocean/flow.py").write_text(
    """
import time
def advect():
    end = time.monotonic() + 0.02
    while time.monotonic() < end: sum(range(300))
"""
)
(folder / "ocean/__init__.py").write_text(
    """
from mpi4py import MPI
from ocean.flow import advect
def simulate(steps):
    for step in range(steps):
        advect()
        MPI.COMM_WORLD.Barrier()
"""
)
Path("driver.py").write_text("import ocean\ndef main(): ocean.simulate(150)\nocean.simulate(150)\nmain()\n")
print(run([*mpirun(2), "/usr/bin/python3", "driver.py"], PYTHONPATH=str(folder)).stderr)
show(sums := seconds(1))
advect, driver = sums["advect", "work"], sums["driver.py", "work"] + sums["main", "work"]
verdict(advect > 1 and advect > 3 * driver, "about 6 s in advect", f"{advect:.1f} s, and {driver:.1f} s in the driver")
