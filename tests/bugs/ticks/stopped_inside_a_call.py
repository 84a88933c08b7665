#!/usr/bin/python3
"""In ticks, a process that is stopped inside a recording call gets no more ticks: the hang is not saved, and a kill
loses all of it, for every rank.

Trigger: one rank polls, with a region around each poll, and is stopped (a debugger, Ctrl-Z, a frozen cgroup) for 15
s while the others work on. Then the job is killed. The script stops it again until the stop falls inside a call.
CONTROL=1 lets that rank sleep in its region, and stops it there.
"""
import os
import signal
import subprocess
import time

from lib.cluster import CONTROL, gap_text, main, wait_for

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  laggard_init(atoi(argv[1]), 3);
  int poll = laggard_region("poll", LAGGARD_WORK), pause = atoi(argv[2]);
  for (;;) { laggard_begin(poll); if (pause) usleep(pause); laggard_end(poll); laggard_add(poll, 1); }
}
"""


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    program, began = lab.compile("poller", PROGRAM, "-llaggard"), time.monotonic()
    env = {**os.environ, "LAGGARD_RINGS": str(lab.rings("h0")), "LAGGARD_WINDOWS": "clock"}
    ranks = [
        subprocess.Popen([program, str(rank), "0" if rank == 0 and not CONTROL else "20000"], env=env)
        for rank in range(3)
    ]
    time.sleep(3)
    for _ in range(1 if CONTROL else 14):
        ranks[0].send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        if lab.lines("status")[0].get("holding_ranks") == ["0"] and (
            time.sleep(0.5) or lab.lines("status")[0].get("holding_ranks") == ["0"]
        ):
            break
        ranks[0].send_signal(signal.SIGCONT)
        time.sleep(0.05)
    ranks[0].send_signal(signal.SIGSTOP)
    time.sleep(11)
    lived = time.monotonic() - began
    for process in ranks:
        process.kill()
        process.wait()
    wait_for(lab.has_ended, 15, 0.5)
    elapsed = lab.saved_until()
    return (
        elapsed > lived - 4,
        f"expected all but the last 2.6 s of {lived:.1f} s; got {elapsed:.1f} s, then {gap_text(lab.gaps())}",
    )


main(test)
