#!/usr/bin/python3
"""One aggregator that is short of memory for 20 s turns sound steps into final gaps, while two others could code
them.

Trigger: an aggregator that is not the root has a limit on its address space, as from `ulimit -v` or a batch system,
with room for its rows but not for coding them. The limit is lifted after 20 s. Were it killed, nothing would be
lost.
CONTROL=1 sets no limit.
"""
import resource
import subprocess
import time
from pathlib import Path

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster()
    lab.services()
    if not wait_for(lambda: lab.root() is not None, 20):
        raise SetUp("no root")
    time.sleep(2)
    pid = lab.roles["aggregator2" if lab.root() == 1 else "aggregator1"].pid
    size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
    if not CONTROL:
        resource.prlimit(pid, resource.RLIMIT_AS, (size + 10 * 2**20, resource.RLIM_INFINITY))
    subprocess.Popen(
        [lab.laggard, "simulate", "--ranks", "2048", "--hosts", "2", "--steps", "128", "--cluster", lab.file],
        cwd=lab.folder,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    if not wait_for(lab.has_ended, 20, 1):
        resource.prlimit(pid, resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
    lab.await_end(90)
    gaps = lab.gaps()
    return not gaps, f"expected all 128 steps saved; got {gap_text(gaps)}"


main(test)
