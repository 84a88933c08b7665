#!/usr/bin/python3
"""A program that adds its own timers, with one called `other work`, has all its times called estimates.

Promise: B5: each region's ten slowest are exact.
Trigger: that name, beside one that begins with MPI_. CONTROL=1 calls it `rest`.
"""
# cores: shared
from lib.programs import CONTROL, RECORDER, build, rows, run, verdict

build(r"""
#include <laggard/laggard.h>
int main(int argc, char** argv) {
  laggard_init(0, 1);
  for (int step = 0; step < 20; ++step) {
    laggard_add(laggard_region("solve", LAGGARD_WORK), 3000000);
    laggard_add(laggard_region("MPI_Allreduce", LAGGARD_WAIT), 1000000);
    laggard_add(laggard_region(argv[1], LAGGARD_WORK), 1000000);
    usleep(5000);
    laggard_step();
  }
}
""", *RECORDER, compiler="cc")
run(["./app", "rest" if CONTROL else "other work"])
error_ns = max(int(row["error_ns"]) for row in rows())
verdict(error_ns == 0, "exact times", f"an error of {error_ns} ns")
