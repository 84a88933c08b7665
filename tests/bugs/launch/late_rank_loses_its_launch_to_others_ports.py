#!/usr/bin/python3
"""A launch's last rank starts after the other has ended, while other programs leave the next launch none of `--ports`.
The first launch is given up.

Promise: L3, each launch gets its own trace.
Trigger: all free ports of the range are taken before the further launches. CONTROL=1 takes none.
Cause: a launch that lacks ranks, and whose processes have ended, gives its ports to a whole one that finds no others.
"""
import socket
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    Path("script").write_text("""rank() { LAGGARD_LAUNCH_NAME=$1 PMI_SIZE=$2 PMI_RANK=$3 ./stepper $4 100; }
        rank late 2 0 20
        until [ -e go ]; do sleep 0.1; done
        rank failed 2 0 70; rank whole 1 0 150
        COUNTS=$PWD/count rank late 2 1 20""")
    run = site.start("$L run --out t.lag --ports 7000-7063 -- bash script")
    need(until(lambda: site.roles("agent"), 40), "the first launch got no roles")
    taken = [socket.socket() for _ in range(0 if CONTROL else 64)]
    for port, holder in enumerate(taken, 7000):
        try:
            holder.bind(("127.0.0.1", port))
        except OSError:
            pass
    Path("go").touch()
    need(run.wait(120) == 0 and Path("count.1").exists(), "the job did not run")
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 20, f"expected the first launch's 20 steps; came {saved}"


main(scenario)
