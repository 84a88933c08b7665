#!/usr/bin/python3
"""Two hosts give the same work different names, so the report invents groups and blames the balanced caller.

Trigger: plain use on several hosts. All ranks spend 15 ms a step in kernel(), called by advect(). The last one also
calls it from ice() for 5 ms. Its host saves `kernel in advect` and `kernel in ice`, and the other only `kernel`.
The report says "There are 2 groups", and "most of all in kernel in advect". It never mentions ice.
CONTROL=1 puts both ranks on one host.
"""
# cores: own
import re
from pathlib import Path

from lib.launcher import CONTROL, main, need

PROGRAM = r"""
#include <mpi.h>
#include <time.h>
static inline double now(void) {
  struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9;
}
#define BURN(s) volatile double x = 1; for (double e = now() + s; now() < e;) for (int i = 0; i < 3000; ++i) x = x * 1.1
__attribute__((noipa)) void kernel(double s) { BURN(s); }
__attribute__((noipa)) void advect(void) { kernel(0.015); __asm__ volatile(""); }
__attribute__((noipa)) void ice(void) { kernel(0.005); __asm__ volatile(""); }
int main(void) {
  int rank;
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 500; ++step) {
    advect();
    if (rank == 1) ice();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}"""


def scenario(site):
    Path("model.c").write_text(PROGRAM)
    site.must("mpicc.openmpi -O2 -g model.c -o model")
    said = site.must(f"$L run --out t.lag -- mpirun.openmpi -H {'n0:2' if CONTROL else 'n0,n1'} -n 2 ./model")
    print(said)
    need("kernel" in site.must("$L info t.lag"), "nothing was sampled")
    said = " ".join(said.split())
    finding = re.search(r" - (.*?) (Fixing|Dealing)", said)
    need(finding, "no finding")
    blamed = re.search(r"in (kernel in \w+|\w+) \(model\.c", finding[1])
    right = "2 groups" not in said and not (blamed and "advect" in blamed[1])
    return right, f"expected one group, and no blame on advect; came {finding[1]!r}"


main(scenario, hosts=2)
