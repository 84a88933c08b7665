#!/usr/bin/python3
"""A host's agent is away from early in the job until the run has ended. `close --out` lacks all steps since then.

Promise: if the run has ended with a `missing` gap because a host was away, its agent hands its rows over, and `close`
    with `--out` writes the whole trace (docs/cluster.md#giving-a-host-back).
Trigger: `--deadline-seconds` passes while the ranks run. With CONTROL=1 the agent stays.
Cause: the other hosts freed their rows as each part of the gap was marked.
"""
from lib.cluster import CONTROL, main
from lib.deadlines import closes_whole, start_job


def test(lab):
    start_job(lab, loses_host=not CONTROL)
    lab.books()
    lab.await_end()
    if not CONTROL:
        lab.start("agent-h0")
    for name in ("agent-h0", "agent-h1"):
        lab.roles[name].wait(40)
    return closes_whole(lab)


main(test)
