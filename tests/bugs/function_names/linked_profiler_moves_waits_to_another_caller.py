#!/usr/bin/python3
"""With a profiler linked into the program, all waiting in halo() is saved as `MPI_Barrier in dot`, and called exact.

Promise: `MPI_Wait in F` is "that call, made by that function"; other profilers keep working (docs/mpi-and-kokkos.md).
Trigger: plain use: a static PMPI tool, so that all barriers reach MPI from one instruction. Rank 0 waits only in
halo(), and has more work before dot(). CONTROL=1 links no tool.
Cause: a call's meter is for all paths to one instruction, and is named after the path with the most work before it.
That is right while the name is the instruction's own function, but the tool's MPI_Barrier is passed over.
"""
from lib.programs import CONTROL, build, figures, mpirun, run, seconds, show, verdict

build(r"""
#include <mpi.h>
long barriers;
int MPI_Barrier(MPI_Comm communicator) { const int result = PMPI_Barrier(communicator); ++barriers; return result; }
""", "-c", out="tool")
build(r"""
#include <mpi.h>
__attribute__((noinline)) void halo(void) { MPI_Barrier(MPI_COMM_WORLD); asm(""); }
__attribute__((noinline)) void dot(void) { MPI_Barrier(MPI_COMM_WORLD); asm("nop"); }
int main(int argc, char** argv) {
  int rank; double in_dot = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 80; ++step) {
    burn(rank == 1 ? 0.025 : 0.005);
    halo();
    burn(0.04);
    in_dot -= now(), dot(), in_dot += now();
  }
  if (rank == 0) printf("= in_dot %f\n", in_dot);
  MPI_Finalize();
}
""", *([] if CONTROL else ["tool"]))
own = figures(run([*mpirun(2), "./app"]).stdout)["in_dot"]
sums = seconds(0)
show(sums)
in_dot = sums["MPI_Barrier in dot", "wait"]
verdict(in_dot < own + 0.6, f"1.6 s of waiting in halo, and {own:.2f} s in dot", f"{in_dot:.2f} s in dot")
