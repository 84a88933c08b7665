#!/usr/bin/python3
"""Under `run`, dlsym(RTLD_DEFAULT) finds the calls of an MPI that a module has loaded for itself alone.

This limit is inherent. The script checks that a call which is found so works.
Trigger: the program loads a module that is linked with MPI, with RTLD_LOCAL, and then asks for MPI_Init.
CONTROL=1 loads it with RTLD_GLOBAL.
"""
from lib.programs import CONTROL, build, call, mpirun, run, verdict

build("#include <mpi.h>\nvoid start(void) { MPI_Init(0, 0); }", "-shared", "-fPIC", out="module.so")
build(
    r"""
#include <dlfcn.h>
int main(int c, char** v) {
  dlopen("./module.so", RTLD_NOW | (atoi(v[1]) ? RTLD_GLOBAL : RTLD_LOCAL));
  int (*init)(int*, char***) = dlsym(RTLD_DEFAULT, "MPI_Init"), (*finalize)(void) = dlsym(RTLD_DEFAULT, "MPI_Finalize");
  printf(!init ? "not found" : init(0, 0) == 0 && finalize() == 0 ? "works" : "fails");
}""",
    "-ldl",
    compiler="cc",
)
command = [*mpirun(1), "./app", str(int(CONTROL))]
came = [call(command).stdout, run(command, must_succeed=False).stdout]
expected = ["works" if CONTROL else "not found", "works"]
verdict(came == expected, f"{expected} without a tracer and with one", came)
