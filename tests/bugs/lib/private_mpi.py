"""A program that loads a module which is linked with MPI, and then asks the loader for MPI_Init."""
from lib.programs import CONTROL, build, call, mpirun, run

PROGRAM = r"""
#include <dlfcn.h>
int main(int c, char** v) {
  dlopen("./module.so", RTLD_NOW | (atoi(v[1]) ? RTLD_GLOBAL : RTLD_LOCAL));
  int (*init)(int*, char***) = dlsym(RTLD_DEFAULT, "MPI_Init"), (*finalize)(void) = dlsym(RTLD_DEFAULT, "MPI_Finalize");
  printf(!init ? "not found" : init(0, 0) == 0 && finalize() == 0 ? "works" : "fails");
}"""


def answers():
    """What it says without a tracer and with one. Only the control loads the module with RTLD_GLOBAL."""
    build("#include <mpi.h>\nvoid start(void) { MPI_Init(0, 0); }", "-shared", "-fPIC", out="module.so")
    build(PROGRAM, "-ldl", compiler="cc")
    command = [*mpirun(1), "./app", str(int(CONTROL))]
    return [call(command).stdout, run(command, must_succeed=False).stdout]
