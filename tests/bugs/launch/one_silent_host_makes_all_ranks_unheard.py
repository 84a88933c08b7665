#!/usr/bin/python3
"""When one host of an unmodified program cannot be heard from the start, `run` names every rank of the job as unheard.

The agent of rank 0's host is paused as it starts. `run` says "ranks 0-2 cannot be heard", and `status` "step 0 waits
for rank 0-2", beside its own "1 not heard from". So the warning cannot show which host of a large job to look at.

Promise: L13 (`run` names unheard ranks).
Trigger: one silent host before the run has turned to ticks. CONTROL=1 pauses the same agent 8 s later.
Cause: the warning printed the ranks with the fewest rows as the silent ones, and no rank had rows yet.
"""
import re
import signal
import time

from lib.launcher import CONTROL, main, need, send, until
from lib.calendars import launch, prepare, role_on


def scenario(site):
    prepare(site)
    job = launch(site, "450")
    need(until(lambda: role_on(site, "n0", "agent"), 30), "no agent started")
    time.sleep(8 if CONTROL else 0)
    agent = role_on(site, "n0", "agent")
    send(agent, signal.SIGSTOP)
    warning = until(lambda: re.search(r"ranks? (\S+) cannot be heard", open("said").read()), 20)
    send(agent, signal.SIGCONT)
    job.wait(70)
    return bool(warning) and warning[1] == "0", (
        f"expected a warning that names rank 0 alone; came {warning and warning[0]}")


main(scenario, hosts=3)
