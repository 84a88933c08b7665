#!/usr/bin/python3
"""After the coordinator has restarted, a host that never joined is neither awaited nor started again.

Promise: L7, killed roles restart; L3, each launch gets its own trace.
Trigger: the launcher cannot reach n1 at first, and the coordinator is killed meanwhile. CONTROL=1 leaves it alone.
Cause: its successor's launcher left a second, waiting supervisor on each other host. Those were counted as tasks of
the first launcher, so that none seemed to be missing.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, processes, send, until


def scenario(site):
    flag = site.reach_hosts()
    Path("each").write_text(Path("each").read_text().replace("n0 n1", "n0 $(cat healed)"))
    Path("script").write_text("""until [ -e healed ]; do sleep 0.1; done
        sh on n1 LAGGARD_LAUNCH_NAME=a ./stepper 30 50; sleep 1000""")
    site.start(f"$L run --out t.lag {flag} -- sh script")
    need(until(lambda: len(site.roles("host")) == 4, 30), "no hosts")
    if not CONTROL:
        words = processes()[site.roles("host")[0]][1]
        send([int(words[words.index("--join-process") + 1])], signal.SIGKILL)
        need(until(lambda: len(site.roles("host")) >= 8, 30), "no second launcher")
    time.sleep(3)  # Nothing shows when the coordinator has counted them.
    Path("healed").write_text("n1")
    until(Path("t.lag").exists, 70)
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 30, f"expected 30 saved steps; came {saved}"


main(scenario, hosts=2)
