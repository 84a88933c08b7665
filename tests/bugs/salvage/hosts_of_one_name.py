#!/usr/bin/python3
"""Two hosts of one name count as one, and one's kept rows are lost.

Trigger: both hosts call themselves `node`, and the stores are paused until the program has ended.
CONTROL=1 leaves the hosts their names.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, send


def scenario(site):
    if not CONTROL:
        site.must("./rsh n0 hostname node; ./rsh n1 hostname node")
    job = site.start("$L run --out t.lag -- mpiexec.mpich -hosts n0:2,n1:2 -n 4 $PWD/stepper 400 40")
    deadline = time.time() + 90
    while job.poll() is None and time.time() < deadline:
        send(set(site.roles("store")) & set(site.on("n0") + site.on("n1")), signal.SIGSTOP)
        time.sleep(0.5)
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 400, f"expected 400 saved steps; came {saved}"


main(scenario, hosts=2)
