#!/usr/bin/python3
"""Three of four ranks idle for half of the run, and the report says "99% work" and that dealing out saves 1%.

Trigger: plain use, unmodified: after the last step, rank 0 alone writes its output for 3 s, while the others are in
MPI_Finalize. The account books that as everyone's work and has nothing "idle after finishing". The true figures
are 62% work, and 2.25 s by dealing out. It shows in about half of the runs: those whose second part begins
exactly at the departure. CONTROL=1 puts a barrier before MPI_Finalize.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void solve(void) { burn(0.02); }
__attribute__((noipa)) void output(void) { burn(3); }
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 150; ++step) { solve(); MPI_Barrier(MPI_COMM_WORLD); }
  if (rank == 0) output();
  if (atoi(v[1])) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}"""
)
print(run([*mpirun(4), "./app", str(int(CONTROL))]).stderr)
account = json.loads(call([LAGGARD, "report", "t.lag", "--json"]).stdout)["account"]
parts = {part["part"]: part["ns"] for part in account}
work = parts["work"] / sum(parts.values())
verdict(work < 0.7, "62% work", f"{work:.0%}, and {parts.get('finished', 0) / 1e9:.2f} s idle after finishing")
