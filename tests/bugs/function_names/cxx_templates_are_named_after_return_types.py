#!/usr/bin/python3
"""C++ functions are named after their return types, and so share one region, which the report blames.

Promise: a region such as `PairLJCut::compute` holds that function's work (docs/mpi-and-kokkos.md).
Trigger: plain use: templates that return `std::enable_if_t<(dim < 3)>` are all `std::enable_if`, and those that return
`decltype(auto)` are `decltype`. Other `decltype`s stay mangled, and all methods of a template in a namespace whose name
begins with `operator` are one. CONTROL=1 returns void.
Cause: scopes_of() in function_name.cc counts a less-than sign as a bracket, and stops at the first parenthesis.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, tool, verdict

build(r"""
#include <mpi.h>
#include <type_traits>
template <int dim> [[gnu::noinline]] IN_2D advect() { burn(0.015); }
template <int dim> [[gnu::noinline]] IN_2D diffuse() { burn(0.016); }
template <int dim> [[gnu::noinline]] DEDUCED solve() { burn(0.017); }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 80; ++step) advect<2>(), diffuse<2>(), solve<2>(), MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
""", "-DIN_2D=" + ("void" if CONTROL else "std::enable_if_t<(dim < 3)>"),
      "-DDEDUCED=" + ("void" if CONTROL else "decltype(auto)"), compiler=tool("mpicxx"), suffix=".cc")
run([*mpirun(2), "./app"])
sums = seconds(0)
show(sums)
names = {name for (name, _), value in sums.items() if value > 0.5}
verdict({"advect", "diffuse", "solve"} <= names, "advect, diffuse and solve", names)
