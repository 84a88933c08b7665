#!/usr/bin/python3
"""A recording call sleeps while the kernel moves the pages of its ring.

This limit is inherent. The script checks that no call sleeps once the pages have arrived.
Trigger: compaction moves pages, but is ordered for a whole machine. So a second thread has the kernel move just this
ring's, into a huge page (MADV_COLLAPSE, from Linux 6.1). It takes two cores. CONTROL=1 only maps them.
"""
import tempfile

from lib.programs import CONTROL, RECORDER, build, call, figures, give_up, verdict

build(
    r"""
#include <fcntl.h>
#include <laggard/laggard.h>
#include <sys/mman.h>
#include <sys/resource.h>
enum { kHugePage = 2 << 20, kCollapse = 25 };
static volatile int is_recording, is_moving = MOVES, is_over, has_moved;
static void* move_pages(void* path) {
  char* room = mmap(0, 2 * kHugePage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  room += -(size_t)room % kHugePage;
  mmap(room, kHugePage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, open(path, O_RDWR), 0);
  while (!is_recording) {}
  has_moved = MOVES && madvise(room, kHugePage, kCollapse) == 0;
  is_moving = 0;
  usleep(10000);
  is_over = 1;
  return 0;
}
static long sleeps(void) { struct rusage usage; getrusage(RUSAGE_THREAD, &usage); return usage.ru_nvcsw; }
int main(int c, char** v) {
  pthread_t thread;
  if (laggard_init(0, 1) != LAGGARD_OK) return 1;
  const int solve = laggard_region("solve", LAGGARD_WORK);
  pthread_create(&thread, 0, move_pages, v[1]);
  usleep(10000);
  for (is_recording = 1; is_moving;) laggard_begin(solve), laggard_end(solve), laggard_step();
  const long before = sleeps();
  while (!is_over) laggard_begin(solve), laggard_end(solve), laggard_step();
  printf("= sleeps %ld\n= moved %d\n", sleeps() - before, has_moved);
}""",
    f"-DMOVES={int(not CONTROL)}",
    *RECORDER,
    compiler="cc",
)
runs = []
for _ in range(10):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as rings:
        done = call(["./app", f"{rings}/0.ring"], LAGGARD_RINGS=rings, LAGGARD_RING_BYTES=str(4 << 20))
    runs.append(figures(done.stdout) or give_up(done.stderr))
slept, moved = (sum(own[name] > 0 for own in runs) for name in ("sleeps", "moved"))
verdict(slept == 0, "no sleep after the move", f"sleep in {slept} of {len(runs)} runs; the pages moved in {moved}")
