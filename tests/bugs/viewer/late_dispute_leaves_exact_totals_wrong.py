#!/usr/bin/python3
"""If a region's kind is settled only in a later block, earlier steps' total work leaves it out, and is called exact.

Promises: "If ranks disagree on whether a region is a wait, most win" (docs/groups.md), which `report` words as "It
    counts as work on all"; W2, figures marked exact are exact; `slowest` is exact without an `error_ns`.
Trigger: rank 0 calls `io` a wait from the start. The others first name it at step 130, as work. With CONTROL=1
    they name it at the start, and first spend time in it at step 130 all the same.
Cause: a column takes the kind of the last block that disputes it (Trace::add_columns), but each block's stored total
    work follows that block's own kinds. Readers pass it on as exact, while weights and the regions' lists count `io`.
"""

import json

from lib.views import CONTROL, compile_c, get, laggard, main, viewer

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  for (int rank = 0; rank < atoi(argv[2]); ++rank) {
    if (fork()) continue;
    laggard_init(rank, atoi(argv[2]));
    if (atoi(argv[1])) laggard_region("io", rank == 0);
    for (int step = 0; step < 200; ++step) {
      usleep(15000);
      laggard_add(laggard_region("solve", LAGGARD_WORK), 5000000 + 1000 * rank);
      if (rank == 0 || step >= 130) laggard_add(laggard_region("io", rank == 0), 8000000);
      laggard_step();
    }
    laggard_finish();
    return 0;
  }
  while (wait(NULL) > 0) continue;
  return 0;
}
"""


def is_right(ranks):
    """Lists of up to ten ranks hold them all, and so stay exact."""
    trace = f"{ranks}.lag"
    laggard("run", "--no-mpi", "--out", trace, "--", "./app", int(CONTROL), ranks)
    kinds = {region["name"]: region["kind"] for region in json.loads(laggard("info", trace, "--json"))["regions"]}
    assert kinds["io"] == "work", kinds
    listed = json.loads(laggard("slowest", trace, "--total", "--steps", 10, "--json"))
    with viewer(trace) as url:
        shown = get(f"{url}api/step?step=10")
    error_ns = listed.get("error_ns", 0)
    print(listed, shown)
    return (
        all(of["ranks"][0] == 0 and abs(of["ns"][0] - 13000000) <= error_ns for of in (listed, shown))
        and listed["sum_ns"] == 8000000 + sum(5000000 + 1000 * rank for rank in range(ranks))
        and shown["exact"] == (error_ns == 0) == (CONTROL or ranks <= 10)
    )


def check():
    compile_c("cc", PROGRAM, recorder=True)
    wrong = [ranks for ranks in (4, 12) if not is_right(ranks)]
    return not wrong, "rank 0 as the slowest in step 10 with 13000000 ns, since io is work", f"others of {wrong} ranks"


main(check)
