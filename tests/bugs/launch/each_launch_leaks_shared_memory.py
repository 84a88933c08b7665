#!/usr/bin/python3
"""Each launch of a program that marks its own waits leaves 1.4 MB a rank in /dev/shm until the job ends.

Trigger: plain use. A script starts a program like the manual's first example many times. Its MPI calls lie in wait
regions, so it never has a meter.
CONTROL=1 makes the region around the MPI call a work region.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, verdict

LAUNCHES, RANKS = 12, 4
build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  int rank, size;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank); MPI_Comm_size(MPI_COMM_WORLD, &size);
  laggard_init(rank, size);
  int solve = laggard_region("solve", LAGGARD_WORK);
  int halo = laggard_region("halo", atoi(v[1]) ? LAGGARD_WORK : LAGGARD_WAIT);
  for (int step = 0; step < 10; ++step) {
    laggard_begin(solve); usleep(5000); laggard_end(solve);
    laggard_begin(halo); MPI_Barrier(MPI_COMM_WORLD); laggard_end(halo);
    laggard_step();
  }
  laggard_finish();
  MPI_Finalize();
}""",
    *RECORDER,
)
most_kb = 4 * RANKS * 1400  # The first launch's files stay in any case.
done = run(
    [
        "sh",
        "-c",
        f"""
for launch in $(seq {LAUNCHES}); do {' '.join(mpirun(RANKS))} ./app {int(CONTROL)} || exit 1; done
held() {{ du -sk $LAGGARD_RINGS | cut -f1; }}
for second in $(seq 25); do [ $(held) -lt {most_kb} ] && break; sleep 1; done
echo = held $(held); echo = traces $(ls t*.lag | wc -l)""",
    ]
)
came = figures(done.stdout)
verdict(
    came["held"] < most_kb,
    f"under {most_kb // 1000} MB of shared memory once the launches have ended",
    f"{came['held'] / 1000:.0f} MB, with {came['traces']:.0f} of {LAUNCHES} traces written",
)
