#!/usr/bin/python3
"""With --sum-steps, one laggard_recorder_skip shifts all later rows of that rank against the other ranks'.

Trigger: four handles hand in the same 80 rows, every twentieth heavy; --sum-steps 4; rank 1 skips step 1. Its later
sums then cover steps 2-5, 6-9 and so on, beside the others' 4-7, 8-11, and are saved as exact.
CONTROL=1 skips step 3, which is the last of its sum.
"""
import collections

from lib.programs import CONTROL, RECORDER, build, give_up, rows, run, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_recorder* ranks[4];
  for (int rank = 0; rank < 4; ++rank) {
    laggard_options options = {.rank = rank, .size = 4};
    if (laggard_recorder_open(&options, &ranks[rank])) return 1;
    laggard_recorder_region(ranks[rank], "solve", LAGGARD_WORK);
  }
  for (int step = 0; step < 80; ++step) {
    const int64_t ns = step % 20 == 18 ? 900000000 : 100000000;
    for (int rank = 0; rank < 4; ++rank) {
      if (rank == 1 && step == atoi(v[1])) laggard_recorder_skip(ranks[rank]);
      else laggard_recorder_row(ranks[rank], &ns, 1);
    }
  }
  for (int rank = 0; rank < 4; ++rank) laggard_recorder_close(ranks[rank]);
}""",
    *RECORDER,
    compiler="cc",
)
print(run(["./app", "3" if CONTROL else "1"], "--sum-steps", "4").stderr)
values = collections.defaultdict(list)
for row in rows():
    if row["ns"]:
        values[row["rank"]].append(round(int(row["ns"]) / 1e9, 1))
if not values["0"]:
    give_up("nothing was saved")
verdict(values["1"] == values["0"], f"rank 1's saved sums to be rank 0's, {values['0']}", values["1"])
