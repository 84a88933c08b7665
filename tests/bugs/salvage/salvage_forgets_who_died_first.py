#!/usr/bin/python3
"""A trace that `run` completes from kept rows does not say who died first, though the agents saw the deaths 4 s apart.

The stores are stopped. Rank 0 then dies, and ranks 1-3 die 4 s later. Their agents are up throughout and time each
death. Yet `info` and `report` have one death of all four, "between" the first and some 20 s later.

Promise: D3 (`info` and `report` say who died first, by over 50 ms, where and when).
Trigger: the stores cannot save at the job's end, as when `WORK` hangs. CONTROL=1 leaves them alone.
Cause: the latest time of a death was only in the agent's memory, so the reader that sealed the ring dated it from its
    own first look.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until
from lib.orders import start_job


def scenario(site):
    first, later = (f"r:2 s:50:140 t:midway s:50:40 w:solve:{ms} k" for ms in (10, 4000))
    job = start_job(site, [("n0", first), ("n0", later), ("n1", later), ("n1", later)])
    need(until(Path("midway").exists, 40) and len(site.roles("store")) == 3, "the job did not run")
    if not CONTROL:
        send(site.roles("store"), signal.SIGSTOP)
    job.wait(90)
    told = [line[6:].strip() for line in site.must("$L info t.lag").splitlines() if line.startswith("Deaths")]
    return "rank 0 died first" in str(told), f"expected 'rank 0 died first'; came {told}"


main(scenario, hosts=5)
