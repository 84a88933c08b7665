#!/usr/bin/python3
"""On a shared core, a computing function's time goes to one that sleeps, by far more than the stated error.

Trigger: a rank computes and then blocks for as long, and shares its core with two busy processes. It queues for the
core only while it computes, but that time is dealt out in proportion, and so mostly to `write_output`.
CONTROL=1 starts no busy processes.
"""
import json
import os
import subprocess
import sys

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noinline)) void compute(void) { burn(0.5); }
__attribute__((noinline)) void write_output(void) { usleep(500000); __asm__ volatile(""); }
int main(int c, char** v) {
  double blocked = 0;
  MPI_Init(&c, &v);
  for (int step = 0; step < 12; ++step) {
    compute();
    blocked -= now(); write_output(); blocked += now();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("= blocked %f\n", blocked);
  MPI_Finalize();
}"""
)
on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
busy = "import time\nend = time.time() + 60\nwhile time.time() < end: pass"
neighbours = [subprocess.Popen([*on_one_core, sys.executable, "-c", busy]) for _ in range(0 if CONTROL else 2)]
try:
    done = run([*mpirun(1), *on_one_core, "./app"])
finally:
    for neighbour in neighbours:
        neighbour.kill()
print(done.stderr)
sums, blocked = seconds(0), figures(done.stdout)["blocked"]
show(sums)
name = "write_output (off the processor)"
regions = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)["regions"]
error = sum(region.get("sampling_error_ns", 0) for region in regions if region["name"] == name) / 1e9
saved = sums[name, "work"]
verdict(saved <= blocked + 1.5 * error, f"{blocked:.2f} s in write_output", f"{saved:.2f} s, give or take {error:.2f}")
