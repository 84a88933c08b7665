#!/usr/bin/python3
"""If MPI is called at many stack depths, all ranks get the host's mean mix of functions, far past the stated error.

Rank 0 gets 1.3 s in a function that it never calls ("off by up to 0.5 s"), and the report blames the balanced
function.
Trigger: plain use. The function that calls MPI has an array on the stack whose length changes from step to step, as
with an adaptive mesh. MPI calls from a recursion do the same.
CONTROL=1 keeps the array's length the same.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, give_up, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
double advected, iced;
__attribute__((noipa)) void advect(void) { double t = now(); burn(0.01); advected += now() - t; }
__attribute__((noipa)) void ice(void) { double t = now(); burn(0.01); iced += now() - t; }
__attribute__((noipa)) void exchange(int cells) {
  double edge[cells];
  memset(edge, 0, sizeof edge);
  MPI_Allreduce(MPI_IN_PLACE, edge, cells, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 600; ++step) {
    advect();
    if (rank == 1) ice();
    exchange(atoi(v[1]) ? 100 : 100 + step * 37 % 60);
  }
  printf("= advect%d %f\n= ice%d %f\n", rank, advected, rank, iced);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
errors = {region["name"]: region.get("sampling_error_ns", 0) / 1e9 for region in regions}
if "advect" not in errors:
    give_up("nothing was sampled")
truth, wrong = figures(done.stdout), []
for rank in range(2):
    sums = seconds(rank)
    show(sums)
    for name in ("advect", "ice"):
        saved, true, error = sums[name, "work"], truth[f"{name}{rank}"], errors.get(name, 0)
        if abs(saved - true) > error + 0.1:
            wrong.append(f"rank {rank} {name} {saved:.2f} +- {error:.2f} s for {true:.2f} s")
verdict(not wrong, "each total within its stated error", "; ".join(wrong) or "that")
