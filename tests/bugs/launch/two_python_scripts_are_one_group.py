#!/usr/bin/python3
"""Two Python scripts of one launch are one group, so the heavier is called overloaded.

Trigger: plain use: `mpirun python3 ocean.py : python3 ice.py`. CONTROL=1 runs one script with two arguments, which is
one group.
"""
import json
from pathlib import Path

from lib.programs import CONTROL, LAGGARD, call, mpirun, run, verdict

for name in "ocean.py", "ice.py":
    Path(name).write_text("""
import sys, time
from mpi4py import MPI
def solve(): time.sleep(float(sys.argv[1]))
for step in range(40):
    solve()
    MPI.COMM_WORLD.Barrier()
""")
python = ["/usr/bin/python3", "-m", "mpi4py"]
print(run([*mpirun(2), *python, "ocean.py", "0.04", ":", "-n", "2", *python, "ocean.py" if CONTROL else "ice.py",
           "0.02"]).stderr)
groups = [group["name"] for group in json.loads(call([LAGGARD, "report", "--json", "t.lag"]).stdout)["groups"]]
verdict(len(groups) < 2 if CONTROL else len(groups) == 2, "a group for each script", groups)
