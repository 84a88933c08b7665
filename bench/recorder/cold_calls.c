// Times recording calls after work that has emptied the caches, beside two floors. Each kind takes
// its turn in every round, so all meet the same machine. It fails if a call's 99th percentile
// passes the promised 10 us. Usage: LAGGARD_RINGS=FOLDER cold_calls [ROUNDS [REGIONS]]
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kWorkBytes = 128 << 20, kLineBytes = 64, kMostRounds = 10000 };
enum Kind { kNothing, kClock, kBegin, kEnd, kStep, kKinds };
static const char* const kNames[] = {"floor: an idle call", "floor: clock_gettime", "laggard_begin",
                                     "laggard_end", "laggard_step"};
static double us[kKinds][kMostRounds];

static double seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

// Reading this warms nothing that a call needs.
static inline double cycles(void) {
#ifdef __x86_64__
  __builtin_ia32_lfence();
  const unsigned long long now = __builtin_ia32_rdtsc();
  __builtin_ia32_lfence();
#else
  unsigned long long now;
  __asm__ volatile("isb; mrs %0, cntvct_el0; isb" : "=r"(now));
#endif
  return (double)now;
}

static int order(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

int main(int count, char** words) {
  const int rounds = count > 1 ? atoi(words[1]) : 400;
  if (rounds < 1 || rounds > kMostRounds || laggard_init(0, 1) != LAGGARD_OK) return 2;
  volatile char* const memory = calloc(kWorkBytes, 1);
  int region = 0;
  for (int number = count > 2 ? atoi(words[2]) : 40; number > 0; --number) {
    char name[32];
    snprintf(name, sizeof name, "region %d", number);
    region = laggard_region(name, LAGGARD_WORK);
    laggard_begin(region);
    laggard_end(region);
  }
  const double first_seconds = seconds(), first_cycles = cycles();
  for (int round = 0; round < rounds; ++round) {
    for (int kind = 0; kind < kKinds; ++kind) {
      for (int pass = 0; pass < 2; ++pass) {
        for (size_t at = 0; at < kWorkBytes; at += kLineBytes) ++memory[at];
      }
      const double before = cycles();
      if (kind == kNothing) laggard_rank();
      if (kind == kClock) seconds();
      if (kind == kBegin) laggard_begin(region);
      if (kind == kEnd) laggard_end(region);
      if (kind == kStep) laggard_step();
      us[kind][round] = cycles() - before;
    }
  }
  const double us_a_cycle = 1e6 * (seconds() - first_seconds) / (cycles() - first_cycles);
  int is_over = 0;
  puts("us at the median, 90%, 99% and the most");
  for (int kind = 0; kind < kKinds; ++kind) {
    double* const own = us[kind];
    qsort(own, rounds, sizeof *own, order);
    for (int round = 0; round < rounds; ++round) own[round] *= us_a_cycle;
    printf("%-22s %5.1f %5.1f %5.1f %5.1f\n", kNames[kind], own[rounds / 2], own[rounds * 9 / 10],
           own[rounds * 99 / 100], own[rounds - 1]);
    is_over |= kind >= kBegin && own[rounds * 99 / 100] > 10;
  }
  return is_over;
}
