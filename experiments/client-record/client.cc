/* One rank that records known times, and keeps a book of what it recorded and when.
 *
 *     client BOOK RANK SIZE
 *
 * The book is a shared file that books.py has made. It holds the rank's orders too. */
#include <fcntl.h>
#include <laggard/laggard.h>
#include <sys/mman.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <ctime>
#include <string>

constexpr int kKnownRegions = 5, kMostTurns = 65536, kTallyNs = 1000, kRanksInATally = 8;
enum { kFinish, kExitZero, kExitOne, kKill, kSegfault };

struct Book {
  /* The orders. */
  int64_t start_ns, period_ns, last_turn, how, hold_turn, stepless_from, stepless_until, tallies;
  /* The record. */
  int64_t opened_ns, turns, ended_ns;
  int64_t added_ns[kMostTurns][2]; /* Before and after each turn's additions. */
};

static int64_t now_ns(void) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

/* books.py has the same function. */
static int64_t known_ns(int64_t rank, int64_t turn, int64_t region) {
  int64_t noise = (rank * 7919 + turn * 104729 + region * 1299709) % 1000003;
  noise = noise * noise % 1000003;
  return (((1000000 + noise) * (noise % 97 == 0 ? 12 : 4)) >> (2 * region)) + rank;
}

static int end_as(int64_t how) {
  if (how == kFinish) laggard_finish();
  if (how == kKill) raise(SIGKILL);
  if (how == kSegfault) raise(SIGSEGV);
  return how == kExitOne;
}

int main(int count, char** words) {
  if (count != 4) return 2;
  void* mapping =
      mmap(nullptr, sizeof(Book), PROT_READ | PROT_WRITE, MAP_SHARED, open(words[1], O_RDWR), 0);
  const int rank = std::stoi(words[2]);
  if (mapping == MAP_FAILED || laggard_init(rank, std::stoi(words[3])) != 0) return 2;
  volatile Book* book = static_cast<Book*>(mapping);
  book->opened_ns = now_ns();

  /* So few ranks share a tally that its list of the slowest has each one's exact count. */
  char name[32];
  int known[kKnownRegions];
  int tally[2] = {-1, -1};
  for (int i = 0; i < kKnownRegions; ++i) {
    snprintf(name, sizeof name, "known%d", i);
    known[i] = laggard_region(name, i == 1 ? LAGGARD_WAIT : LAGGARD_WORK);
  }
  for (int i = 0; i < 2 && book->tallies; ++i) {
    snprintf(name, sizeof name, "%s%d", i ? "after" : "before", rank / kRanksInATally);
    tally[i] = laggard_region(name, LAGGARD_WORK);
  }
  const int solve = laggard_region("solve", LAGGARD_WORK);

  int64_t steps = 0;
  for (int64_t turn = 0; turn < kMostTurns; ++turn) {
    if (turn >= book->last_turn && book->how <= kExitZero) break;
    book->added_ns[turn][0] = now_ns();
    if (book->tallies) laggard_add(tally[0], kTallyNs);
    for (int i = 0; i < kKnownRegions; ++i) laggard_add(known[i], known_ns(rank, turn, i));
    if (book->tallies) laggard_add(tally[1], kTallyNs);
    book->added_ns[turn][1] = now_ns();
    laggard_begin(solve);
    while (turn == book->hold_turn && turn < book->last_turn) usleep(20000);
    const int64_t rest_ns = book->start_ns + (turn + 1) * book->period_ns - now_ns();
    if (rest_ns > 0) usleep(static_cast<useconds_t>(rest_ns / 1000));
    if (turn >= book->last_turn && book->how > kExitZero) break;
    laggard_end(solve);
    if (turn < book->stepless_from || turn >= book->stepless_until) {
      for (; steps <= turn; ++steps) laggard_step();
    }
    book->turns = turn + 1;
  }
  book->ended_ns = now_ns();
  return end_as(book->how);
}
