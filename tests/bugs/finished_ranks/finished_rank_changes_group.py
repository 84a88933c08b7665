#!/usr/bin/python3
"""A finished rank moves into the other component's group, if all ranks later share one phase, such as a checkpoint.

Trigger: ranks 0-5 work in `ocean` and 6-8 in `ice`. Rank 8 finishes after step 199. In steps 256-399 the others all
work in `checkpoint`, and then as before. `info` puts rank 8, which only ever ran `ice`, into the group `ocean`.
CONTROL=1 leaves out the checkpoint.
"""
import json

from lib.views import CONTROL, compile_c, laggard, main

APP = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), writes = atoi(argv[2]);
  laggard_set("windows", "steps");
  laggard_init(rank, 9);
  int own = laggard_region(rank < 6 ? "ocean" : "ice", LAGGARD_WORK);
  int checkpoint = laggard_region("checkpoint", LAGGARD_WORK);
  for (int step = 0; step < (rank == 8 ? 200 : 1500); ++step) {
    laggard_add(writes && step >= 256 && step < 400 ? checkpoint : own, 2000000);
    usleep(2000);
    laggard_step();
  }
  laggard_finish();
}
"""


def check():
    compile_c("cc", APP, recorder=True)
    laggard("run", "--out", "t.lag", "--", "sh", "-c", f"for r in $(seq 0 8); do ./app $r {1 - CONTROL} & done; wait")
    groups = {
        group["name"]: [rank for of in group["ranks"] for rank in range(of["first"], of["first"] + of["count"])]
        for group in json.loads(laggard("info", "t.lag", "--json"))["groups"]
    }
    expected = {"ocean": [0, 1, 2, 3, 4, 5], "ice": [6, 7, 8]}
    return groups == expected, expected, groups


main(check)
