#!/usr/bin/python3
"""In a run of 72 ranks, a stop of under a second is a stall with no reason.

This limit is inherent. The script checks that each stop is listed as a stall, and that no other rank is said to have
been stopped.
Trigger: four ranks in turn get SIGSTOP for 0.4 s, while the agent rests between its looks.
CONTROL=1 stops them for 4 s.
"""
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib.case import require
from lib.programs import BUILD, CONTROL, LAGGARD, RECORDER, build, call, give_up, verdict

RANKS, VICTIMS = 72, [5, 25, 45, 65]
build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  char name[32];
  laggard_set("windows", "steps");
  laggard_init(atoi(v[1]), atoi(v[2]));
  sprintf(name, "pid%s", v[1]);
  FILE* note = fopen(name, "w"); fprintf(note, "%d", getpid()); fclose(note);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 300; ++step) { laggard_begin(solve); usleep(100000); laggard_end(solve); laggard_step(); }
}""",
    *RECORDER,
    compiler="cc",
)
script = f"for rank in $(seq 0 {RANKS - 1}); do ./app $rank {RANKS} & done; wait"
with subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", "sh", "-c", script], stdin=subprocess.DEVNULL) as job:
    require(lambda: len(list(Path().glob("pid*"))) == RANKS, 60, "all ranks")
    time.sleep(8)
    for rank in VICTIMS:
        pid = int(Path(f"pid{rank}").read_text())
        os.kill(pid, signal.SIGSTOP)
        time.sleep(4 if CONTROL else 0.4)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.3 if CONTROL else 3.9)
if job.returncode or not os.path.exists("t.lag"):
    give_up("no trace")
ask = "import laggard; lost = laggard.open('t.lag').interference(); print(*lost[lost.stopped_ns > 0].ranks.explode())"
answer = call([sys.executable, "-c", ask], PYTHONPATH=f"{BUILD}/python")
if answer.returncode:
    give_up(answer.stderr)
named = sorted({int(rank) for rank in answer.stdout.split()})
listed = map(json.loads, call([LAGGARD, "stragglers", "--json", "t.lag"]).stdout.splitlines())
# Up to 0.1 s of a stop lies inside the step's own sleep.
stalled = sorted({rank for stall in listed if stall["excess_ns"] > 0.25e9 for rank in stall["ranks"]})
verdict(named == VICTIMS if CONTROL else set(named) <= set(VICTIMS) <= set(stalled),
        f"stalls of ranks {VICTIMS}, and stops of no others", f"stalls of {stalled}, and stops of {named}")
