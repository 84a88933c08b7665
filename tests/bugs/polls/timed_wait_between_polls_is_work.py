#!/usr/bin/python3
"""A loop that polls and naps in a timed wait is booked as work, so a fourfold imbalance reads as balanced.

Trigger: plain use. Between its MPI_Test calls the rank rests in pthread_cond_timedwait, as C++'s wait_for does.
Python's Event.wait and queue.get (sem_clockwait) and asyncio.sleep (epoll_wait) are the same.
CONTROL=1 naps with usleep.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t news = PTHREAD_COND_INITIALIZER;
static void rest(void) {
  struct timespec until; clock_gettime(CLOCK_REALTIME, &until);
  if ((until.tv_nsec += 1000000) >= 1000000000) until.tv_nsec -= 1000000000, ++until.tv_sec;
  pthread_mutex_lock(&lock); pthread_cond_timedwait(&news, &lock, &until); pthread_mutex_unlock(&lock);
}
int main(int c, char** v) {
  int rank, sleeps = atoi(v[1]); double waited = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 100; ++step) {
    MPI_Request request; int done;
    burn(rank == 1 ? 0.04 : 0.01);
    waited -= now();
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) sleeps ? (void)usleep(1000) : rest();
    waited += now();
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
sums, waited = seconds(0), figures(done.stdout)["waited"]
show(sums)
wait = of_kind(sums, "wait")
verdict(wait > 0.5 * waited, f"rank 0 to have {waited:.2f} s of waits", f"{wait:.2f} s")
