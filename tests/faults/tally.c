/* A rank that keeps its own books, for check_tallies.py.
 *
 *     tally FOLDER SEED START SEASONS
 *
 * It takes a turn every 20 ms from the Unix time START. In each it times some sleep as `solve`,
 * adds a random amount to `tally`, and notes both in FOLDER/RANK.turns. It stops before the turn
 * whose number appears in FOLDER/last_turn. Each letter of SEASONS says who ends a step after each
 * turn for 8 s, and the last one holds for ever: `a`ll ranks, the `e`ven ones, the `o`dd ones or
 * `n`one. With `f`, all end many `f`ast steps.
 */
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kTurnUs = 20000, kSeasonTurns = 400, kLongTurnEvery = 4000, kLongTurnUs = 700000 };
enum { kFastSteps = 300 };

/* Past the C library, where wrong_clock.c may lie. */
static long long read_ns(clockid_t clock) {
  struct timespec now;
  syscall(SYS_clock_gettime, clock, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int is_last(long turn) {
  FILE* const order = fopen("last_turn", "r");
  if (order == NULL) return 0;
  long last = 0;
  const int known = fscanf(order, "%ld", &last) == 1;
  fclose(order);
  return known && turn >= last;
}

static int steps_after(const char* seasons, long turn, int rank) {
  const size_t index = (size_t)turn / kSeasonTurns, last = strlen(seasons) - 1;
  const char season = seasons[index < last ? index : last];
  if (season == 'f') return kFastSteps;
  return season == 'a' || season == (rank % 2 ? 'o' : 'e');
}

static void sleep_until(long long unix_ns) {
  const long long left_ns = unix_ns - read_ns(CLOCK_REALTIME);
  if (left_ns > 0) usleep((useconds_t)(left_ns / 1000));
}

int main(int count, char** words) {
  if (count != 5 || chdir(words[1]) != 0) return 2;
  const long long start_ns = (long long)(atof(words[3]) * 1e9);
  sleep_until(start_ns);
  if (laggard_init(LAGGARD_AUTO, LAGGARD_AUTO) != LAGGARD_OK) return 3;
  const int rank = laggard_rank();
  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int tally = laggard_region("tally", LAGGARD_WORK);
  const int halo = laggard_region("halo", LAGGARD_WAIT);
  char name[32];
  snprintf(name, sizeof name, "%d.turns", rank);
  FILE* const books = fopen(name, "w");
  setlinebuf(books);
  srand48(atol(words[2]) + rank);

  long steps = 0;
  for (long turn = 0; !is_last(turn); ++turn) {
    const long long before = read_ns(CLOCK_MONOTONIC);
    laggard_begin(solve);
    const long long begun = read_ns(CLOCK_MONOTONIC);
    usleep((useconds_t)(lrand48() % kLongTurnEvery ? lrand48() % (kTurnUs / 2) : kLongTurnUs));
    const long long done = read_ns(CLOCK_MONOTONIC);
    laggard_end(solve);
    const long long after = read_ns(CLOCK_MONOTONIC);

    const long amount = 1 + lrand48() % (1 << 24);
    const long long earliest = read_ns(CLOCK_REALTIME);
    laggard_begin(halo);
    laggard_add(tally, amount);
    fprintf(books, "%ld %ld %lld %lld %lld %lld\n", steps, amount, earliest,
            read_ns(CLOCK_REALTIME), done - begun, after - before);
    sleep_until(start_ns + (turn + 1) * kTurnUs * 1000LL);
    laggard_end(halo);
    for (int left = steps_after(words[4], turn, rank); left > 0; --left, ++steps) laggard_step();
  }
  fputs("finished\n", books);
  laggard_finish();
  return 0;
}
