#!/usr/bin/python3
"""An agent that creates its folder `--rows` exits with 0, so that its host may go, without having synced that folder's
name. A file system that does not order its changes can lose the folder with the power, and all rows in it.

Promise: status 0 means that the rows are on two stores or on disk (docs/cluster.md#giving-a-host-back).

Trigger: an agent gets SIGTERM while no store runs, and its calls are watched. In the control the folder is there.

Cause: the agent syncs the file and the folder, but not the folder's parent, as a store does for its own.
"""
import os
import re
import signal
from pathlib import Path

from lib.case import require
from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    calls, rows = lab.folder / "calls", lab.folder / "run.rows"
    if CONTROL:
        rows.mkdir()
    watch = lab.start("agent", "h0", ["strace", "-f", "-y", "-o", calls, "-e", "trace=/mkdir|sync",
                                      lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings("h0")])
    lab.launch([("h0", "s:50:20")], delay=1)
    lab.books()
    require(lambda: "sealed" in lab.log("agent"), 20, "the sealing")
    os.kill(int(Path(f"/proc/{watch.pid}/task/{watch.pid}/children").read_text()), signal.SIGTERM)
    if watch.wait() or not os.listdir(rows):
        raise SetUp("the agent kept no rows")
    _, *after = re.split(r"mkdir.*run\.rows.* = 0", calls.read_text())
    is_right = not after or bool(re.search(rf"sync\(\d+<{re.escape(str(lab.folder))}>|syncfs", after[0]))
    return is_right, f"expected the folder's name on disk before status 0; {'it is' if is_right else 'no sync came'}"


main(test)
