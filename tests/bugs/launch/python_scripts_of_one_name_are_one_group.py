#!/usr/bin/python3
"""Two Python scripts of one name in different folders are one group.

Trigger: plain use: `mpirun python3 ocean/run.py : python3 ice/run.py`. CONTROL=1 makes them copies, which are
one group.
"""
import json
from pathlib import Path

from lib.programs import CONTROL, LAGGARD, call, mpirun, run, verdict

for folder, seconds in ("ocean", 0.04), ("ice", 0.04 if CONTROL else 0.02):
    Path(folder).mkdir()
    Path(folder, "run.py").write_text(f"""
import time
from mpi4py import MPI
def solve(): time.sleep({seconds})
for step in range(40):
    solve()
    MPI.COMM_WORLD.Barrier()
""")
python = ["/usr/bin/python3", "-m", "mpi4py"]
print(run([*mpirun(2), *python, "ocean/run.py", ":", "-n", "2", *python, "ice/run.py"]).stderr)
groups = [group["name"] for group in json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["groups"]]
verdict(len(groups) == (1 if CONTROL else 2), "a group for each different script", groups)
