#!/usr/bin/python3
"""`srun --export=ALL,LD_PRELOAD=$TOOL` with an empty TOOL gets no trace, and false advice.

Trigger: a job script with an optional preloaded tool that is off, or one that clears a site's LD_PRELOAD.
CONTROL=1 names a library.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need

PROGRAM = """
#include <mpi.h>
#include <unistd.h>
int main(void) {
  MPI_Init(0, 0);
  for (int i = 0; i < 10; ++i) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
"""


def scenario(site):
    Path("app.c").write_text(PROGRAM)
    site.must("mpicc.mpich app.c -o app")
    site.start_slurm()
    tool = "libm.so.6" if CONTROL else ""
    job = site.sbatch("-N1 -n2", f"$L run --out t.lag -- srun --export=ALL,LD_PRELOAD={tool} ./app && touch ran")
    need(site.job_ends(job) and Path("ran").exists(), "the job did not run")
    said = Path("job.out").read_text().splitlines()[-1]
    return site.saved("t.lag") > 0, f"expected a trace; run said: {said[:100]}"


main(scenario, hosts=1)
