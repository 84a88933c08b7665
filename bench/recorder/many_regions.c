/* What counts cost, and how a step's cost and a ring's memory follow the regions that are entered.
 *
 *     cc -O2 -Iinclude bench/recorder/many_regions.c -Lbuild -llaggard -o many_regions
 *     LD_LIBRARY_PATH=build LAGGARD_RINGS=$(mktemp -d -p /dev/shm) ./many_regions NAMED ENTERED
 */
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>

enum { kSteps = 600, kCalls = 2000000, kCacheBytes = 8 << 20 };

static double now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return 1e9 * (double)now.tv_sec + (double)now.tv_nsec;
}

static int compare(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

static void print_times(const char* what, double* ns, int count) {
  qsort(ns, count, sizeof *ns, compare);
  printf("%s: median %.0f ns, 99%% %.0f ns\n", what, ns[count / 2], ns[count * 99 / 100]);
}

static void time_steps(const char* what, int named, int entered, int cleared_bytes) {
  static volatile char other_data[kCacheBytes];
  static double ns[kSteps];
  for (int step = 0; step < kSteps; ++step) {
    for (int i = 0; i < entered; ++i)
      laggard_begin(i * named / entered), laggard_end(i * named / entered);
    for (int i = 0; i < cleared_bytes; i += 64) ++other_data[i];
    now_ns();
    const double start_ns = now_ns();
    laggard_step();
    ns[step] = now_ns() - start_ns;
  }
  print_times(what, ns, kSteps);
}

static void time_call(const char* what, int (*call)(int, int64_t), int number) {
  const double start_ns = now_ns();
  for (int i = 0; i < kCalls; ++i) call(number, 1);
  printf("%s: %.1f ns\n", what, (now_ns() - start_ns) / kCalls);
}

int main(int argc, char** argv) {
  static double ns[1024];
  if (argc != 3 || atoi(argv[1]) > 1024 || laggard_init(0, 1) != LAGGARD_OK) return 1;
  const int named = atoi(argv[1]), entered = atoi(argv[2]);
  char text[4096];
  for (int region = 0; region < named; ++region) {
    snprintf(text, sizeof text, "Solver::routine_%d()", region);
    const double start_ns = now_ns();
    laggard_region(text, LAGGARD_WORK);
    ns[region] = now_ns() - start_ns;
  }
  print_times("naming", ns, named);
  time_steps("step", named, entered, 0);
  time_steps("cold step", named, entered, kCacheBytes);
  time_call("laggard_add", laggard_add, 0);
  time_call("laggard_count_add", laggard_count_add, laggard_count("splits"));
  time_call("laggard_count_set", laggard_count_set, laggard_count("cells"));
  struct stat ring;
  snprintf(text, sizeof text, "%s/0.ring", getenv("LAGGARD_RINGS"));
  if (stat(text, &ring) == 0) printf("ring: %.2f MB\n", (double)ring.st_blocks * 512 / 1e6);
}
