#!/usr/bin/python3
"""A small function that grows for some seconds gets well under its added time.

This limit is inherent. The script checks that what the function lacks is within its stated error.
Trigger: twelve functions share each stretch. For 5 s, after 6 s, one of them adds 30% to rank 1's time. CONTROL=1
makes it double the rank's time, and it must then get three quarters of that.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#define EACH(DO) DO(a) DO(b) DO(c) DO(d) DO(e) DO(f) DO(g) DO(h) DO(i) DO(j) DO(k) DO(ice)
#define DEFINE(name) __attribute__((noipa)) void part_##name(double seconds) { burn(seconds); }
#define CALL(name) part_##name(0.002);
EACH(DEFINE)
int main(int c, char** v) {
  int rank; double added = 0, more = atof(v[1]);
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 500; ++step) {
    EACH(CALL)
    if (rank == 1 && step >= 250 && step < 410) added -= now(), part_ice(0.024 * more), added += now();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1) printf("= added %f\n", added);
  MPI_Finalize();
}"""
)
added = figures(run([*mpirun(2), "./app", "1" if CONTROL else "0.3"]).stdout)["added"]
show(sums := seconds(1))
got = sums["part_ice", "work"] - seconds(0)["part_ice", "work"]
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
# It is the error of one rank's total, and `got` is the difference of two.
error = 2 * next(region["sampling_error_ns"] for region in regions if region["name"] == "part_ice") / 1e9
verdict(got > 0.75 * added if CONTROL else got > 0.5 * added and abs(got - added) <= error,
        f"{added:.2f} s more in part_ice than on rank 0", f"{got:.2f} ± {error:.2f} s")
