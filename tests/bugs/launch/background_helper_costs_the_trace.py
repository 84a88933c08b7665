#!/usr/bin/python3
"""An MPI program that starts a recording helper in the background gets no trace. Release 1.2 traced it.

Promise: each launch of Open MPI gets its trace; a name stays good if one process of a rank started the other
(docs/running.md, docs/spec/launch-protocol.md#launches).
Trigger: plain use: within its first 5 s, each rank calls system("./helper FILE_OF_ITS_RANK &"). If only rank 0 does,
`run` says that launch 1 is not traced and must not be trusted.
Cause: the shell between them has exited, so is_self_or_ancestor() fails, and both folders are marked as twins.
judge() then finds no common command or parent, though all of MPI's ranks had their rings long before any helper.
CONTROL=1 leaves out the `&`.
"""
from lib.launcher import CONTROL, main

MODEL = r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  int region = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 80; ++step) {
    usleep(100000);
    laggard_add(region, 1000);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
    if (step == 10 && laggard_rank() < atoi(argv[1]) && system(argv[2]) != 0) return 1;
  }
  laggard_finish();
  return MPI_Finalize();
}
"""


def scenario(site):
    site.build("model", MODEL, "mpicc.openmpi")
    came = []
    for starters in 2, 1:
        said = site.must(f"$L run --out t{starters}.lag -- mpirun.openmpi --oversubscribe -n 2 ./model {starters} "
                         f"'./stepper 5 1$OMPI_COMM_WORLD_RANK {'' if CONTROL else '&'}'")
        print(said)
        came.append((site.saved(f"t{starters}.lag"), "launch 1 is not traced" in said))
    return came == [(80, False)] * 2, f"expected the model's 80 steps and no refusal, twice; came {came}"


main(scenario)
