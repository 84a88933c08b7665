#!/usr/bin/python3
"""Loading MPI resets a variable of the program to the C library's function with which it was initialised.

Trigger: plain `run`. A program or library has a hook such as `int (*wait_hook)(useconds_t) = usleep;` (or poll,
select, nanosleep, longjmp...), sets it to a function of its own, and later loads a module that brings MPI, as
Python does. The hook is overwritten, and the program's own function is never called again.
CONTROL=1 sets the hook after the module has been loaded.
"""
from lib.programs import CONTROL, build, call, figures, give_up, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
void model(void) { MPI_Init(0, 0); burn(0.2); MPI_Barrier(MPI_COMM_WORLD); MPI_Finalize(); }""",
    "-shared",
    "-fPIC",
    out="model.so",
)
build(
    r"""
#include <dlfcn.h>
int (*wait_hook)(useconds_t) = usleep;
static int calls;
static int serve_events(useconds_t us) { return ++calls; }
int main(int c, char** v) {
  if (!atoi(v[1])) wait_hook = serve_events;
  void* module = dlopen("./model.so", RTLD_NOW | RTLD_GLOBAL);
  if (atoi(v[1])) wait_hook = serve_events;
  ((void (*)(void))dlsym(module, "model"))();
  wait_hook(1000);
  printf("= calls %d\n", calls);
}""",
    "-ldl",
    compiler="cc",
)
command = [*mpirun(1), "./app", str(int(CONTROL))]
if figures(call(command).stdout).get("calls") != 1:
    give_up("the program fails by itself")
calls = figures(run(command).stdout)["calls"]
verdict(calls == 1, "one call of the program's own hook, as without Laggard", f"{calls:.0f}")
