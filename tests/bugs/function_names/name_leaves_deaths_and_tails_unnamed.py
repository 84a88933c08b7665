#!/usr/bin/python3
"""After `laggard name`, deaths and tails still lie in regions such as `app+0x1350`, which the new trace does not have.

Promise: M4, `name` names stripped programs, and D3, `info` and `report` say where a rank died.
Trigger: the rank is killed. In the control it finishes.
Cause: only the tables of regions and the whereabouts were renamed.
"""
import re
import subprocess

from lib.programs import CONTROL, LAGGARD, build, call, give_up, mpirun, run, verdict

build(r"""
#include <mpi.h>
#include <signal.h>
__attribute__((noipa)) void advect(int dies) { burn(0.01); if (dies) raise(SIGKILL); asm(""); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 300; ++step) { advect(argc > 1 && step == 299); MPI_Barrier(MPI_COMM_WORLD); }
  MPI_Finalize();
}""")
subprocess.run(["strip", "app", "-o", "stripped"], check=True)
run([*mpirun(1), "./stripped", *([] if CONTROL else ["dies"])], "--mpi-step", "MPI_Barrier", must_succeed=False)
named = call([LAGGARD, "name", "t.lag", "--from", "app", "--out", "named.lag"])
if named.returncode:
    give_up(named.stderr)
text = call([LAGGARD, "info", "named.lag"]).stdout
print(text)
left = re.findall(r"^Deaths.*\+0x.*", text, re.MULTILINE)
verdict(not left, "no death in a function without a name", left)
