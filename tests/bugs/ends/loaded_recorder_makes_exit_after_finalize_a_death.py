#!/usr/bin/python3
"""A script that ends steps through ctypes, calls MPI_Finalize and leaves by `os._exit(0)` is said to have died.

Promise: D3 and R8: a rank that has called MPI_Finalize and exits with 0 has finished.
Trigger: it leaves by `_exit`. CONTROL=1 returns.
"""
from lib.programs import BUILD, CONTROL, LAGGARD, build, call, mpirun, run, verdict

build(r"""
#include <dlfcn.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  void (*step)(void) = dlsym(dlopen(argv[1], RTLD_NOW), "laggard_step");
  for (int pass = 0; pass < 20; ++pass) { usleep(10000); MPI_Barrier(MPI_COMM_WORLD); step(); }
  MPI_Finalize();
  if (atoi(argv[2])) _exit(0);
}
""", "-ldl")
run([*mpirun(2), "./app", f"{BUILD}/liblaggard.so", str(int(not CONTROL))])
deaths = [line for line in call([LAGGARD, "info", "t.lag"]).stdout.splitlines() if "died" in line]
verdict(not deaths, "no death", deaths)
