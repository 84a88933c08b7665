#!/usr/bin/python3
"""One store's disk is full, and the root's link to a second store breaks. Nothing is saved for as long as that lasts,
though two stores are sound and both other aggregators reach them. The rings then overflow into gaps.

Promises: if the root is cut off, "another aggregator is elected" (docs/cluster.md#failures); a store with a full disk
"acknowledges nothing" (docs/stores.md#when-something-fails).

Trigger: the store with the full disk runs. In the control it is dead, which is worse, and saving goes on.

Cause: Proposer::State::out_of_touch (src/store/proposer.cc) asks only whether two stores answer, and a full one does.
Root::is_fruitless excepts a root that is appending, for however long. So it keeps its lease on two stores.
"""
import subprocess

from lib.cluster import CONTROL, SetUp, main, sh, wait_for


def test(lab):
    disk = lab.folder / "data0"
    disk.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=4m,mode=0700", "tmpfs", disk)
    lab.cluster(flags=["--block-steps", 16])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:3000"), ("h1", "s:50:3000")], {"MORE_REGIONS": "37"})
    if not wait_for(lambda: lab.settled() >= 32, 20, 0.3):
        raise SetUp("the run does not save")
    subprocess.run(["cp", "--sparse=never", "/dev/zero", disk / "filler"], stderr=subprocess.DEVNULL)
    if not wait_for(lambda: "No space left" in lab.ask("runs").stdout, 20, 0.3):
        raise SetUp("the disk is not full")
    if CONTROL:
        lab.kill("store0")
    lab.cut(f"a{lab.root()}", "s1")
    before = lab.settled()
    goes_on = wait_for(lambda: lab.settled() >= before + 64, 30, 0.5)
    return goes_on, f"expected another root to go on saving; came {'that' if goes_on else 'no block in 30 s'}"


main(test)
