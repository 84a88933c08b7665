#!/usr/bin/python3
"""A host is silent past the deadline, and returns while the job runs. Its rows for the gap are freed, though all rings
still hold theirs.

Promise: a node that is cut off costs time, not data (README.md).
Trigger: `--deadline-seconds` passes before the host's agent is back. With CONTROL=1 the agent stays.
Cause: a trace can be made anew only from a gap to its end, and the rings free the steps that are saved after it.
"""
from lib.cluster import CONTROL, main
from lib.deadlines import closes_whole, start_job


def test(lab):
    start_job(lab, loses_host=not CONTROL)
    if not CONTROL:
        lab.start("agent-h0")
    lab.books()
    lab.await_end()
    return closes_whole(lab)


main(test)
