#!/usr/bin/python3
"""A rank that hangs in a blocking call in read_forcing() "died in main", or "in other work".

Promise: a killed run keeps the region in which each rank was (O8, docs/groups.md).
Trigger: plain use, as with a file system that hangs. The trace's values have `read_forcing (off the processor)`.
CONTROL=1 spins there instead.
Cause (not traced): the mend of hung_rank_is_placed_in_the_wrong_function places a long visit by its latest samples, and
a thread that sleeps gives none.
"""
from lib.programs import CONTROL, build, give_up, mpirun, run, seconds, show, verdict

build(r"""
#include <mpi.h>
__attribute__((noinline)) void advect(void) { burn(0.02); }
__attribute__((noinline)) void read_forcing(void) { HANG(40); asm(""); }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 200; ++step) {
    advect();
    if (step == 100 && rank == 1) read_forcing();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
""", f"-DHANG={'burn' if CONTROL else 'sleep'}")
said = " ".join(run(["timeout", "12", *mpirun(2), "./app"], must_succeed=False).stderr.split())
if "rank 1 died in " not in said:
    give_up(said)
show(seconds(1))
place = said.split("rank 1 died in ")[1].split(",")[0]
verdict(place.startswith("read_forcing"), "read_forcing", place)
