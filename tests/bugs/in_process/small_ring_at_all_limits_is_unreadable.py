#!/usr/bin/python3
"""A program with all 1,024 regions and 16 counts saves nothing in a small ring, and its ranks are said to have died.

Promise: N1, C3, R6 and B7. All is within the limits, and the trace has no step, no gap and no reason.
Trigger: the names come before laggard_init, the run has --mpi-bytes, and shared memory is short: 6 MB, in a
namespace of its own. The control has one region fewer.
Cause: `settle_shape` adds the tool's room to the early names, which have the tool's count already. The ring then
has one value more than `check_shape` allows.
"""
from lib.exact_sums import lines
from lib.programs import CONTROL, LAGGARD, RECORDER, WORK, build, call, give_up, mpirun, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  int rank, regions[REGIONS], counts[16];
  char name[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < REGIONS; ++i) { sprintf(name, "part %d", i); regions[i] = laggard_region(name, LAGGARD_WORK); }
  for (int i = 0; i < 16; ++i) { sprintf(name, "things %d", i); counts[i] = laggard_count(name); }
  laggard_init(rank, 2);
  for (int step = 0; step < 50; ++step) {
    laggard_begin(regions[step]); usleep(20000); laggard_end(regions[step]);
    laggard_count_add(counts[0], 1);
    laggard_step();
  }
  MPI_Finalize();
}""", f"-DREGIONS={1023 if CONTROL else 1024}", *RECORDER)
done = call(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=6m small /dev/shm && exec "$@"', "sh",
             LAGGARD, "run", "--out", "t.lag", "--mpi-bytes", "--", *mpirun(2), "./app"],
            OMPI_MCA_btl_vader_backing_directory=WORK)
print(done.stderr)
if done.returncode:
    give_up("the job failed")
saved = sum(window["steps"] for window in lines("windows", "t.lag") if window["state"] == "saved")
verdict(saved == 50, "50 saved steps", saved)
