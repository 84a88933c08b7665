#!/usr/bin/python3
"""In an unmodified program with steps, a stall in a function that seldom runs is not listed.

Promise: B3 and A4: a process that lags for 200 ms stays visible, and `stragglers` lists it.
Trigger: the time is in a function of its own. CONTROL=1 has it in the usual one.
"""
# cores: own
import json

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, verdict

build(r"""
#include <mpi.h>
__attribute__((noipa)) void solve(double seconds) { burn(seconds); }
__attribute__((noipa)) void rehash(double seconds) { burn(seconds); }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 250; ++step) {
    solve(0.02);
    if (rank == 1 && step == 180) STALL(0.2);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
""", "-DSTALL=" + ("solve" if CONTROL else "rehash"))
run([*mpirun(2), "./app"], "--mpi-step", "MPI_Barrier")
episodes = [json.loads(line) for line in call([LAGGARD, "stragglers", "t.lag", "--json"]).stdout.splitlines()]
excess_ms = sum(of["excess_ns"] / 1e6 for of in episodes
                if 1 in of["ranks"] and of["first_step"] <= 180 < of["first_step"] + of["steps"])
verdict(excess_ms > 100, "a stall of 200 ms on rank 1 at step 180", f"{excess_ms:.0f} ms")
