#!/usr/bin/python3
"""If a global's destructor writes the last output and calls MPI_Finalize, that time is lost, and no gap says so.

Promise: each MPI call and each stretch of work between two calls is timed (mpi-and-kokkos.md), and nothing is silently
lost (B7).
Trigger: plain use of an unmodified C++ program: a global that was built before MPI_Init lets rank 0 write for 2 s,
meets the others, and finalizes. So does an atexit handler that was set before MPI_Init. The run "took 1 s" of 3, and no
rank stands out. CONTROL=1 builds the object after MPI_Init.
Cause: the recorder's on_exit handler (life_cycle.cc) is registered in MPI_Init, so it runs before all older handlers.
It finishes although MPI is still running. last_stretch_before_exit_gets_wrong_function mended only the name before.
"""
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, show, tool, verdict

build(r"""
#include <mpi.h>
int rank;
struct Model {
  ~Model() {
    if (rank == 0) burn(2);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
  }
};
#if !LATE
Model model;
#endif
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#if LATE
  static Model model;
#endif
  for (int step = 0; step < 100; ++step) {
    burn(0.01);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}
""", f"-DLATE={int(CONTROL)}", compiler=tool("mpicxx"), suffix=".cc")
print(run([*mpirun(2), "./app"]).stderr)
show(seconds(0))
worked, waited = of_kind(seconds(0), "work"), of_kind(seconds(1), "wait")
verdict(worked > 2.7 and waited > 1.8, "3 s of rank 0's work, and 2 s of rank 1's waiting",
        f"{worked:.2f} s and {waited:.2f} s")
