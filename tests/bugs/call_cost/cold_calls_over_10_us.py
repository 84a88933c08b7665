#!/usr/bin/python3
"""Recording calls take over 10 µs once the program's work has emptied the caches.

Trigger: 20 ms of writing through 128 MB before each call (CONTROL=1: through 4 KB, and no new sites). NEW_SITES=1
keeps those, and SHALLOW=1 makes their stack small. The script judges medians. It also prints what a bare
clock_gettime costs in that state.
"""
from lib.programs import CONTROL, WITH_MPI_LIBRARY, build, call, figures, mpirun, run, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <dlfcn.h>
#include <x86intrin.h>
enum { kTries = 120 };
static int frame_bytes;
static char* memory;
static size_t bytes;
static double us_a_cycle;
static void work(void) {
  for (double end = now() + 0.02; now() < end;)
    for (size_t i = 0; i < bytes; i += 64) ++memory[i];
}
static void evict(void) {
  work();
  for (size_t i = 0; i < bytes; i += 64) ++memory[i];
}
static int order(const void* a, const void* b) { return (*(double*)a > *(double*)b) - (*(double*)a < *(double*)b); }
#define MEASURE(name, before, call, after)                             \
  {                                                                    \
    double us[kTries];                                                 \
    for (int i = 0; i < kTries; ++i) {                                 \
      before;                                                          \
      evict();                                                         \
      _mm_lfence();                                                    \
      long long t = __rdtsc();                                         \
      _mm_lfence();                                                    \
      call;                                                            \
      _mm_lfence();                                                    \
      us[i] = (__rdtsc() - t) * us_a_cycle;                            \
      after;                                                           \
    }                                                                  \
    qsort(us, kTries, sizeof *us, order);                              \
    printf("= %s %f %f\n", name, us[kTries / 2], us[kTries * 9 / 10]); \
  }
__attribute__((noinline)) void deeper(int by, int (*start)(int, MPI_Request*), double* us) {
  volatile char frame[(frame_bytes) + 16 * by];
  frame[0] = 0;
  MPI_Request none;
  long long t = __rdtsc();
  _mm_lfence();
  start(0, &none);
  _mm_lfence();
  *us = (__rdtsc() - t) * us_a_cycle;
  frame[1] = 0;
}
int main(int c, char** v) {
  frame_bytes = getenv("SHALLOW") ? 16 : 16384;
  bytes = atol(v[1]);
  memory = calloc(bytes, 1);
  MPI_Init(&c, &v);
  double s = now();
  long long t = __rdtsc();
  usleep(100000);
  us_a_cycle = (now() - s) * 1e6 / (__rdtsc() - t);
  int r = 0;
  for (int i = 0; i < 40; ++i) {
    char name[9];
    sprintf(name, "r%d", i);
    r = laggard_region(name, 0);
  }
  int (*own)(int, MPI_Request*) = dlsym(dlopen(v[2], RTLD_NOW | RTLD_NOLOAD), "PMPI_Startall");
  MPI_Request none;
  double unused;
  MEASURE("bare:clock_gettime", , now(), )
  MEASURE("bare:MPI_Startall", , own(0, &none), )
  MEASURE("laggard_end", laggard_begin(r), laggard_end(r), )
  MEASURE("laggard_step", , laggard_step(), )
  MEASURE("MPI_Startall", , MPI_Startall(0, &none), )
  if (bytes > 4096 || getenv("NEW_SITES"))
    MEASURE("MPI_Startall_at_a_new_site", , deeper(kTries - i, MPI_Startall, &unused), )
  MPI_Finalize();
}""",
    *WITH_MPI_LIBRARY,
    "-ldl"
)
library = next(word for word in call(["ldd", "./app"]).stdout.split() if word.startswith("libmpi"))
text = run([*mpirun(1), "./app", "4096" if CONTROL else str(128 << 20), library]).stdout
print("call, median and 90th percentile in µs\n" + text)
own = figures(text)
slow = {
    name: round(us - own["bare:MPI_Startall"] * name.startswith("MPI"), 1)
    for name, us in own.items()
    if not name.startswith("bare")
}
verdict(max(slow.values()) <= 10, "medians of at most 10 µs, beyond MPI's own time", slow)
