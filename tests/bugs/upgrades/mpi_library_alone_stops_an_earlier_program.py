#!/usr/bin/python3
"""A program with the previous release's shared recorder does not start if only today's MPI library is preloaded.

Promise: a program that follows the previous manual keeps working. docs/cluster.md preloads that library alone.
Trigger: the program finds the earlier recorder. In the control it finds today's.
Cause: the MPI library needed calls that the earlier recorder lacked.
"""
# cores: shared
import os

from lib.programs import BUILD, CONTROL, RECORDER, build, mpirun, of_kind, run, seconds, verdict

folder = BUILD if CONTROL else os.path.dirname(os.environ["LAGGARD_PREVIOUS"])
build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    laggard_begin(solve); usleep(laggard_rank() == 0 ? 1000 : 50000); laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  MPI_Finalize();
}""", RECORDER[0], f"-L{folder}", f"-Wl,-rpath,{folder}", "-llaggard")
done = run([*mpirun(2), "env", f"LD_PRELOAD={BUILD}/liblaggard_mpi.so", "./app"], "--no-mpi", must_succeed=False)
waited = of_kind(seconds(0), "wait") if done.returncode == 0 else 0
verdict(waited > 0.2, "status 0, and about 1 s of waits", f"status {done.returncode}, and {waited:.2f} s")
