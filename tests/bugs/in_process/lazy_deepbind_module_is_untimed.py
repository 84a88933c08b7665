#!/usr/bin/python3
"""A module that is loaded with RTLD_LAZY | RTLD_DEEPBIND has its MPI waits booked as work: a false all-clear.

Trigger: a driver starts MPI, and loads its model with those flags. Rank 1 has three times the work.
CONTROL=1 uses RTLD_NOW | RTLD_DEEPBIND.
"""
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, verdict

build(
    r"""
#include <mpi.h>
void step(int rank) { burn(rank ? 0.03 : 0.01); MPI_Barrier(MPI_COMM_WORLD); }
""",
    "-shared",
    "-fPIC",
    "-Wl,-z,lazy",
    out="model.so",
)
build(
    r"""
#include <dlfcn.h>
#include <mpi.h>
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  void (*step)(int) = dlsym(dlopen("./model.so", RTLD_DEEPBIND | (atoi(v[1]) ? RTLD_NOW : RTLD_LAZY)), "step");
  for (int i = 0; i < 60; ++i) { step(rank); MPI_Pcontrol(1); }
  MPI_Finalize();
}""",
    "-ldl",
    "-fPIC",
)  # With a copy of MPI_COMM_WORLD in the program, RTLD_DEEPBIND fails by itself.
print(run([*mpirun(2), "./app", str(int(CONTROL))]).stderr)
waited = of_kind(seconds(0), "wait")
verdict(waited > 0.2, "about 1.2 s of waiting on rank 0", f"{waited:.2f} s")
