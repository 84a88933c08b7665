#!/usr/bin/python3
"""In short steps, half of a region that only computes is saved as waiting, far past its stated error.

Promise: B5, M3 and M8. `MPI on other threads` is time in which the thread sleeps, and its error is stated.
Trigger: a rank computes for 2 ms while its communication thread polls, and then sleeps for 2 ms in a wait region
until that is done. The control has the same work in steps of a hundred times the length.
Cause: a slot of time has one region. All of the slot's sleep is taken from it, though that lay in the wait region,
and the error does not allow for that.
"""
from lib.exact_sums import lines
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <semaphore.h>
static int rank;
static sem_t go, done;
static void* communicate(void* unused) {
  for (int step = 0; step < STEPS; ++step) {
    MPI_Request request;
    sem_wait(&go);
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int came = 0; MPI_Test(&request, &came, MPI_STATUS_IGNORE), !came;) usleep(200);
    sem_post(&done);
  }
  return unused;
}
static void* solver(void* unused) {
  pthread_t thread;
  double worked = 0;
  laggard_init(rank, 2);
  const int work = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_create(&thread, NULL, communicate, NULL);
  for (int step = 0; step < STEPS; ++step) {
    if (rank == 0) sem_post(&go);
    worked -= now();
    laggard_begin(work); burn((rank == 0 ? 2.0 : 4.0) / STEPS); laggard_end(work);
    worked += now();
    if (rank == 1) sem_post(&go);
    laggard_begin(halo); sem_wait(&done); laggard_end(halo);
    laggard_step();
  }
  pthread_join(thread, NULL);
  if (rank == 0) printf("= worked %f\n", worked);
  return unused;
}
int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sem_init(&go, 0, 0);
  sem_init(&done, 0, 0);
  solver(NULL);
  MPI_Finalize();
}""", f"-DSTEPS={10 if CONTROL else 1000}", *RECORDER)
worked = figures(run([*mpirun(2), "./app"]).stdout)["worked"]
sums = seconds(0)
show(sums)
came = sums["solve", "work"]
regions = lines("info", "t.lag")[0]["regions"]
error = sum(region.get("sampling_error_ns", 0) for region in regions if region["name"] == "solve") / 1e9
verdict(came + error > 0.8 * worked, f"{worked:.2f} s of solve on rank 0", f"{came:.2f} s, give or take {error:.2f} s")
