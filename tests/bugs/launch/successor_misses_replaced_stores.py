#!/usr/bin/python3
"""Every process of `run` has died, and all three stores are then replaced. The next launch is not saved on them.

Promise: the job follows stores that are replaced (docs/running.md).
Trigger: SIGKILL to `run` between two launches, and three replacements. With CONTROL=1 store 2 is not replaced.
Cause: only a live coordinator follows the stores, so a successor must start at once.
"""
import os
import signal

from lib.replacing import replace_between_launches
from lib.stores import CONTROL, descendants, main, words_of


def kill_run():
    tracers = [pid for pid in descendants() if words_of(pid)[1:2] == ["run"]]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in tracers:
            os.kill(pid, number)


main(lambda laggard: replace_between_launches(laggard, 2 if CONTROL else 3, kill_run))
