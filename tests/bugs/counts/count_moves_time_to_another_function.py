#!/usr/bin/python3
"""One laggard_count_add at the end of `regrid` moves all of that function's time to `solve`, which is then blamed.

Rank 1 spends 4.0 s in regrid and rank 0 spends 1.0 s. solve is even. The trace has no time in regrid at all, with a
stated error of about 0.4 s, and `report` says that rank 1 is overloaded in solve.

Promise: M8 (a rank's total in a sampled function is within sampling_error_ns), and docs/counts.md: "An MPI program
that only counts, and names no region, still gets its functions' names under laggard run --mpi".
Trigger: laggard_count_add inside a stretch of work that is not the one that last followed the same MPI call, such as
a regrid in every tenth pass. The control adds the same count just after the next MPI call.
Cause: work has its meter only when it ends, and until then the meter that last followed the same call stands in. A
count after a tick's end must publish the open piece, which booked the time so far to the stand-in for good.
"""
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict
from lib.exact_sums import lines, require_no_gap

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
static int rank, moved;
static double regridding;
__attribute__((noipa)) void regrid(void) {
  const double start = now();
  burn(rank == 1 ? 0.4 : 0.1);
  if (!CONTROL) laggard_count_add(moved, 1000);
  regridding += now() - start;
}
__attribute__((noipa)) void solve(void) { burn(0.03); }
int main(int argc, char** argv) {
  double residual = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  moved = laggard_count("cells moved");
  for (int pass = 0; pass < 100; ++pass) {
    if (pass % 10 == 5) {
      regrid();
      MPI_Barrier(MPI_COMM_WORLD);
      if (CONTROL) laggard_count_add(moved, 1000);
    }
    solve();
    MPI_Allreduce(MPI_IN_PLACE, &residual, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  if (rank == 1) printf("= regrid %f\n", regridding);
  MPI_Finalize();
}
""", "-O1", f"-DCONTROL={int(CONTROL)}", *RECORDER)
done = run([*mpirun(2), "./app"], "--mpi")
print(done.stderr)
truth = figures(done.stdout)["regrid"]
require_no_gap()
sums = seconds(1)
show(sums)
came = sum(value for (region, kind), value in sums.items() if kind == "work" and region.split()[0] == "regrid")
error = sum(region.get("sampling_error_ns") or 0 for region in lines("info", "t.lag")[0]["regions"]
            if region["name"].split()[0] == "regrid") / 1e9
verdict(abs(came - truth) <= truth / 4, f"{truth:.2f} s in regrid on rank 1",
        f"{came:.2f} s with a stated error of {error:.2f} s, and {sums['solve', 'work']:.2f} s in solve for 3.0")
