/* calendar SECONDS: one rank whose calendar is set by so much early in its run. Later a burst of
 * steps fills its ring. It sleeps for 0.6 s in all. */
#include <laggard/laggard.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long ahead_seconds;

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += ahead_seconds;
  return result;
}

static void take_steps(int count) {
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < count; ++step) {
    laggard_begin(solve);
    usleep(20000);
    laggard_end(solve);
    laggard_step();
  }
}

int main(int argc, char** argv) {
  if (argc != 2 || laggard_init(0, 1) != LAGGARD_OK) return 2;
  take_steps(5);
  ahead_seconds = atol(argv[1]);
  take_steps(5);
  for (int step = 0; step < 1000; ++step) laggard_step();
  take_steps(20);
  laggard_finish();
  return 0;
}
