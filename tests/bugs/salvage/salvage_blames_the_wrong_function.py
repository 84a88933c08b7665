#!/usr/bin/python3
"""A trace that is completed from kept rows books an unmodified program's work to the wrong function, and does not
say so.

Trigger: WORK's disk is full from the fourth second until the end, so `run` completes the trace from the kept rows.
For 5 s of that time, rank 1 alone also calls regrid(). The trace has no gap and is taken for sound, but gives that
time to main or relax, and may give regrid seconds that it never took, even on the rank that never calls it.
CONTROL=1 frees the disk before the program ends.
"""
# cores: own
import csv
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
volatile double sink;
__attribute__((noinline)) void relax(void) {
  for (int i = 0; i < 5000000; ++i) sink = sink * 0.5 + 1;
}
__attribute__((noinline)) void regrid(void) {
  for (int i = 0; i < 15000000; ++i) sink = sink * 0.25 + 2;
}
int main(int argc, char** argv) {
  int rank, rounds = 0;
  double spent = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  fclose(fopen("started", "w"));
  for (double start = MPI_Wtime(), more = 1; more; ++rounds) {
    relax();
    if (rank == 1 && MPI_Wtime() - start > 8 && MPI_Wtime() - start < 13) {
      double t = MPI_Wtime();
      regrid();
      spent += MPI_Wtime() - t;
    }
    more = MPI_Wtime() - start < 20;
    MPI_Bcast(&more, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  }
  FILE* file = fopen("spent", "a");
  fprintf(file, "%f\n", spent), fclose(file);
  MPI_Finalize();
}
"""


def scenario(site):
    Path("plain.c").write_text(PROGRAM)
    site.must("mpicc.mpich -O1 -g plain.c -o plain; mkdir disk; mount -t tmpfs -o size=8m tmpfs disk")
    job = site.start("$L run --out t.lag --work-dir disk/work -- mpiexec.mpich -n 2 ./plain")
    need(until(Path("started").exists, 20), "the program did not start")
    site.sh("sleep 3; cat /dev/zero > disk/ballast")
    if CONTROL:
        site.must("sleep 14; rm disk/ballast")
    need(job.wait(90) == 0, "the program failed")
    said = Path("said").read_text() + site.must("$L report t.lag")
    print(said)
    need(CONTROL or "keeping its last rows" in said, "the full disk did not stop the stores")
    totals = {}
    for row in csv.DictReader(site.must("$L export t.lag --format csv 2>/dev/null").splitlines()):
        key = f"{row['region']} of rank {row['rank']}"
        totals[key] = totals.get(key, 0) + float(row["ns"] or 0)
    true = sum(map(float, Path("spent").read_text().split()))
    of_0, of_1 = (totals.get(f"regrid of rank {rank}", 0) / 1e9 for rank in (0, 1))
    return (
        of_0 + abs(of_1 - true) < 0.3 * true,
        (
            f"expected regrid to have about {true:.1f} s on rank 1 and none on rank 0; "
            f"came {of_1:.1f} s and {of_0:.1f} s"
        ),
    )


main(scenario)
