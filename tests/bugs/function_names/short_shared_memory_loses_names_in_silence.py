#!/usr/bin/python3
"""With little shared memory, a program that ends before its agent starts has no names, and nothing says so.

Promise: `run` and `report` say when names are missing (docs/mpi-and-kokkos.md#missing-names).
Trigger: /dev/shm is over half full, and the hosts' launcher takes 4 s. CONTROL=1 leaves /dev/shm empty.
Cause: the path file in the memfd goes with its process, and the note that stands in its place leaves no mark.
"""
# cores: own
from pathlib import Path

from lib.launcher import CONTROL, main

MODEL = r"""
#include <mpi.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 100; ++step) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
"""


def scenario(site):
    Path("model.c").write_text(MODEL)
    Path("slow").write_text('sleep 4; exec env LAGGARD_HOST_COUNT=1 "$@"\n')
    site.must("mpicc.openmpi -g model.c -o model; mount -t tmpfs -o size=32m tmpfs /dev/shm; "
              f"head -c {0 if CONTROL else 18000000} /dev/zero > /dev/shm/fill")
    said = site.must("$L run --out t.lag --host-launcher 'sh slow' -- mpirun.openmpi --oversubscribe -n 2 ./model; "
                     "$L report t.lag")
    print(said)
    is_named, is_told = "MPI_Barrier" in site.must("$L info t.lag"), "name" in said
    return is_named or is_told, f"expected names, or word of their lack; came names: {is_named}, word: {is_told}"


main(scenario)
