#!/usr/bin/python3
"""A region that was named before set-up loses its number to a later one, which then gets its time.

Trigger: the names from before set-up need more than name_bytes, which is also 4 KiB where shared memory is short. A
short name that still fits comes later. (CONTROL=1 names all after set-up.)
"""
from lib.programs import CONTROL, RECORDER, build, run, seconds, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_options options = {.size = 1, .name_bytes = 4096};
  int regions[60];
  char name[200];
  if (!atoi(v[1])) laggard_init_with(&options);
  for (int i = 0; i < 60; ++i) {
    sprintf(name, "void tidewater::Kernel<%02d>::apply(const Field&, Field&, const Mesh&, const Boundary&) const",
            i);
    regions[i] = laggard_region(name, LAGGARD_WORK);
  }
  laggard_init_with(&options);
  const int halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 20; ++step) {
    for (int i = 0; i < 60; ++i) laggard_add(regions[i], 10000000);
    laggard_add(halo, 1000000);
    usleep(5000);
    laggard_step();
  }
}""",
    *RECORDER,
    compiler="cc",
)
run(["./app", "0" if CONTROL else "1"], "--no-mpi")
halo = seconds(0)["halo", "wait"]
verdict(halo < 0.021, "0.02 s in halo", f"{halo:.2f} s")
