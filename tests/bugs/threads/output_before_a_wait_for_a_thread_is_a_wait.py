#!/usr/bin/python3
"""Output that blocks in a region of its own is saved as waiting, if the rank next waits for its communication thread.

Promise: B5 and M3. `MPI on other threads` is only a sleep that lasts until another thread's wait in MPI has ended.
Trigger: rank 0 starts an exchange, blocks in `output` for 40 ms, and then waits for 60 ms in a wait region. The
control starts the exchange after the output.
Cause: `forget_unanswered` joins two sleeps with only a moment between them, though they lie in different regions.
"""
from lib.exact_sums import lines
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, run, seconds, show, verdict

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <semaphore.h>
enum { STEPS = 30 };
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
  const int work = laggard_region("output", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_create(&thread, NULL, communicate, NULL);
  for (int step = 0; step < STEPS; ++step) {
    if (rank == 0 && OVERLAPS) sem_post(&go);
    worked -= now();
    laggard_begin(work); usleep(rank == 0 ? 40000 : 100000); laggard_end(work);
    worked += now();
    if (rank == 1 || !OVERLAPS) sem_post(&go);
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
}""", f"-DOVERLAPS={int(not CONTROL)}", *RECORDER)
worked = figures(run([*mpirun(2), "./app"]).stdout)["worked"]
sums = seconds(0)
show(sums)
came = sums["output", "work"]
regions = lines("info", "t.lag")[0]["regions"]
error = sum(region.get("sampling_error_ns", 0) for region in regions if region["name"] == "output") / 1e9
verdict(came + error > 0.8 * worked, f"{worked:.2f} s of output on rank 0", f"{came:.2f} s, give or take {error:.2f} s")
