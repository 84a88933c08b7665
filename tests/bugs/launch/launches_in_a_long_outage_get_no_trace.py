#!/usr/bin/python3
"""Many quick launches end while no aggregator answers, and `run` writes no trace for some, though it keeps their rows.

Promise: where the hosts have kept their rows, `run` puts them into the trace.
Trigger: every aggregator is paused for 75 s, from 3 s on, so the last launches never get roles.
With CONTROL=1 none is.
"""
# cores: own
import contextlib
import os
import signal
import threading
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

LAUNCHES = 80


def pause_aggregators(site):
    time.sleep(3)
    end, paused = time.monotonic() + 75, set()
    while time.monotonic() < end:
        for pid in set(site.roles("aggregator")) - paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
                paused.add(pid)
        time.sleep(0.05)
    for pid in paused:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def scenario(site):
    if not CONTROL:
        threading.Thread(target=pause_aggregators, args=[site], daemon=True).start()
    status, said = site.sh(f"$L run --out t.lag -- sh -c 'seq {LAUNCHES} | xargs -P4 -I@ ./stepper 3 5'", 200)
    print(said)
    need(status == 0, "`run` failed")
    until(lambda: not site.roles("run", "host"), 100)
    whole = sum(site.saved(path) == 3 for path in Path().glob("t*.lag"))
    return whole == LAUNCHES, f"expected {LAUNCHES} whole traces; came {whole}"


main(scenario)
