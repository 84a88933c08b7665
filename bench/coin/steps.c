// Is preloaded into each rank, before any tool. It notes when each step begins. From a given step
// on, a coin says whether a step's MPI calls pass through the tool or go straight to MPI. coin.py
// builds it with these macros:
//
//   STEP         A function that the program calls in each step, from another file or library.
//   STEP_CALLS   How often it does.
//   TOSS_FROM    The first step that has a coin.
//   PLANTED      A share of the run that is lost on purpose, on the beats and again in the calls.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#ifndef STEP  // As for the metronome.
#define STEP MPI_Barrier
#define STEP_IS_OF_MPI
#define STEP_CALLS 1
#define TOSS_FROM 20000
#define PLANTED 0.0
#endif

#ifndef TOSS_FROM  // For linters.
#define STEP_CALLS 1
#define TOSS_FROM 1000
#define PLANTED 0.003
#endif

// No function here has more arguments, and none has a floating-point one.
#define PARAMETERS \
  long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long k, long l
#define ARGUMENTS a, b, c, d, e, f, g, h, i, j, k, l
#define TEXT(name) #name
#define TEXT_OF(macro) TEXT(macro)

typedef long (*Function)(PARAMETERS);

enum { kMostSteps = 1 << 19 };
static const int64_t kBeatNs = 1280000000;

static int64_t begins_ns[kMostSteps];
static int64_t steps, calls, planted_beat;
static int goes_straight;

static int64_t now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * (int64_t)1000000000 + now.tv_nsec;
}

// As in src/model/beat.h.
static int toss(uint64_t number) {
  const uint64_t golden_ratio = 0x9e3779b97f4a7c15, mixed = number % (1 << 30) * golden_ratio;
  return (int)((mixed ^ mixed >> 32) * golden_ratio >> 63);
}

static void plant(int64_t ns) {
  const int64_t beat = ns / kBeatNs;
  double lost_ns = 0;
  if (steps < TOSS_FROM && beat > planted_beat && ns % kBeatNs >= toss(beat) * kBeatNs / 5) {
    planted_beat = beat;
    lost_ns = PLANTED * kBeatNs;
  } else if (steps > TOSS_FROM && !goes_straight) {
    const int half = TOSS_FROM / 2;
    lost_ns = PLANTED * (double)(begins_ns[TOSS_FROM] - begins_ns[half]) / half;
  }
  while ((double)(now_ns() - ns) < lost_ns) continue;
}

static void count_call(void) {
  if (calls++ % STEP_CALLS != 0 || steps == kMostSteps) return;
  if (steps == 0) memset(begins_ns, 0, sizeof begins_ns);  // So that no later step takes a fault.
  goes_straight = steps >= TOSS_FROM && toss(steps);
  begins_ns[steps++] = now_ns();
  if (PLANTED > 0) plant(begins_ns[steps - 1]);
}

// It jumps on, so a tool sees the program as the caller.
#define GATE(name, straight_name)                                          \
  long name(PARAMETERS) {                                                  \
    static Function ways[2];                                               \
    if (ways[0] == NULL) {                                                 \
      ways[1] = (Function)dlsym(RTLD_NEXT, straight_name);                 \
      ways[0] = (Function)dlsym(RTLD_NEXT, TEXT_OF(name));                 \
    }                                                                      \
    if (__builtin_strcmp(TEXT_OF(name), TEXT_OF(STEP)) == 0) count_call(); \
    return ways[goes_straight](ARGUMENTS);                                 \
  }
#define MPI_GATE(name) GATE(MPI_##name, "PMPI_" #name)

#ifndef STEP_IS_OF_MPI
GATE(STEP, TEXT_OF(STEP))
#endif
MPI_GATE(Allgather)
MPI_GATE(Allreduce)
MPI_GATE(Alltoall)
MPI_GATE(Alltoallv)
MPI_GATE(Barrier)
MPI_GATE(Bcast)
MPI_GATE(Gather)
MPI_GATE(Irecv)
MPI_GATE(Isend)
MPI_GATE(Recv)
MPI_GATE(Reduce)
MPI_GATE(Send)
MPI_GATE(Sendrecv)
MPI_GATE(Wait)
MPI_GATE(Waitall)
MPI_GATE(Waitany)
MPI_GATE(Waitsome)

__attribute__((destructor)) static void save(void) {
  if (steps == 0) return;
  char name[32];
  snprintf(name, sizeof name, "%s.steps", getenv("OMPI_COMM_WORLD_RANK"));
  FILE* file = fopen(name, "w");
  fwrite(begins_ns, sizeof *begins_ns, steps, file);
  fclose(file);
}
