#!/usr/bin/python3
"""A program with the static recorder loses the regions of a plug-in that it loads, and nothing says so.

Promise: R7, time goes to the innermost region, and M5, a program keeps its own regions, shared or static. The manual's
exception is for a static recorder in a plug-in. This plug-in links the shared library.
Trigger: the program links liblaggard.a. In the control it links liblaggard.so.
Cause: its calls went to a second copy of the recorder, which nobody had set up.
"""
from lib.programs import BUILD, CONTROL, RECORDER, build, mpirun, run, seconds, show, verdict

build(r"""
#include <laggard/laggard.h>
void ice(void) {
  const int region = laggard_region("ice", LAGGARD_WORK);
  laggard_begin(region); usleep(10000); laggard_end(region);
}""", "-shared", "-fPIC", *RECORDER, out="ice", compiler="cc")
build(r"""
#include <dlfcn.h>
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  void (*ice)(void) = dlsym(dlopen("./ice", RTLD_NOW), "ice");
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int ocean = laggard_region("ocean", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(ocean); usleep(1000); ice(); laggard_end(ocean);
    laggard_step();
  }
  MPI_Finalize();
}""", *(RECORDER if CONTROL else [RECORDER[0], f"{BUILD}/liblaggard.a"]))
in_ice = {}
for name, flags in {"default": [], "no-mpi": ["--no-mpi"]}.items():
    print(run([*mpirun(2), "./app"], *flags, out=f"{name}.lag").stderr)
    show(sums := seconds(0, f"{name}.lag"))
    in_ice[name] = round(sums["ice", "work"], 2)
verdict(min(in_ice.values()) > 0.9, "1 s in ice", in_ice)
