#!/usr/bin/python3
"""After a region's kind has been settled late, a live viewer goes on picturing and ordering total work by the old kind.

Promise: W2 (a cell is certainly within its bound), and journal/bugs/late_dispute_leaves_exact_totals_wrong.md.
Trigger: no fault. Rank 0 calls `io` work from the start, and the 15 others call it a wait from step 64 on. The page
looks at the first steps before then. CONTROL=1 does not look before the end.
Cause: only the sketches' key knows has_outdated_totals. Library::planes_ and Orderings::by_slowness_ keep what they
made with the old kinds.
"""
import json
import struct
import subprocess
import urllib.request

from lib.stores import CONTROL, Stores, main, wait_until

PROGRAM = r"""
#include <laggard/laggard.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  for (int rank = 0; rank < 16; ++rank) {
    if (fork()) continue;
    laggard_init(rank, 16);
    int solve = laggard_region("solve", LAGGARD_WORK);
    for (int step = 0; step < 128; ++step) {
      while (step == 64 && access("go", F_OK)) usleep(10000);
      laggard_add(solve, (10 + rank) * 1000000);
      if (rank == 0 || step >= 64) laggard_add(laggard_region("io", rank ? LAGGARD_WAIT : LAGGARD_WORK), 50000000);
      usleep(2000);
      laggard_step();
    }
    laggard_finish();
    return 0;
  }
  while (wait(NULL) > 0) continue;
  return 0;
}
"""
PICTURE = "api/picture?first_step=0&columns=1&column_steps=32&first_lane=0&rows=16&row_lanes=1&source=tiles"


def get(url):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60).read()


def look(url):
    """Rank 0's total work in ms, its bound, and its place by slowness."""
    picture = get(url + PICTURE)
    length, = struct.unpack_from("<I", picture)
    ns, = struct.unpack_from("<f", picture, 4 + length)
    order = json.loads(get(url + "api/order?order=slowness&ordered=0-31"))
    return ns / 1e6, json.loads(picture[4:4 + length])["error_ns"] / 1e6, order[0]


def case(laggard):
    stores = Stores(laggard)
    job = stores.start_job([laggard.build_program(source=PROGRAM)], block_steps=32)
    wait_until(lambda: stores.saved() == 64, 30, "the first steps")
    viewer = subprocess.Popen([laggard.path, "view", "tide", "--cluster", stores.file], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    url = viewer.stdout.readline().strip()
    if not CONTROL:
        look(url)
    open("a/go", "w").close()
    job.wait(60)
    wait_until(lambda: json.loads(get(url + "api/run"))["state"] == "finished", 20, "the viewer to see the end")
    assert json.loads(get(url + "api/run"))["regions"][1]["kind"] == "wait"
    ms, error_ms, place = look(url)
    return abs(ms - 10) <= error_ms and place == 15, (
        f"expected 10 ms of work for rank 0, and place 15; came {ms:.1f} +- {error_ms:.1f} ms, and place {place}")


main(case)
