#!/usr/bin/python3
"""A signal by command line, such as `pkill -f 'mpirun -np 2'`, never reaches Open MPI's mpirun or its ranks.

Trigger: a signal to every process whose line holds the start of the command as the user typed it. This script
chooses them from /proc in its own process namespace. After SIGTERM the job runs on, and its trace ends 15 s later.
CONTROL=1 matches only the first word.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, processes, send, signal_arrives


def scenario(site):
    Path("rank").write_text(
        "#!/bin/sh\ntrap 'touch had; exit' USR1\ntouch ready\nfor i in $(seq 100); do sleep 0.1; done\n"
    )
    Path("rank").chmod(0o755)
    pattern = "mpirun.openmpi" if CONTROL else "mpirun.openmpi -np 1"

    def pkill(_):
        send([pid for pid, (_, words) in processes().items() if pattern in " ".join(words)], signal.SIGUSR1)

    def arrives(front):
        return signal_arrives(site, f"{front} mpirun.openmpi -np 1 ./rank", pkill, 90)

    need(arrives(""), "the signal does not come without run either")
    came = arrives("$L run --")
    return came, f"expected SIGUSR1 at the rank, as without run; it {'came' if came else 'never came'}"


main(scenario)
