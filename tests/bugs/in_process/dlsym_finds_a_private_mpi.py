#!/usr/bin/python3
"""Under `run`, dlsym(RTLD_DEFAULT) finds the calls of an MPI that a module has loaded for itself alone.

Trigger: the program loads a module that is linked with MPI, with RTLD_LOCAL, and then asks for MPI_Init.
CONTROL=1 loads it with RTLD_GLOBAL.
"""
from lib.programs import CONTROL, build, call, run, verdict

build("#include <mpi.h>\nvoid start(void) { MPI_Init(0, 0); }", "-shared", "-fPIC", out="module.so")
build(
    r"""
#include <dlfcn.h>
int main(int c, char** v) {
  dlopen("./module.so", RTLD_NOW | (atoi(v[1]) ? RTLD_GLOBAL : RTLD_LOCAL));
  printf(dlsym(RTLD_DEFAULT, "MPI_Init") ? "found" : "not found");
}""",
    "-ldl",
    compiler="cc",
)
command = ["./app", str(int(CONTROL))]
alone, traced = call(command).stdout, run(command, must_succeed=False).stdout
verdict(traced == alone, f"{alone}, as without a tracer", traced)
