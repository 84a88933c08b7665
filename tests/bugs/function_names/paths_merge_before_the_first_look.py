#!/usr/bin/python3
"""Until the agent first looks, two paths that call MPI from one instruction and depth are not told apart.

This limit is inherent. The script checks that the time stays with their caller, and that neither gets the other's.
Trigger: the tracer is paused while a short program runs, as on a starved host. CONTROL=1 does not pause it.
"""
import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from lib.case import require
from lib.programs import CONTROL, LAGGARD, build, call, give_up, mpirun, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#define APART __attribute__((noipa))
APART void sum_up(void) { MPI_Barrier(MPI_COMM_WORLD); __asm__ volatile(""); }
APART void ocean(void) { sum_up(); usleep(30000); sum_up(); __asm__ volatile(""); }
APART void land(void) { sum_up(); usleep(30000); sum_up(); __asm__ volatile(""); }
int main(void) {
  fclose(fopen("ready", "w"));
  while (access("go", F_OK)) usleep(10000);
  MPI_Init(0, 0);
  for (int round = 0; round < 50; ++round) ocean(), land();
  fclose(fopen("done", "w"));
  MPI_Finalize();
}"""
)


def pause_tracers_below(pid):
    """Returns them. Threads and helpers may end meanwhile."""
    paused = []
    with contextlib.suppress(OSError):
        if os.path.realpath(f"/proc/{pid}/exe") == LAGGARD:
            os.kill(pid, signal.SIGSTOP)
            paused.append(pid)
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                for child in (task / "children").read_text().split():
                    paused += pause_tracers_below(int(child))
    return paused


with subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(1), "./app"], stdin=subprocess.DEVNULL) as job:
    require(Path("ready").exists, 60, "the program's start")
    paused = [] if CONTROL else pause_tracers_below(job.pid)
    Path("go").touch()
    require(Path("done").exists, 60, "the program's work")
    for pid in paused:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
if job.returncode or not os.path.exists("t.lag"):
    give_up("no trace")
show(sums := seconds(0))
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
error = max(region.get("sampling_error_ns", 0) for region in regions) / 1e9
main, ocean, land = (sum(value for (name, kind), value in sums.items() if name.startswith(function) and kind == "work")
                     for function in ("main", "ocean", "land"))
whole = main + ocean + land
verdict(land > 0.3 if CONTROL else whole > 2.9 and max(ocean, land) < 0.6 * whole,
        "3 s in main, or up to half of that in each of ocean and land",
        f"{main:.1f}, {ocean:.1f} and {land:.1f} s, with errors of up to {error:.1f} s")
