#!/usr/bin/python3
"""The stores are restored under a running job. A follower that had seen more next looks when the log has grown past its
place. It then neither fails nor goes on, and does not exit at the run's end.

Promises: after a restore, "readers that had seen more fail" (docs/stores.md#backing-up-and-restoring); followers exit
when the run ends (docs/exports.md).

Trigger: the follower misses the time in which the log is shorter, here by a pause. In the control it sees that time.

Cause: not confirmed. It seems to read on from its old offset, and to take the failure for an outage.
"""
import shutil
import signal

from lib.case import require
from lib.cluster import CONTROL, main, sh, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16])
    lab.roles_for("h0")
    lab.launch([("h0", "s:50:400")] * 2)
    require(lambda: lab.settled() >= 32, 20, "the first blocks")
    follower = lab.start("follower", "reader", [lab.laggard, "windows", "run", "--cluster", lab.file, "--follow"])
    for i in range(3):
        sh("cp", "-a", lab.folder / f"data{i}", lab.folder / f"backup{i}")
    backed_up = lab.settled()
    require(lambda: lab.log("follower").count("saved") >= backed_up + 48, 20, "the follower to see more")
    for i in range(3):
        lab.kill(f"store{i}")
    if not CONTROL:
        follower.send_signal(signal.SIGSTOP)
    for i in range(3):
        shutil.rmtree(lab.folder / f"data{i}")
        sh("cp", "-a", lab.folder / f"backup{i}", lab.folder / f"data{i}")
    lab.stores()
    require(lambda: lab.settled() >= 320, 30, "the run to go on")
    follower.send_signal(signal.SIGCONT)
    lab.await_end()
    has_exited = wait_for(lambda: follower.poll() is not None, 20)
    return has_exited, f"expected the follower to exit; came {follower.poll()}: {lab.log('follower').splitlines()[-1]}"


main(test)
