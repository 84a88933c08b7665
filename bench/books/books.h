/* What the programs of seeded_programs.py are made of. Each keeps its own books with a stopwatch.
 */
#define _GNU_SOURCE 1
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/select.h>
#include <time.h>
#include <unistd.h>

#define APART __attribute__((noinline))
#define INLINE static inline __attribute__((always_inline))

#ifdef OWN_REGIONS
#include <laggard/laggard.h>
#define BEGIN(name) laggard_begin(laggard_region(name, LAGGARD_WORK))
#define END(name) laggard_end(laggard_region(name, LAGGARD_WORK))
#else
#define BEGIN(name)
#define END(name)
#endif

static int rank;
static double waited, handed_over;
static volatile double sink = 1;

INLINE double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

/* A function that computes or blocks for so long, and the sum of its time. */
#define FUNCTION(name, salt)                                       \
  static double spent_in_##name;                                   \
  APART void name(double seconds, int blocks) {                    \
    BEGIN(#name);                                                  \
    const double begun = now();                                    \
    if (blocks) usleep(seconds * 1e6);                             \
    while (now() < begun + seconds) {                              \
      for (int i = 0; i < 1000; ++i) sink = sink * 0.999 + (salt); \
    }                                                              \
    spent_in_##name += now() - begun;                              \
    END(#name);                                                    \
  }

#define WAIT(name, ...)           \
  APART void name(int argument) { \
    BEGIN("exchange");            \
    waited -= now();              \
    __VA_ARGS__;                  \
    waited += now();              \
    END("exchange");              \
  }

INLINE void nap(int way) {
  struct timespec moment = {0, 300000};
  struct timeval same = {0, 300};
  if (way == 1) usleep(100);
  if (way == 2) nanosleep(&moment, NULL);
  if (way == 3) select(0, NULL, NULL, NULL, &same);
  if (way == 4) sched_yield();
}

WAIT(meet, MPI_Barrier(MPI_COMM_WORLD))
WAIT(sum_up, MPI_Allreduce(MPI_IN_PLACE, &argument, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD))
WAIT(probe, MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &argument, MPI_STATUS_IGNORE))
WAIT(poll_for_others, MPI_Request request; MPI_Ibarrier(MPI_COMM_WORLD, &request);
     for (int done; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) nap(argument))

static void* meet_on_thread(void* unused) {
  waited -= now();
  MPI_Barrier(MPI_COMM_WORLD);
  waited += now();
  return unused;
}

/* Starting and joining the thread are this rank's own work: other ranks wait for them. */
APART void hand_over(int argument) {
  BEGIN("exchange");
  handed_over -= now() - waited;
  pthread_t thread;
  pthread_create(&thread, NULL, meet_on_thread, &argument);
  pthread_join(thread, NULL);
  handed_over += now() - waited;
  END("exchange");
}
