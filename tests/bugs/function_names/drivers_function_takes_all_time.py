#!/usr/bin/python3
"""An installed Python program has all its time in the function of the user's driver that starts it.

Trigger: plain use: `run_case` in driver.py calls the main loop of a package in site-packages. It needs Debian's
python3-mpi4py. CONTROL=1 calls that function `main`.
"""
from pathlib import Path

from lib.programs import CONTROL, mpirun, run, seconds, show, verdict

folder = Path("site-packages").absolute()
(folder / "ocean").mkdir(parents=True)
(folder / "ocean/__init__.py").write_text(
    """
import time
from mpi4py import MPI
def advect():
    end = time.monotonic() + 0.02
    while time.monotonic() < end: sum(range(300))
def simulate(steps):
    for step in range(steps):
        advect()
        MPI.COMM_WORLD.Barrier()
"""
)
name = "main" if CONTROL else "run_case"
Path("driver.py").write_text(f"import ocean\ndef {name}(): ocean.simulate(300)\n{name}()\n")
print(run([*mpirun(2), "/usr/bin/python3", "driver.py"], PYTHONPATH=str(folder)).stderr)
show(sums := seconds(1))
advect, driver = sums["advect", "work"], sums[name, "work"]
verdict(advect > 1 and advect > 3 * driver, "about 6 s in advect", f"{advect:.1f} s, and {driver:.1f} s in {name}")
