/* What the MPI library adds to one call. Its MPI does nothing, so run it bare and traced:
 *
 *     build/bench_mpi_calls
 *     build/laggard run --mpi --out calls.lag -- build/bench_mpi_calls
 */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define APART __attribute__((noinline))

int MPI_Init(int* argc, char*** argv);
int MPI_Finalize(void);
int MPI_Barrier(int communicator);
int MPI_Test(int* request, int* done, void* status);

enum { kBatches = 2001, kCallsInBatch = 4096 };

static volatile int sink;

static APART void barrier_below(int frames) {
  frames > 0 ? barrier_below(frames - 1) : (void)MPI_Barrier(0);
  sink = 0;
}

/* Each bit of `path` chooses between two calls, which leave the stack equally deep. */
static APART void barrier_by_path(unsigned path, int bits) {
  if (bits == 0) {
    MPI_Barrier(0), sink = 0;
  } else if (path & 1) {
    barrier_by_path(path >> 1, bits - 1), sink = 1;
  } else {
    sink = 3, barrier_by_path(path >> 1, bits - 1), sink = 2;
  }
}

static void shallow(unsigned call) { (void)call, barrier_below(0); }
static void deep(unsigned call) { (void)call, barrier_below(20); }
static void paths_in_turn(unsigned call) { barrier_by_path(call, 6); }
static void paths_at_random(unsigned call) { barrier_by_path(call * call * 2654435761U >> 20, 3); }
static void poll_in_vain(unsigned call) {
  int request = 0, done;
  (void)call, MPI_Test(&request, &done, NULL);
}

static double now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return (double)now.tv_sec * 1e9 + (double)now.tv_nsec;
}

static int rising(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

static void measure(const char* name, void (*make_call)(unsigned)) {
  static double ns[kBatches];
  for (unsigned batch = 0; batch < kBatches; ++batch) {
    const double start_ns = now_ns();
    for (unsigned call = 0; call < kCallsInBatch; ++call) make_call(batch * kCallsInBatch + call);
    ns[batch] = (now_ns() - start_ns) / kCallsInBatch;
  }
  qsort(ns, kBatches, sizeof *ns, rising);
  printf("%6.1f ns  %s\n", ns[kBatches / 2], name);
}

/* After work that empties the caches and ends a tick, on 40 paths. */
static void measure_cold(void) {
  enum { kCalls = 400, kBytes = 64 << 20 };
  static volatile char memory[kBytes];
  static double ns[kCalls];
  for (int call = 0; call < kCalls; ++call) {
    for (const double start_ns = now_ns(); now_ns() - start_ns < 20e6;) {
      for (int byte = 0; byte < kBytes; byte += 64) ++memory[byte];
    }
    struct timespec before, after;
    clock_gettime(CLOCK_MONOTONIC, &before);
    clock_gettime(CLOCK_MONOTONIC, &before);
    barrier_below(30 + call % 40);
    clock_gettime(CLOCK_MONOTONIC, &after);
    ns[call] =
        (double)(after.tv_sec - before.tv_sec) * 1e9 + (double)(after.tv_nsec - before.tv_nsec);
  }
  qsort(ns, kCalls, sizeof *ns, rising);
  printf("%6.0f ns  with cold caches; 99 in 100 within %.0f, the longest %.0f\n", ns[kCalls / 2],
         ns[kCalls - kCalls / 100 - 1], ns[kCalls - 1]);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  measure("one path", shallow);
  measure("one path, 20 frames deeper", deep);
  measure("64 paths of one depth, in turn", paths_in_turn);
  measure("8 paths of one depth, at random", paths_at_random);
  measure("a poll that finds nothing", poll_in_vain);
  measure_cold();
  return MPI_Finalize();
}
