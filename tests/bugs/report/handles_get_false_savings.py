#!/usr/bin/python3
"""For rows handed in through handles, a threefold imbalance "would save 0 ns" (without waits: 2,432% of the run).

Trigger: plain use of laggard_recorder_row, faster than the times that the rows hold: 50 steps of 20 or 60 ms.
CONTROL=1 hands the rows in at their true pace.
"""
import re
from lib.programs import CONTROL, RECORDER, build, run, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_recorder* ranks[4];
  for (int rank = 0; rank < 4; ++rank) {
    laggard_options options = {.rank = rank, .size = 4};
    if (laggard_recorder_open(&options, &ranks[rank])) return 1;
    laggard_recorder_region(ranks[rank], "solve", LAGGARD_WORK);
    laggard_recorder_region(ranks[rank], "halo", LAGGARD_WAIT);
  }
  for (int step = 0; step < 50; ++step) {
    if (atoi(v[1])) usleep(60000);
    for (int rank = 0; rank < 4; ++rank) {
      const int64_t work = rank == 3 ? 60000000 : 20000000, ns[] = {work, 60000000 - work};
      laggard_recorder_row(ranks[rank], ns, 2);
    }
  }
  for (int rank = 0; rank < 4; ++rank) laggard_recorder_close(ranks[rank]);
}""",
    *RECORDER,
    compiler="cc"
)
said = run(["./app", str(int(CONTROL))]).stderr
print(said)
shares = [float(share) for share in re.findall(r"\(([\d.]+)%\)", said)]
verdict(all(1 < share <= 100 for share in shares), "a saving of about 50%, or none priced", shares)
