#!/usr/bin/python3
"""With Docker's 64 MB of /dev/shm, some of 16 equal ranks become a group called `other work`, and nothing says why.

Promise: `run` and `report` say when names are missing (M4); an ordinary run has one group (docs/groups.md).
Trigger: plain use where /dev/shm is small. CONTROL=1 has 256 MB. It needs root, for a mount namespace of its own.
Cause: path files take only half of the room, so the last ranks get none. Their `other work` has no mark of missing
names, and the grouping by work takes it for another job.
"""
import json

from lib.programs import CONTROL, LAGGARD, WORK, build, call, give_up, mpirun, seconds, verdict

build(r"""
#include <mpi.h>
__attribute__((noinline)) void advect(void) { burn(0.002); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 300; ++step) advect(), MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
""")
script = f'mount -t tmpfs -o size={256 if CONTROL else 64}m tmpfs /dev/shm && exec "$@"'
done = call(["unshare", "--mount", "sh", "-c", script, "sh", LAGGARD, "run", "--out", "t.lag", "--", *mpirun(16),
             "./app"], OMPI_MCA_btl_vader_backing_directory=WORK, OMPI_MCA_mpi_yield_when_idle="1")
if done.returncode:
    give_up(done.stderr)
print(done.stderr)
groups = [group["name"] for group in json.loads(call([LAGGARD, "report", "--json", "t.lag"]).stdout)["groups"]]
unnamed = [rank for rank in range(16) if not seconds(rank)["MPI_Barrier in main", "wait"]]
verdict(len(groups) <= 1 and not unnamed, "one group, and names for all", f"{groups}, and none for ranks {unnamed}")
