#!/usr/bin/python3
"""In a run of many phases, functions go on getting time for a minute after their last call.

Trigger: plain use. One rank runs 160 functions one after another, each for 10 steps of 130 ms. It takes 210 s.
CONTROL=1 runs 8 such functions.
"""
import collections

from lib.programs import CONTROL, build, mpirun, rows, run, verdict

count = 8 if CONTROL else 160
build(
    "#include <mpi.h>\n"
    + "".join(f"__attribute__((noipa)) void k{i}(void) {{ burn(0.13); }}\n" for i in range(count))
    + "void (*all[])(void) = {"
    + ", ".join(f"k{i}" for i in range(count))
    + "};\n"
    + r"""
int main(int c, char** v) {
  MPI_Init(&c, &v);
  for (int step = 0; step < 10 * sizeof all / sizeof *all; ++step) {
    all[step / 10]();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  MPI_Finalize();
}"""
)
run([*mpirun(1), "./app"], timeout=400)
by_lag = collections.Counter()  # By the number of functions that had begun since.
for row in rows():
    if row["ns"] and row["region"][1:].isdigit():
        by_lag[int(row["first_step"]) // 10 - int(row["region"][1:])] += int(row["ns"]) / 1e9
named, late = by_lag.total(), sum(value for lag, value in by_lag.items() if lag > 4)
verdict(named > 0.8 * 1.3 * count and late < 0.1 * named,
        f"{1.3 * count:.0f} s in the functions, and next to none of it from 5 s after their last call",
        f"{named:.1f} s and {late:.1f} s")
