#!/usr/bin/python3
"""If an exit handler calls MPI_Finalize, up to a second of a rank's last function goes to the loop's function.

Trigger: atexit(finalize) before MPI_Init. Rank 1 ends with 3 s of final_output(), of which about 1.8 s are saved,
"off by up to 0.4 s". The rest is in compute().
CONTROL=1 calls MPI_Finalize at the end of main.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
double computed;
__attribute__((noipa)) void compute(void) { double t = now(); burn(0.02); computed += now() - t; }
__attribute__((noipa)) void final_output(double seconds) { burn(seconds); }
void finalize(void) { MPI_Finalize(); }
int main(int c, char** v) {
  int rank, in_main = atoi(v[1]);
  if (!in_main) atexit(finalize);
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 100; ++step) { compute(); MPI_Barrier(MPI_COMM_WORLD); }
  if (rank == 1) { printf("= computed %f\n", computed); final_output(atof(v[2])); }
  if (in_main) finalize();
}"""
)
wrong = []
for length in ("2.6", "3.0", "3.4"):  # One ends long after a look.
    trace = f"{length}.lag"
    true = figures(run([*mpirun(2), "./app", str(int(CONTROL)), length], out=trace).stdout)["computed"]
    regions = json.loads(call([LAGGARD, "info", "--json", trace]).stdout)["regions"]
    error = max(region.get("sampling_error_ns", 0) for region in regions) / 1e9
    sums = seconds(1, trace)
    show(sums)
    if sums["compute", "work"] > true + error + 0.1:
        wrong.append(f"{sums['compute', 'work']:.2f} +- {error:.2f} s for {true:.2f} s")
verdict(not wrong, "compute within its stated error", "; ".join(wrong) or "that")
