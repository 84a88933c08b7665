#!/usr/bin/python3
"""With --mpi, a function that takes microseconds beside the program's own regions gets an error as long as the run.

Promise: M8, the stated error says how sure a function's time is.
Trigger: the program's region lies between two MPI calls. In the control it holds them.
Cause: a stretch's meter also counts the own regions in it, and no samples explain that time.
"""
# cores: shared
from lib.exact_sums import lines
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve);
    usleep(30000);
    if (INSIDE) MPI_Barrier(MPI_COMM_WORLD);
    laggard_end(solve);
    if (!INSIDE) MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  MPI_Finalize();
}""", f"-DINSIDE={int(CONTROL)}", *RECORDER)
run([*mpirun(2), "./app"], "--mpi")
errors = {region["name"]: region.get("sampling_error_ns", 0) / 1e9 for region in lines("info", "t.lag")[0]["regions"]}
verdict(max(errors.values()) < 1.5, "no error of half the run's 3 s", errors)
