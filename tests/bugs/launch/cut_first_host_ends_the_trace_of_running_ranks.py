#!/usr/bin/python3
"""A cut of `run`'s host for 45 s ends the trace for good while that host's ranks run on, if the other hosts' ranks have
finished.

Rank 0 runs beside `run`, as in any batch job. Ranks 1 and 2, on two other hosts, finish early. The first host is then
cut off for 45 s, which its ring outlasts many times. The others take the silence for the job's end. When the cut heals,
the coordinator, which knows that the command still runs, goes along: the trace is ended and written, and no later step
is saved or marked as a gap.

Promises: T3 (a failure shorter than the rings costs no data), B7, and docs/running.md ("A host with ranks is cut off:
saving waits").
Trigger: that cut. CONTROL=1 cuts for 10 s.
Cause: without the coordinator, the stores' hosts announced `ending` from the hosts that they heard, though the root
missed ranks that had no end.
"""
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.kept import printed_close, saved_in
from lib.orders import gaps_in, start_job

STEPS = 800


def scenario(site):
    job = start_job(site, [("head", f"s:100:120 t:midway s:100:{STEPS - 120}"), ("n0", "s:100:80"), ("n1", "s:100:80")])
    need(until(Path("midway").exists, 40), "the job did not run")
    site.must("for host in 10 11; do ip route add blackhole 192.0.2.$host; done")
    time.sleep(10 if CONTROL else 45)
    site.must("for host in 10 11; do ip route del blackhole 192.0.2.$host; done")
    job.wait(100)
    said = Path("said").read_text()
    print(said, site.sh("$L info t.lag")[1])
    if command := printed_close(said):
        print(site.sh(command)[1])
    windows = max(map(site.windows, Path().glob("t*.lag")), key=saved_in, default=[])
    return saved_in(windows) == STEPS, (
        f"expected {STEPS} saved steps; came {saved_in(windows)}, with {gaps_in(windows)}")


main(scenario, hosts=2)
