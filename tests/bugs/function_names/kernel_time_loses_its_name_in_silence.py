#!/usr/bin/python3
"""For an ordinary user, a function whose time is in the kernel gets no name, and neither `run` nor `report` says
why.

Trigger: plain use without root, at the kernel's default perf_event_paranoid of 2. Rank 1 spends half its time in
read(). The report blames `main` and "some" on the balanced `compute`, with no word of the setting that would help.
CONTROL=1 stays root.
"""
import os

from lib.programs import CONTROL, LAGGARD, WORK, build, call, give_up, mpirun, seconds, show, verdict

build(
    r"""
#include <fcntl.h>
#include <mpi.h>
char buffer[1 << 20];
__attribute__((noipa)) void compute(void) { burn(0.01); }
__attribute__((noipa)) void read_forcing(int file) {
  for (double end = now() + 0.01; now() < end;) if (read(file, buffer, sizeof buffer) < 0) abort();
}
int main(void) {
  int rank, file = open("/dev/zero", O_RDONLY);
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 300; ++step) {
    compute();
    if (rank == 1) read_forcing(file);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}"""
)
os.chmod(WORK, 0o777)
user = [] if CONTROL else ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
done = call([*user, LAGGARD, "run", "--out", "t.lag", "--", *mpirun(2), "./app"], HOME=WORK)
if done.returncode or not os.path.exists("t.lag"):
    give_up(done.stderr)
print(done.stderr)
sums = seconds(1)
show(sums)
named = sums["read_forcing", "work"]
told = "perf_event_paranoid" in call([LAGGARD, "report", "t.lag"]).stdout
verdict(named > 1.5 or told, "3 s in read_forcing, or a word on the missing names", f"{named:.1f} s, and {told}")
