#!/usr/bin/python3
"""A site's first call after long work copies only the top of its stack. Its next must bring the rest.

Trigger: two phases call one routine, which has 8 KB on its stack, each after 20 ms of work. CONTROL=1 has 8 bytes.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

build(r"""
#include <mpi.h>
int rank;
__attribute__((noinline)) void halo(void) {
  volatile char buffer[BYTES];
  buffer[0] = 0, MPI_Barrier(MPI_COMM_WORLD), buffer[1] = 0;
}
__attribute__((noinline)) void ocean(void) { burn(rank ? 0.04 : 0.02), halo(), burn(0); }
__attribute__((noinline)) void land(void) { burn(rank ? 0.05 : 0.02), halo(), burn(0); }
int main(int c, char** v) {
  MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 40; ++step) ocean(), land();
  return MPI_Finalize();
}""", f"-DBYTES={8 if CONTROL else 8192}")
run([*mpirun(2), "./app"])
sums = seconds(0)
show(sums)
waits = {name for (name, kind), value in sums.items() if kind == "wait" and value > 0}
verdict({"MPI_Barrier in halo in ocean", "MPI_Barrier in halo in land"} <= waits, "a wait in each phase", sorted(waits))
