#!/usr/bin/python3
"""Where MPICH has a range of ports, a launch that fails at its start costs the next one its whole trace. A rank of the
second fills the place that the first left empty. The second trace has only gaps, and the first says that two ranks died
while rank 0 went on alone for 40 steps and finished.

Promise: L3, each launch gets its own trace; docs/running.md, "MPICH ... identif[ies its] launches".
Trigger: MPIEXEC_PORT_RANGE is set, as behind a firewall. In the first `mpiexec`, rank 0 finds no input and calls
MPI_Abort before its laggard_init. The script then starts the next case. CONTROL=1 sets no range.
Cause: a launch was named by Hydra's control port alone, which repeats, and took in ranks however long ago its own had
ended.
"""
from pathlib import Path

from lib.launcher import CONTROL, STEPPER, main, need
from lib.batch_jobs import saved_steps

CHECK = """MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0 && (sleep(1), access("input", R_OK)) != 0) MPI_Abort(MPI_COMM_WORLD, 1);"""


def scenario(site):
    site.build("model", STEPPER.replace("MPI_Init(&argc, &argv);", CHECK), "mpicc.mpich -DWITH_MPI")
    Path("script").write_text("""
        mpiexec.mpich -n 3 ./model 40 50
        sleep 3; touch input
        COUNTS=$PWD/count mpiexec.mpich -n 3 ./model 40 50""")
    print(site.sh(f"{'' if CONTROL else 'MPIEXEC_PORT_RANGE=50000:50100'} $L run --out t.lag -- bash script")[1])
    need(site.whole_steps("count", 3) == 40, "the second launch did not run")
    came = saved_steps(site)
    return 40 in came.values(), f"expected a trace with the second launch's 40 steps; came {came}"


main(scenario)
