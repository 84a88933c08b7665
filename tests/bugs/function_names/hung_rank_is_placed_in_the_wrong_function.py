#!/usr/bin/python3
"""A rank that hangs in converge() "has been in advect", and "died in advect, after 8 s there".

Promise: `status` says which region each rank was in, and a killed run keeps that list (O8, docs/groups.md).
Trigger: plain use: a rank of an unmodified program loops for ever, or blocks, in a function that it seldom calls. The
trace's values have the right function. CONTROL=1 hangs in the function that is usually the largest there.
Cause: the open region is the largest share of the meter that usually follows the last call, not that of this visit.
"""
import signal
import subprocess
import time

from lib.programs import CONTROL, LAGGARD, build, call, give_up, mpirun, seconds, show, verdict

build(r"""
#include <mpi.h>
__attribute__((noinline)) void advect(double seconds) { burn(seconds); }
__attribute__((noinline)) void converge(double seconds) { burn(seconds + 1); }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 200; ++step) {
    advect(0.02);
    if (step == 100 && rank == 1) puts("hangs"), fflush(stdout), HANG(40);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
""", f"-DHANG={(function := 'advect' if CONTROL else 'converge')}")
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--work-dir", "work", "--", *mpirun(2), "./app"],
                       stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
job.stdout.readline()
time.sleep(10)
status = call([LAGGARD, "status", "--cluster", "work/cluster.json"])
job.send_signal(signal.SIGTERM)
end = job.communicate()[1]
now, end = (" ".join(text.split()) for text in (status.stdout + status.stderr, end))
print(now, end, sep="\n")
show(seconds(1))
if "rank 1 has been in" not in now or "rank 1 died in" not in end:
    give_up("rank 1 is not listed")
places = [now.split("rank 1 has been in ")[1].split()[0], end.split("rank 1 died in ")[1].split(",")[0]]
verdict(places == [function] * 2, f"{function} in status and at the end", places)
