#!/usr/bin/python3
"""A tool that rank 0's wrapper runs first is saved as rank 0 of the model, and the model's rank 0 is lost.

Trigger: plain use, but uncommon. The launcher starts a wrapper, in which rank 0 alone prepares the input with a
serial tool that also records (LAGGARD_AUTO, as any Kokkos program does under --kokkos). The model follows. The
first trace has the model's steps without a gap, with zero for rank 0. The second has only gaps.
It is run with and without the MPI library.
CONTROL=1 runs the tool before mpirun.
"""
import glob

from lib.programs import CONTROL, RECORDER, build, mpirun, run, seconds, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(void) {
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  int region = laggard_region("prepare", LAGGARD_WORK);
  laggard_begin(region); usleep(50000); laggard_end(region);
}""",
    *RECORDER,
    out="tool",
    compiler="cc",
)
build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int c, char** v) {
  int rank, size;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank); MPI_Comm_size(MPI_COMM_WORLD, &size);
  laggard_init(rank, size);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve); usleep(20000); laggard_end(solve);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  laggard_finish();
  MPI_Finalize();
}""",
    *RECORDER,
)
with open("wrapper", "w") as file:
    file.write(("" if CONTROL else '[ "$OMPI_COMM_WORLD_RANK$PMI_RANK" = 0 ] && ./tool\n') + "exec ./app\n")
came = {}
for stem, flags in ("t", []), ("u", ["--no-mpi"]):
    script = f"{'./tool;' if CONTROL else ''} {' '.join(mpirun(3))} sh wrapper"
    print(run(["sh", "-c", script], *flags, out=f"{stem}.lag").stderr)
    came[stem] = {
        trace: [round(seconds(rank, trace)["solve", "work"], 1) for rank in range(3)]
        for trace in sorted(glob.glob(f"{stem}*.lag"))
    }
verdict(all(any(min(times) > 1.9 for times in traces.values()) for traces in came.values()),
        "a trace with 2 s of `solve` on each rank", came)
