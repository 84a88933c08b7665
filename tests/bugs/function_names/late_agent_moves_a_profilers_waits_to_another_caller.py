#!/usr/bin/python3
"""With a profiler linked into the program, the waits before the agent's first look go to the wrong caller.

Promise: `MPI_Wait in F` is "that call, made by that function" (docs/mpi-and-kokkos.md).
Trigger: the tracer is paused while rank 0 waits in halo(). It never waits in dot(). CONTROL=1 does not pause it.
Cause: until the agent has unwound them, all paths to the profiler's instruction share the first one's meter.
"""
from lib.late_agent import trace_with_a_late_agent
from lib.programs import build, show, verdict

build(r"""
#include <mpi.h>
long barriers;
int MPI_Barrier(MPI_Comm communicator) { const int result = PMPI_Barrier(communicator); ++barriers; return result; }
""", "-c", out="tool")
sums = trace_with_a_late_agent(r"""
APART void halo(void) { MPI_Barrier(MPI_COMM_WORLD); __asm__ volatile(""); }
APART void dot(void) { MPI_Barrier(MPI_COMM_WORLD); __asm__ volatile("nop"); }
APART void model(void) {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 50; ++step) burn(0.02), dot(), burn(rank == 1 ? 0.035 : 0.005), halo();
}""", 2, "tool")
show(sums)
in_dot = sums["MPI_Barrier in dot", "wait"]
waited = sum(value for (name, _), value in sums.items() if name.startswith("MPI_Barrier"))
verdict(in_dot < 0.3 and waited > 1.4, "1.5 s of waiting, and none in dot", f"{waited:.2f} s, and {in_dot:.2f} s")
