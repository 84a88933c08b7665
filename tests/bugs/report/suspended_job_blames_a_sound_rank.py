#!/usr/bin/python3
"""A job that is suspended for 15 s is told that one of its ranks is overloaded.

An unmodified program's three ranks do equal work, 3 s of it each in its turn. The job and its tracer get SIGSTOP, and
later SIGCONT, as from `scontrol suspend` and `resume`. The rank that was at work gets the 15 s as work, and the others
as waiting for a heavier process. `report` says "Overloaded: rank 0 ... move some of that work to other ranks", and
nothing tells of a stop. Under Slurm itself the answer depends on which of a host's steps is signalled first. Here the
tracer always goes on last.

Promises: A3 (claims are measured), docs/reading.md (`stopped` and `held`), and the main job: which processes fell
behind.
Trigger: one suspension of the whole job, while one rank works and the others wait. CONTROL=1 does not suspend it.
Cause: an agent knew a stop only by seeing the process's state while it lasted, and a suspension stops the agent too.
"""
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.calendars import answer, launch, prepare, suspend

PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
__attribute__((noinline)) void solve(int ms) { while (ms-- > 0) usleep(1000); }
int main(int argc, char** argv) {
  int rank;
  double x = 1, y;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 200; ++step) {
    if (step == 100 && rank == 0) fclose(fopen("turn", "w"));
    solve(step == 100 + 20 * rank ? 2800 : 30);
    MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
"""


def scenario(site):
    prepare(site, PROGRAM)
    job = launch(site, "")
    need(until(Path("turn").exists, 40), "the job did not run: " + open("said").read())
    if not CONTROL:
        time.sleep(1)
        suspend(site, job, 15)
    need(job.wait(70) == 0 and Path("t.lag").exists(), "no trace: " + open("said").read())
    report = answer(site, "report t.lag")[0]
    print(report["headline"], *(finding["text"] for finding in report["findings"]), sep="\n")
    false = [finding for finding in report["findings"] if finding["kind"] not in ("stopped", "standstill")
             and finding["lost_ns"] > (4e9 if len(finding["ranks"]) == 1 else 10e9)]
    return not false, (
        f"expected no rank to be blamed for more than its turn of 3 s; came {false[0]['text'] if false else 'none'}")


main(scenario, hosts=3)
