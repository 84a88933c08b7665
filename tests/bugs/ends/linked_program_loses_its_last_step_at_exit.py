#!/usr/bin/python3
"""A program that links the MPI library and ends its own steps returns 0, but "died", and its last step is lost.

Promise: an exit with status 0 stops recording as laggard_finish does, and keeps the last step (R8, recording.md).
Trigger: an exit handler from before MPI_Init finalizes MPI and leaves by _exit(0). CONTROL=1 leaves the _exit out.
"""
from lib.programs import CONTROL, LAGGARD, WITH_MPI_LIBRARY, build, call, mpirun, of_kind, run, seconds, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
static void leave(void) {
  MPI_Finalize();
  if (!CONTROL) _exit(0);
}
int main(int argc, char** argv) {
  int rank;
  atexit(leave);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  int solve = laggard_region("solve", LAGGARD_WORK), output = laggard_region("output", LAGGARD_WORK);
  for (int step = 0; step < 50; ++step) {
    laggard_begin(solve), usleep(10000), laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  laggard_begin(output), sleep(2), laggard_end(output);
}
""", f"-DCONTROL={int(CONTROL)}", *WITH_MPI_LIBRARY)
print(run([*mpirun(2), "./app"]).stderr)
died, worked = "died" in call([LAGGARD, "report", "t.lag"]).stdout, of_kind(seconds(0), "work")
verdict(worked > 2.4 and not died, "2.5 s of work, and no death", f"{worked:.2f} s, died: {died}")
