#!/usr/bin/python3
"""The live viewer keeps an order by slowness that it made before most of its steps were saved.

Trigger: no fault. The order over steps 0-511 is asked for while 64 are saved, in which rank 0 is the slowest. From
then on rank 3 is, by far. A page does so when it follows a link.
CONTROL=1 asks the live viewer nothing before the end.
"""
import subprocess
from pathlib import Path

from lib.case import until
from lib.views import CONTROL, LAGGARD, compile_c, get, get_bytes, main, viewer

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]);
  laggard_set("windows", "steps");
  laggard_init(rank, 4);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 512; ++step) {
    while (step == 64 && access("go", F_OK)) usleep(10000);
    laggard_add(solve, rank == (step < 64 ? 0 : 3) ? 2000000 : 1000000);
    usleep(2000);
    laggard_step();
  }
  laggard_finish();
}
"""
ORDER = "api/order?order=slowness&ordered=0-511"


def check():
    compile_c("cc", PROGRAM, recorder=True)
    script = "for r in 0 1 2 3; do ./app $r & done; wait"
    words = ["--no-mpi", "--block-steps", "32", "--run", "tide", "--work-dir", "WORK", "--out", "t.lag"]
    source = ["tide", "--cluster", "WORK/cluster.json"]
    with subprocess.Popen([LAGGARD, "run", *words, "--", "sh", "-c", script], stderr=subprocess.DEVNULL) as job:
        try:
            assert until(lambda: not subprocess.run([LAGGARD, "info", *source], capture_output=True).returncode, 30)
            with viewer(*source) as url:
                assert until(lambda: get(url + "api/run")["steps"] >= 64, 30)
                if not CONTROL:
                    get_bytes(url + ORDER)
                Path("go").touch()
                assert job.wait(90) == 0
                assert until(lambda: not get(url + "api/run")["live"], 30)
                live = get_bytes(url + ORDER)
        finally:
            Path("go").touch()
    with viewer("t.lag") as url:
        fresh = get_bytes(url + ORDER)
    return live == fresh, f"what a new viewer gives, {fresh}", live


main(check)
