/* paces MODE [SECONDS]: one rank of a program whose steps are not equal, ordinary and endless.
 * Ranks keep in time by the wall clock, so it needs no MPI. Times that tests check exactly are
 * added. */
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int work, wait;

static double seconds_on(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

/* `count` turns of `ms` each. It adds 1,000 ns to "turns" in each, and ends a step after every
 * `turns_a_step` of them, or never if that is 0. */
static void take_turns(int count, int ms, int turns_a_step) {
  const int turns = laggard_region("turns", LAGGARD_WORK);
  const double start = seconds_on(CLOCK_MONOTONIC);
  for (int turn = 1; turn <= count; ++turn) {
    laggard_begin(work);
    usleep(ms * 500);
    laggard_end(work);
    laggard_begin(wait);
    const double left = start + turn * ms / 1e3 - seconds_on(CLOCK_MONOTONIC);
    if (left > 0) usleep((useconds_t)(left * 1e6));
    laggard_end(wait);
    laggard_add(turns, 1000);
    if (turns_a_step != 0 && turn % turns_a_step == 0) laggard_step();
  }
}

static void race(long steps) {
  const int turns = laggard_region("turns", LAGGARD_WORK);
  for (long step = 0; step < steps; ++step) {
    laggard_add(turns, 1000);
    laggard_step();
  }
}

static void sleep_until(double unix_seconds) {
  const double left = unix_seconds - seconds_on(CLOCK_REALTIME);
  if (left > 0) usleep((useconds_t)(left * 1e6));
}

/* From that time on: equal steps, a burst, equal steps again, and unequal ones. 50 s in all. */
static void pass_seasons(double start, int is_ocean) {
  sleep_until(start);
  take_turns(800, 10, 10);
  race(200000);
  sleep_until(start + 12);
  take_turns(2400, 10, 10);
  take_turns(1400, 10, is_ocean ? 40 : 10);
}

static void hang(void) {
  laggard_begin(work);
  puts("hanging");
  fflush(stdout);
  while (1) pause();
}

int main(int count, char** words) {
  const char* mode = words[1];
  const double seconds = count > 2 ? atof(words[2]) : 2;
  const int turns = strcmp(mode, "seasons") == 0 ? 0 : (int)(seconds * 100);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int second_half = 2 * laggard_rank() >= laggard_size();
  const int serves = strcmp(mode, "served") == 0 && laggard_rank() == laggard_size() - 1;
  const int is_ocean = strcmp(mode, "coupled") == 0 && second_half;
  work = laggard_region(serves ? "write" : is_ocean ? "ocean" : "air", LAGGARD_WORK);
  wait = laggard_region("couple", LAGGARD_WAIT);

  if (strcmp(mode, "coupled") == 0) take_turns(turns, 10, is_ocean ? 4 : 1);
  if (strcmp(mode, "served") == 0) take_turns(turns, 10, !serves);
  if (strcmp(mode, "uneven") == 0) take_turns(turns, second_half ? 10 : 4, 1);
  if (strcmp(mode, "seasons") == 0) pass_seasons(seconds, second_half);
  if (strcmp(mode, "parting") == 0) {
    take_turns(turns, 10, 1);
    take_turns(turns, 10, second_half ? 4 : 1);
  }
  if (strcmp(mode, "brisk") == 0) take_turns(10 * turns, 1, 1);
  if (strcmp(mode, "burst") == 0) {
    race(1000000);
    take_turns(turns, 10, 1);
  }
  if (strcmp(mode, "stepless") == 0 || strcmp(mode, "hang") == 0) {
    take_turns(turns, 10, strcmp(mode, "hang") == 0 ? 10 : 0);
    hang();
  }
  laggard_finish();
  return 0;
}
