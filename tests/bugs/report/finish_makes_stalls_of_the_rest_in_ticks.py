#!/usr/bin/python3
"""In ticks, `stragglers` lists steady ranks as stalled for seconds, from the moment at which another rank finishes.

Promise: a stall is a sharp rise that falls back; finished processes are left out (docs/stragglers.md, reading.md).
Trigger: plain use: an unmodified ensemble of three members, of which rank 0 is done first. No rank ever changes its
pace. CONTROL=1 gives all the same number of steps.
Cause: Busy in holdups.cc divides by all ranks and counts finished ones as idle peers, so "few are busy" from then on.
"""
import json

from lib.programs import CONTROL, build, mpirun, run, verdict
from lib.sleepers import answer

build(r"""
#include <mpi.h>
__attribute__((noinline)) void advect(void) { burn(0.025); }
__attribute__((noinline)) void diffuse(void) { burn(0.005); }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < (rank == 0 ? FIRST : 250); ++step) advect(), diffuse();
  MPI_Finalize();
}
""", f"-DFIRST={250 if CONTROL else 160}")
run([*mpirun(3), "./app"])
episodes = map(json.loads, answer("stragglers", "t.lag").splitlines())
long = [episode for episode in episodes if episode["excess_ns"] > 1e9]
print(*long, sep="\n")
verdict(not long, "no stall of over a second", f"{len(long)} episodes")
