#!/usr/bin/python3
"""An own region from which an estimate of other threads' waiting was taken is still called exact.

Promise: P2, P5 and W2. docs/mpi-and-kokkos.md: "`MPI on other threads` is marked too, and an own region around it,
where the threads' times leave their overlap open."
Trigger: a communication thread polls while the rank is in `solve`. In the control it has nothing to do.
Cause: `note_wait_behind` notes the error for a name that is never admitted, so `other work` gets it.
"""
from lib.exact_sums import lines
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict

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
    if (POLLS) MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int came = 0; POLLS && (MPI_Test(&request, &came, MPI_STATUS_IGNORE), !came);) usleep(200);
    sem_post(&done);
  }
  return unused;
}
static void* solver(void* unused) {
  pthread_t thread;
  laggard_init(rank, 2);
  const int work = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_create(&thread, NULL, communicate, NULL);
  for (int step = 0; step < STEPS; ++step) {
    if (rank == 0) sem_post(&go);
    laggard_begin(work); burn((rank == 0 ? 2.0 : 4.0) / STEPS); laggard_end(work);
    if (rank == 1) sem_post(&go);
    laggard_begin(halo); sem_wait(&done); laggard_end(halo);
    laggard_step();
  }
  pthread_join(thread, NULL);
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
}""", "-DSTEPS=100", f"-DPOLLS={int(not CONTROL)}", *RECORDER)
run([*mpirun(2), "./app"])
errors = {region["name"]: region.get("sampling_error_ns", 0) for region in lines("info", "t.lag")[0]["regions"]}
print(errors)
doubt = errors.get("MPI on other threads in solve", 0)
verdict(errors["solve"] >= doubt / 2, f"an error of about {doubt} ns for solve, as for its wait", errors["solve"])
