"""Short MPI programs whose functions call MPI through one routine, while the tracer is paused."""
import contextlib
import os
import signal
import subprocess
from pathlib import Path

from lib.case import require
from lib.programs import CONTROL, LAGGARD, build, give_up, mpirun, seconds, show

HEAD = r"""
#include <mpi.h>
#define APART __attribute__((noipa))
"""
TWO_FUNCTIONS = r"""
APART void sum_up(void) { MPI_Barrier(MPI_COMM_WORLD); __asm__ volatile(""); }
APART void ocean(void) { sum_up(); usleep(30000); sum_up(); __asm__ volatile(""); }
APART void land(void) { sum_up(); usleep(30000); sum_up(); __asm__ volatile(""); }
#define model() for (int round = 0; round < 50; ++round) ocean(), land()
"""
MAIN = r"""
int main(void) {
  fclose(fopen("ready", "w"));
  while (access("go", F_OK)) usleep(10000);
  MPI_Init(0, 0);
  model();
  fclose(fopen("done", "w"));
  MPI_Finalize();
}"""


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


def trace_with_a_late_agent(model, ranks, *flags):
    """`model` is C text that defines `model()`. Returns rank 0's seconds. The control is not paused."""
    build(HEAD + model + MAIN, *flags)
    command = [LAGGARD, "run", "--out", "t.lag", "--", *mpirun(ranks), "./app"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as job:
        require(Path("ready").exists, 60, "the program's start")
        paused = [] if CONTROL else pause_tracers_below(job.pid)
        Path("go").touch()
        require(Path("done").exists, 60, "the program's work")
        for pid in paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    if job.returncode or not os.path.exists("t.lag"):
        give_up("no trace")
    return seconds(0)


def seconds_of_functions():
    """Those of main, ocean and land. The last two take 1.5 s each."""
    show(sums := trace_with_a_late_agent(TWO_FUNCTIONS, 1))
    return [sum(value for (name, kind), value in sums.items() if name.startswith(function) and kind == "work")
            for function in ("main", "ocean", "land")]
