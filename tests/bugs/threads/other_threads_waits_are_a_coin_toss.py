#!/usr/bin/python3
"""`MPI on other threads` takes whole seconds or nothing, by where the other thread is at the moment of a look.

Trigger: main starts MPI and joins a thread that runs the model (CONTROL=1: main runs it). In every step of 25 ms,
rank 0 computes for 15 ms and waits for 10.
"""
import collections

from lib.programs import CONTROL, build, figures, mpirun, rows, run, verdict

build(
    r"""
#include <mpi.h>
static double worked, waited; static int rank;
static void* model(void* unused) {
  for (int step = 0; step < 600; ++step) {
    worked -= now(); burn(rank ? 0.025 : 0.015); worked += now();
    waited -= now(); MPI_Barrier(MPI_COMM_WORLD); waited += now();
  }
  return 0;
}
int main(int c, char** v) {
  int given; pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_SERIALIZED, &given); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (atoi(v[1])) { pthread_create(&thread, 0, model, 0); pthread_join(thread, 0); } else model(0);
  if (rank == 0) printf("= worked %f\n= waited %f\n", worked, waited);
  MPI_Finalize();
}"""
)
own = figures(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stdout)
true, waits, all_ = own["waited"] / (own["waited"] + own["worked"]), collections.Counter(), collections.Counter()
for row in rows():
    if row["rank"] == "0" and row["ns"]:
        all_[int(row["begin_ns"]) // 10**9] += int(row["ns"])
        waits[int(row["begin_ns"]) // 10**9] += int(row["ns"]) * (row["kind"] == "wait")
shares = [round(waits[second] / all_[second], 2) for second in sorted(all_)[1:-1]]
verdict(all(abs(share - true) < 0.2 for share in shares), f"a share of waiting near {true:.2f} in each second", shares)
