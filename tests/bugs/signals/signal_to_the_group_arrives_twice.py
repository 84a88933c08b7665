#!/usr/bin/python3
"""A signal that is sent to the process group reaches the command twice, so mpirun aborts in place of a clean stop.

Trigger: `kill %1`, `kill -INT %1`, or any driver that uses killpg, such as a notebook's interrupt. The ranks catch
the signal and write a checkpoint. Without `run` they do. With it, MPICH takes the second SIGINT for "force abort",
and Open MPI takes the second SIGTERM likewise and exits without passing it on.
CONTROL=1 sends the signal to the first process alone.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

SAVER = r"""
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
volatile sig_atomic_t asked;
void note(int number) { asked = 1; }
void mark(const char* what) { FILE* file = fopen(what, "a"); fputc('x', file); fclose(file); }
int main() {
  signal(SIGINT, note), signal(SIGTERM, note);
  mark("started");
  while (!asked) usleep(1000);
  for (int i = 0; i < 20; ++i) usleep(10000);
  mark("checkpoints");
}
"""


def scenario(site):
    site.build("saver", SAVER)

    def size(name):
        return Path(name).stat().st_size if Path(name).exists() else 0

    def checkpoints(words, number):
        site.must("rm -f started checkpoints")
        job = subprocess.Popen(
            words,
            start_new_session=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        need(until(lambda: size("started") == 1, 20), "the rank did not start")
        time.sleep(1)
        (os.kill if CONTROL else os.killpg)(job.pid, number)
        job.wait(30)
        time.sleep(0.5)
        return size("checkpoints")

    tries, came = 3, {}
    for launcher, number in [("mpirun.mpich", signal.SIGINT), ("mpirun.openmpi", signal.SIGTERM)]:
        command = [launcher, "-n", "1", "./saver"]
        need(checkpoints(command, number) == 1, f"no checkpoint under {launcher} alone")
        came[f"{launcher} {number.name}"] = sum(
            checkpoints([site.laggard, "run", "--", *command], number) for _ in range(tries)
        )
    return (
        set(came.values()) == {tries},
        f"expected {tries} checkpoints in {tries} tries, as without `run`; came {came}",
    )


main(scenario)
