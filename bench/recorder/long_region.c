/* Times the call that ends one long region, in each process:
 *
 *     build/laggard run -- mpirun --oversubscribe -n 40 build/long_region 3600
 */
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#include "laggard/laggard.h"

enum { kRegions = 40, kMicrosecondsBetweenRanks = 100000 };

static long now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static long faults_and_switches(void) {
  struct rusage use;
  getrusage(RUSAGE_SELF, &use);
  return use.ru_minflt + use.ru_majflt + use.ru_nvcsw + use.ru_nivcsw;
}

int main(int argc, char** argv) {
  if (argc != 2 || laggard_init(LAGGARD_AUTO, LAGGARD_AUTO) != LAGGARD_OK) {
    fputs("usage, under laggard run: long_region SECONDS\n", stderr);
    return 2;
  }
  for (int region = 0; region < kRegions; ++region) {
    char name[16];
    snprintf(name, sizeof name, "%d", region);
    laggard_region(name, LAGGARD_WORK);
  }
  laggard_step();
  laggard_begin(1);
  sleep(atoi(argv[1]));
  usleep(laggard_rank() * kMicrosecondsBetweenRanks);

  now_ns(); /* So that the clock's own first use is not counted. */
  const long before = faults_and_switches();
  const long start_ns = now_ns();
  laggard_end(1);
  const long ns = now_ns() - start_ns;
  printf("%ld ns, %ld page faults or switches\n", ns, faults_and_switches() - before);
  return 0;
}
