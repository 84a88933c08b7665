#!/usr/bin/python3
"""`close --rows A --rows B` ignores the readable folder B if the caller owns A and not B, and says that rows "have not
come".

Either folder alone is read. It happens when an operator, or the user on a file system that maps owners, adds a gathered
folder.

Promise: L8 ("gather those folders on one host"), O3.
Trigger: two given folders with different owners. CONTROL=1 gives both to the other.
Cause: other users' folders were left out without a word, if any folder was the caller's own.
"""
import os
import signal
import subprocess

from lib.cluster import CONTROL, main
from lib.kept import saved_in
from lib.orders import launch, lines


def test(lab):
    lab.cluster(aggregators=["a0"])
    for host in ("h0", "h1"):
        lab.agent(host)
    for rank in launch(lab, [("h0", "s:5:300"), ("h1", "s:5:300")], {"LAGGARD_WINDOWS": "steps"}):
        rank.wait()
    for host in ("h0", "h1"):
        lab.signal(f"agent-{host}", signal.SIGTERM)
    for host in ("h0", "h1"):
        lab.roles[f"agent-{host}"].wait(20)
    kept, gathered, out = (lab.folder / name for name in ("run.rows", "gathered", "t.lag"))
    gathered.mkdir()
    file, = kept.glob("1-1-*")
    file.rename(gathered / file.name)
    for folder in [kept] + [gathered] * CONTROL:
        os.chown(folder, 1234, 1234)
    done = subprocess.run([lab.laggard, "close", "--rows", kept, "--rows", gathered, "--out", out],
                          capture_output=True, text=True, timeout=60)
    print(done.stdout, done.stderr)
    saved = saved_in(lines("windows", out)) if out.exists() else 0
    return saved == 300 or (done.returncode != 0 and kept.name in done.stderr), (
        f"expected 300 steps, or a refusal that names the folder; came {saved} steps and status {done.returncode}")


main(test)
