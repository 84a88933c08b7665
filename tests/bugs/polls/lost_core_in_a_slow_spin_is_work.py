#!/usr/bin/python3
"""A rank that does nothing but spin on MPI_Test has much of its wait booked as work, if it shares its core.

Trigger: a waiting loop of MPI_Test, a check of the time and a few `pause` instructions, on a core with one busy
neighbour.
CONTROL=1 starts no neighbour.
"""
import os
import subprocess
import sys

from lib.programs import CONTROL, build, figures, mpirun, of_kind, rows, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank; double waited = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 100; ++step) {
    MPI_Request request; int in, out = 0, done = 0;
    if (rank == 1) {
      usleep(40000);
      MPI_Send(&out, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    } else {
      waited -= now();
      MPI_Irecv(&in, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
      while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done)
        for (const double end = now() + 400e-9; now() < end;) {}
      waited += now();
    }
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}"""
)
on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
busy = "import time\nend = time.time() + 60\nwhile time.time() < end: pass"
neighbours = [subprocess.Popen([*on_one_core, sys.executable, "-c", busy]) for _ in range(0 if CONTROL else 1)]
try:
    done = run([*mpirun(2), *on_one_core, "./app"], OMPI_MCA_mpi_yield_when_idle="0")
finally:
    for neighbour in neighbours:
        neighbour.kill()
print(done.stderr)
sums, waited = seconds(0), figures(done.stdout)["waited"]
show(sums)
wait = of_kind(sums, "wait")
# By then the agent has the kernel record the rank's switches.
late_work = sum(int(row["ns"] or 0) for row in rows()
                if row["rank"] == "0" and row["kind"] == "work" and int(row["first_step"]) >= 50) / 1e9
verdict(wait > 0.9 * waited and late_work < 0.01 * waited,
        f"rank 0 to have {waited:.2f} s of waits, and no work late on", f"{wait:.2f} s, and {late_work:.2f} s")
