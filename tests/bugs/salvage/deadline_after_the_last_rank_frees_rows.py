#!/usr/bin/python3
"""A host's agent is away from 7 s before the job's end until the run has ended. All rows were on the stores or in that
host's rings when the deadline passed, and no rank ran any more. Yet `close --out` has a gap, and warns of nothing.

Promise: if the run has ended with a `missing` gap because a host was away, its agent hands its rows over, and `close`
    with `--out` writes the whole trace (docs/cluster.md#giving-a-host-back).
Trigger: `--deadline-seconds`, and a third host whose rank ends 4 s before the others. With CONTROL=1 all end together.
Cause: only the wait that begins with the last rank's end sets `keeps_rows`. The deadline runs from the host's silence,
    so its gap comes first. The early rank departs in that gap, and its segment is dropped.
"""
import json
import subprocess

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(flags=["--block-steps", 8, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1", "h2")
    lab.launch([("h0", "s:100:120"), ("h1", "s:100:120" if CONTROL else "s:100:80"), ("h2", "s:100:120")])
    if not wait_for(lambda: lab.settled() >= 48, 20):
        raise SetUp("nothing was saved")
    lab.kill("agent-h0")
    lab.books()
    if lab.gaps():
        raise SetUp("the deadline passed while ranks ran")
    lab.await_end()
    if not lab.gaps():
        raise SetUp("the root gave nothing up")
    status = lab.start("agent-h0").wait(30)
    trace = lab.folder / "run.lag"
    done = lab.ask("close", lab.run, "--out", trace)
    listed = subprocess.run([lab.laggard, "windows", trace, "--json"], capture_output=True, text=True, check=True)
    gaps = [w for w in map(json.loads, listed.stdout.splitlines()) if w["state"] == "gap"]
    return not gaps, (
        f"expected all 120 steps; got {gap_text(gaps)}. The agent exited with {status}, "
        f"and `close` with {done.returncode}, saying {done.stderr!r}"
    )


main(test)
