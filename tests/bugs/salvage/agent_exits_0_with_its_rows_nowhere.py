#!/usr/bin/python3
"""An agent whose rows are neither on the stores nor on disk exits with 0, which tells the operator that the host may
go.

A host's rank has finished, and the host is cut off for a while. Its agent gets SIGTERM. The cluster file lies in a
folder that the host cannot write, so the default `--rows` beside it fails. The agent logs that, and exits 0 after 8 s
like one that succeeded.

Promise: G1 (a host whose ranks ended may leave once its agent exits).
Trigger: an outage of 8 s at the signal, and a read-only or full `--rows`. CONTROL=1 leaves the folder writable.
Cause: a write to disk that had been tried counted as done, and the agent always returned 0.
"""
import signal
import subprocess

from lib.cluster import CONTROL, main, sh
from lib.orders import launch


def test(lab):
    lab.cluster(aggregators=["a0"])
    etc = lab.folder / "etc"
    etc.mkdir()
    sh("mount", "-t", "tmpfs", "tmpfs", etc)
    (etc / "cluster.json").write_text(lab.file.read_text())
    lab.file = etc / "cluster.json"
    if not CONTROL:
        sh("mount", "-o", "remount,ro", etc)
    lab.roles_for("h0", "h1")
    ranks = launch(lab, [("h0", "r:2 s:50:600"), ("h1", "r:2 s:5:600")], {"LAGGARD_WINDOWS": "steps"})
    ranks[1].wait()
    lab.cut("h1")
    lab.signal("agent-h1", signal.SIGTERM)
    try:
        status = lab.roles["agent-h1"].wait(15)
    except subprocess.TimeoutExpired:
        status = "no exit"
    print(lab.log("agent-h1"))
    files = [file for file in lab.folder.rglob("*1-1-*") if file.is_file()]
    return status != 0 or bool(files), (f"expected rows on a disk, or no exit with 0; came status {status}, "
                                        f"and {len(files)} "
                                        "copies of the segment on all stores and disks")


main(test)
