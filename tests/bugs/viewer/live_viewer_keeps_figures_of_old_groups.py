#!/usr/bin/python3
"""When a live run's groups change, the viewer goes on showing the old groups' figures, as exact, under the new
names.

Trigger: no fault. Ranks 0-1 (`io`, 1 ms a step) name their group only after 100 steps, and are in `ocean` with
ranks 2-3 (8 ms) until then. The viewer is open meanwhile. Afterwards group 0 is `io`, but its timeline of the first
steps is still that of the old group 0. That lasts after the end. With over ten ranks, a rank's peers are the old
ones too.
CONTROL=1 asks the live viewer nothing before the change.
"""
import subprocess
from pathlib import Path

from lib.case import until
from lib.views import CONTROL, LAGGARD, compile_c, get, main, viewer

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]);
  laggard_set("windows", "steps");
  laggard_set("group", rank < 4 ? "ocean" : "ice");
  laggard_init(rank, 6);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 1100 && access("stop", F_OK); ++step) {
    if (step == 100) {
      while (access("go", F_OK)) usleep(10000);
      if (rank < 2) laggard_set("group", "io");
    }
    laggard_add(solve, rank < 2 ? 1000000 : 8000000);
    usleep(step < 100 ? 2000 : 8000);
    laggard_step();
  }
  laggard_finish();
}
"""


def figures(url):
    timeline = get(url + "api/timeline?group=0&first_step=0&columns=1&column_steps=64")
    peers = get(url + "api/process?rank=2&steps=0-63")
    return {
        "group 0's mean step": round(timeline["columns"][0]["mean_ns"]),
        "exact": timeline["exact"] and not timeline["decoded"],
        "rank 2's peers": round(peers["regions"][0]["peers_ns"] / 64),
    }


def check():
    compile_c("cc", PROGRAM, recorder=True)
    script = "for r in 0 1 2 3 4 5; do ./app $r & done; wait"
    words = ["--no-mpi", "--block-steps", "32", "--run", "tide", "--work-dir", "WORK", "--out", "t.lag"]
    source = ["tide", "--cluster", "WORK/cluster.json"]
    with subprocess.Popen([LAGGARD, "run", *words, "--", "sh", "-c", script], stderr=subprocess.DEVNULL) as job:
        try:
            assert until(lambda: not subprocess.run([LAGGARD, "info", *source], capture_output=True).returncode, 30)
            with viewer(*source) as url:
                assert until(lambda: get(url + "api/run")["steps"] >= 64, 30)
                assert len(get(url + "api/run")["groups"]) == 2
                if not CONTROL:
                    figures(url)
                Path("go").touch()
                assert job.wait(90) == 0
                assert until(lambda: not get(url + "api/run")["live"], 30)
                groups, live = get(url + "api/run")["groups"], figures(url)
        finally:
            Path("stop").touch()
            Path("go").touch()
    with viewer("t.lag") as url:
        assert get(url + "api/run")["groups"] == groups and groups[0]["name"] == "io", groups
        fresh = figures(url)
    return live == fresh, f"what a new viewer gives, {fresh}", live


main(check)
