#!/usr/bin/python3
"""A program with an earlier release's recorder must run to its end, and `run` must say to relink it.

Trigger: an MPI program is linked with the static recorder of release 1.3 (beside LAGGARD_1_3), with and without its
symbols exported, and is run with and without --mpi. It records for seconds after the tracer has given it up.
CONTROL=1 takes this release's, which is traced.
"""
import os

from lib.programs import BUILD, CONTROL, RECORDER, build, mpirun, run, verdict

PROGRAM = r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  int rank, found;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 300; ++step) {
    laggard_begin(solve); usleep(10000); MPI_Barrier(MPI_COMM_WORLD); laggard_end(solve);
    for (int poll = 0; poll < 100; ++poll) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    laggard_step();
  }
  MPI_Finalize();
  puts("came to its end");
}"""
wrong = []
library = (BUILD if CONTROL else os.path.dirname(os.environ["LAGGARD_1_3"])) + "/liblaggard.a"
for linking in [], ["-rdynamic"]:
    build(PROGRAM, RECORDER[0], library, *linking)
    for flags in [], ["--mpi"]:
        done = run([*mpirun(2), "./app"], *flags, out=f"t{len(linking)}{len(flags)}.lag", must_succeed=False)
        says_so = "link it again" in done.stderr
        if done.returncode != 0 or done.stdout.count("came to its end") != 2 or says_so == CONTROL:
            wrong.append((linking, flags, done.returncode, done.stderr))
verdict(not wrong, "the program to end well, and the advice only for an earlier recorder", wrong or "just that")
