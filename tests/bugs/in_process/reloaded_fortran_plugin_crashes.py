#!/usr/bin/python3
"""A program that unloads a Fortran plug-in and loads it again dies of SIGSEGV under plain `laggard run`.

Trigger: a C driver runs cases in turn: dlopen of a Fortran model that calls MPI, its steps, dlclose. MPI's Fortran
library comes and goes with the model, and comes back at another address since the driver has kept some memory.
CONTROL=1 leaves dlclose out.
"""
from lib.programs import CONTROL, build, call, give_up, mpirun, run, tool, verdict

build(
    """
subroutine step() bind(C)
  use mpi
  integer error
  double precision x
  x = 1
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
end
""",
    "-shared",
    "-fPIC",
    out="model.so",
    compiler=tool("mpif90"),
    suffix=".f90",
)
build(
    r"""
#include <dlfcn.h>
#include <mpi.h>
void* volatile results;
int main(int c, char** v) {
  MPI_Init(&c, &v);
  for (int run = 0; run < 3; ++run) {
    void* model = dlopen("./model.so", RTLD_NOW);
    void (*step)(void) = dlsym(model, "step");
    for (int i = 0; i < 10; ++i) { burn(0.01); step(); }
    if (atoi(v[1])) dlclose(model);
    for (int i = 0; i < 100; ++i) results = malloc(200000);
  }
  MPI_Finalize();
}""",
    "-ldl",
)
command = [*mpirun(2), "./app", str(int(not CONTROL))]
if call(command).returncode:
    give_up("the program fails without Laggard")
done = run(command, must_succeed=False)
print(done.stderr[:600])
verdict(done.returncode == 0, "status 0, as without Laggard", f"status {done.returncode}")
