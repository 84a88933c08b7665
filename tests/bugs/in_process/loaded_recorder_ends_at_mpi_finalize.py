#!/usr/bin/python3
"""A program that loads the recorder itself, as Python's ctypes does, loses its regions after MPI_Finalize.

Promise: M5, docs/mpi-and-kokkos.md: "If the program ends its own steps ..., recording goes on after MPI_Finalize."
Trigger: it finds the calls with dlsym. CONTROL=1 links them.
"""
from lib.programs import BUILD, CONTROL, RECORDER, build, mpirun, run, seconds, verdict

build(r"""
#include <dlfcn.h>
#include <laggard/laggard.h>
#include <mpi.h>
#if LINKED
#define CALL(name) name
#else
#define CALL(name) ((__typeof__(&name))dlsym(dlopen(argv[1], RTLD_NOW), #name))
#endif
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  CALL(laggard_init)(LAGGARD_AUTO, LAGGARD_AUTO);
  int solve = CALL(laggard_region)("solve", LAGGARD_WORK), output = CALL(laggard_region)("output", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    CALL(laggard_begin)(solve); usleep(10000); CALL(laggard_end)(solve);
    CALL(laggard_step)();
  }
  MPI_Finalize();
  CALL(laggard_begin)(output); usleep(500000); CALL(laggard_end)(output);
  CALL(laggard_finish)();
}
""", f"-DLINKED={int(CONTROL)}", *(RECORDER if CONTROL else RECORDER[:1]), "-ldl")
run([*mpirun(2), "./app", f"{BUILD}/liblaggard.so"])
came = seconds(0)["output", "work"]
verdict(came > 0.45, "0.5 s of output", came)
