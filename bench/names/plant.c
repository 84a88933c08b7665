/* Slows functions of a program's shared libraries down, by standing in front of them. plantings.py
 * defines PLANTINGS, which says when each is slow, on which rank and how. Build it with -O2, so
 * that each ends in a jump. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#ifndef PLANTINGS
#define PLANTINGS PLANT(0, example, 1, 0, 0, 1e10, 0.3)
#endif

struct Planting {
  const char* symbol;
  int rank, sleeps;
  double begin, end, share; /* Seconds since the epoch, and the share that it adds to the run. */
  double last, debt;
};

#define PLANT(number, symbol, ...) {#symbol, __VA_ARGS__, 0, 0},
static struct Planting plantings[] = {PLANTINGS};
#undef PLANT

static int rank = -1;
static long* calls; /* Of each function that has no rank, in a file. */
static __thread int is_main_thread;

static inline __attribute__((always_inline)) double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

/* This is part of the function itself, so that the time is truly that function's. */
static inline __attribute__((always_inline)) void delay(struct Planting* planting) {
  if (!is_main_thread) return;
  if (planting->rank < 0 && now() > planting->begin) ++calls[planting - plantings];
  if (planting->rank != rank) return;
  const double entered = now();
  const int is_due = entered > planting->begin && entered < planting->end;
  if (is_due && planting->last != 0) planting->debt += planting->share * (entered - planting->last);
  planting->last = entered;
  if (!is_due || planting->debt < 200e-6) return;
  if (planting->sleeps) usleep(planting->debt * 1e6);
  while (now() < entered + planting->debt) {
    for (volatile int i = 0; i < 1000; ++i) continue;
  }
  planting->last = now();
  planting->debt -= planting->last - entered;
}

static __attribute__((constructor)) void start(void) {
  char name[32];
  const char* number = getenv("OMPI_COMM_WORLD_RANK");
  rank = number != NULL ? atoi(number) : 0;
  snprintf(name, sizeof name, "calls.%d", rank);
  const int file = open(name, O_RDWR | O_CREAT, 0600);
  is_main_thread = ftruncate(file, sizeof plantings) == 0;
  calls = mmap(NULL, sizeof plantings, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

/* Whatever arguments a function has pass through these, in registers and on the stack. */
#define FOUR(type, name) type name##0, type name##1, type name##2, type name##3
#define ARGUMENTS(word, real)                                                               \
  FOUR(word, a), FOUR(word, b), FOUR(word, c), FOUR(word, d), FOUR(word, e), FOUR(word, f), \
      FOUR(real, x), FOUR(real, y)
#define PLANT(number, symbol, ...)                \
  void symbol(ARGUMENTS(long, double)) {          \
    static void (*next)(ARGUMENTS(long, double)); \
    if (next == NULL) next = find(#symbol);       \
    delay(&plantings[number]);                    \
    next(ARGUMENTS(, ));                          \
  }

static void* find(const char* symbol) {
  void* found = dlsym(RTLD_NEXT, symbol);
  return found != NULL ? found : dlsym(dlopen(getenv("PLANTED_LIBRARY"), RTLD_LAZY), symbol);
}
PLANTINGS
