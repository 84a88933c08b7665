#!/usr/bin/python3
"""The names of MPI's waits use up the `name_bytes` that a program asked for, so its later regions are refused.

Promise: M5, a program keeps its own regions, and laggard.h: `name_bytes` is the room for their names.
Trigger: 80 regions with 480 bytes of names, in 512, are named as they are first used, and each holds an MPI call.
The control runs with --no-mpi.
Cause: the ring had further entries for the MPI library's meters, but no bytes for their names.
"""
from lib.programs import CONTROL, RECORDER, build, mpirun, run, seconds, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  laggard_init_with(&(laggard_options){.max_regions = 80, .name_bytes = 512});
  for (int step = 0; step < 10; ++step) {
    for (int part = 0; part < 80; ++part) {
      char name[8];
      sprintf(name, "part%02d", part);
      const int region = laggard_region(name, LAGGARD_WORK);
      laggard_begin(region); usleep(laggard_rank() ? 3000 : 100); MPI_Barrier(MPI_COMM_WORLD); laggard_end(region);
    }
    laggard_step();
  }
  MPI_Finalize();
}""", *RECORDER)
print(run([*mpirun(2), "./app"], *(["--no-mpi"] if CONTROL else [])).stderr)
kept = sum(name.startswith("part") and value > 0 for (name, _), value in seconds(0).items())
verdict(kept == 80, "80 regions of rank 0", kept)
