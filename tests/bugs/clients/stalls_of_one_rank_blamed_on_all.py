#!/usr/bin/python3
"""Rank 2 alone lags 3x for 200 ms, five times. The report names nothing, or "one process or another".

Trigger: plain use, unmodified, with the usual exchange between neighbours. The delay then reaches the ranks one
step after another, and in ticks each of them looks like a straggler. The report may also advise to "have them all
do it in the same step". CONTROL=1 has the same program end steps with MPI_Pcontrol.
"""
import json

from lib_clients import CONTROL, LAGGARD, build, call, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void solve(double seconds) { burn(seconds); }
int main(int c, char** v) {
  int rank, in[2]; MPI_Request requests[4];
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 100; ++step) {
    solve(rank == 2 && step % 20 == 10 + step / 20 ? 0.3 : 0.1);
    for (int side = 0; side < 2; ++side) {
      MPI_Irecv(in + side, 1, MPI_INT, (rank + 1 + 2 * side) % 4, 0, MPI_COMM_WORLD, requests + side);
      MPI_Isend(&rank, 1, MPI_INT, (rank + 1 + 2 * side) % 4, 0, MPI_COMM_WORLD, requests + 2 + side);
    }
    MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
    if (atoi(v[1])) MPI_Pcontrol(1);
  }
  MPI_Finalize();
}"""
)
print(run([*mpirun(4), "./app", str(int(CONTROL))]).stderr)
findings = json.loads(call([LAGGARD, "report", "t.lag", "--json"]).stdout)["findings"]
right = [one["ranks"] for one in findings[:1]] == [[2]]
verdict(right, "stalls of rank 2 alone, which cost 1 s", [one["text"] for one in findings])
