/* Proves that recording makes no system call, allocation or page fault after set-up.
 *
 *     quiet STEPS [fork] [pause] [names]
 *
 * `fork` forks first, which write-protects all private memory. `pause` prints "ready" after set-up
 * and waits for a line. `names`, as the last, has each step name a new region. A system call kills
 * it with SIGSYS.
 */
#define _GNU_SOURCE
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#if __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#endif

#include "quiet.h"

enum { kRegions = 40 };

static long page_faults(void) {
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

/* The stack is the program's own, and the recorder needs under 1 KiB of it. */
static __attribute__((noinline)) void touch_own_memory(void) {
  volatile char stack[1024];
  for (size_t i = 0; i < sizeof stack; ++i) stack[i] = 0;
  allocations = 0;
#ifdef RSEQ_SIG
  /* The kernel writes there when the thread moves to another core. See rseq(2). */
  ((volatile struct rseq*)((char*)__builtin_thread_pointer() + __rseq_offset))->rseq_cs = 0;
#endif
}

static void name_region(int number) {
  const char name[] = {(char)('a' + number / 32), (char)('A' + number % 32), 0};
  if (laggard_region(name, LAGGARD_WORK) < 0) _exit(12);
}

static void record_step(int step) {
  laggard_label(step);
  for (int region = 0; region < kRegions; region += 2) {
    laggard_begin(region);
    laggard_begin_lasting(region + 1);
    laggard_end(region + 1);
    laggard_end(region);
  }
  laggard_add(laggard_region("region 7", LAGGARD_WORK), step % 2 == 0 ? 1 : 5000000000);
  laggard_count_set(laggard_count("cells"), step);
  laggard_count_add(laggard_count("splits"), 1);
  laggard_end(3);
  laggard_begin(4);
  laggard_step();
}

int main(int argc, char** argv) {
  const int steps = atoi(argv[1]);
  if (laggard_init(0, 1) != LAGGARD_OK) return 3;
  for (int region = 0; region < kRegions; ++region) {
    char name[16];
    snprintf(name, sizeof name, "region %d", region);
    laggard_region(name, LAGGARD_WORK);
  }
  laggard_count("cells");
  laggard_count("splits");
  for (int i = 2; i < argc; ++i) {
    if (strcmp(argv[i], "pause") == 0) puts("ready"), fflush(stdout), getchar();
    if (strcmp(argv[i], "fork") == 0 && fork() == 0) _exit(0);
  }
  wait(NULL);
  const int names = strcmp(argv[argc - 1], "names") == 0 ? 1024 - kRegions : 0;

  forbid_system_calls();
  page_faults();
  touch_own_memory();
  const long faults_before = page_faults();
  for (int step = 0; step < steps; ++step) {
    if (step < names) name_region(step);
    record_step(step);
  }
  const int faulted = page_faults() != faults_before;
  laggard_finish();
  _exit(faulted ? 10 : allocations != 0 ? 11 : 0);
}
