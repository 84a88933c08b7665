#!/usr/bin/python3
"""`kill -USR1 $(pidof /path/to/laggard)` never reaches the command.

Trigger: the processes are chosen by their executable, as `pidof PATH`, `killall PATH`, `fuser -k PATH` and `start-
stop-daemon --exec` do. The site has its own process namespace, so pidof sees only this script's processes.
CONTROL=1 leaves the witness out of pidof's list.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, processes, send, until

PROGRAM = """
import pathlib, signal, time
signal.signal(signal.SIGUSR1, lambda *_: pathlib.Path("got").touch())
pathlib.Path("ready").touch()
time.sleep(60)
"""


def scenario(site):
    Path("program.py").write_text(PROGRAM)
    job = site.start("exec $L run -- python3 program.py")
    need(until(Path("ready").exists, 20), "the program did not start")
    time.sleep(1)
    named = [int(word) for word in site.must("pidof $L").split()]
    table = processes()
    print({pid: " ".join(table[pid][1]).strip()[:50] for pid in named if pid in table})
    need(job.pid in named, "pidof did not find `run`")
    send([pid for pid in named if not (CONTROL and table.get(pid, (0, [""]))[1][0] == "witness")], signal.SIGUSR1)
    got = until(Path("got").exists, 8)
    return got, f"expected the command to get the SIGUSR1 that `run` got; it {'did' if got else 'got none'}"


main(scenario)
