#!/usr/bin/python3
"""On a shared core, part of a program's last function is saved as `main`.

Trigger: the rank ends between two looks of the agent, with three busy neighbours on its core. It runs three times,
since the share depends on when it ends. CONTROL=1 starts no neighbours.
"""
import os
import subprocess
import sys

from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void dynamics(void) { burn(0.02); }
__attribute__((noipa)) void checkpoint(double seconds) { burn(seconds); }
int main(int c, char** v) {
  MPI_Init(&c, &v);
  for (int step = 0; step < 50; ++step) dynamics(), MPI_Barrier(MPI_COMM_WORLD);
  checkpoint(atof(v[1]));
  MPI_Finalize();
  _exit(0);
}"""
)
on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
busy = "import time\nend = time.time() + 120\nwhile time.time() < end: pass"
neighbours = [subprocess.Popen([*on_one_core, sys.executable, "-c", busy]) for _ in range(0 if CONTROL else 3)]
lacking = []
try:
    for length in 3.3, 3.6, 3.9:
        run([*mpirun(1), *on_one_core, "./app", str(length)], out=f"{length}.lag")
        show(sums := seconds(0, f"{length}.lag"))
        lacking.append(round(length - sums["checkpoint", "work"], 2))
finally:
    for neighbour in neighbours:
        neighbour.kill()
verdict(sorted(lacking)[1] < 0.2, "next to nothing lacking in checkpoint", f"{lacking} s")
