#!/usr/bin/python3
"""After an earlier failure that has healed, saving pauses for about 6 s when the root's host goes deaf.

Trigger: 1,536 ranks, and four aggregators on two hosts that also have stores. The root's host goes deaf 0.8 s
before a block's last row, and heals once that block is saved. So again with the next blocks, 20 s apart. The first
time takes under 3 s. Later ones pass 5 s about one time in three, so this script does not show it in every run.
CONTROL=1 has only the last of the failures.
"""
import subprocess
import time

from lib.cluster import CONTROL, main, wait_for

STEP, BLOCK, RANKS, BLOCKS = 0.5, 40, 1536, 4


def test(lab):
    lab.cluster(aggregators=["s0", "s0", "s1", "s1"], flags=["--block-steps", BLOCK, "--tile-ranks", 256])
    lab.services()
    start, lab.t0 = time.time() + 5, time.monotonic() + 5
    for number, host in enumerate(("h0", "h1", "h2")):
        lab.agent(host)
        words = f"simulate --pattern quiet --ranks {RANKS} --steps 400 --steps-per-second {1 / STEP}"
        words += f" --start-at {start:.3f} --rank-range {number * 512}-{number * 512 + 511} --rings {lab.rings(host)}"
        subprocess.Popen([lab.laggard, *words.split()], stdout=subprocess.DEVNULL)
    delays = []
    for block in range(BLOCKS if CONTROL else 1, BLOCKS + 1):
        lab.at(block * BLOCK * STEP - 0.8)
        lab.cut(None, lab.aggregator_hosts[lab.root()])
        line = f"-{block * BLOCK - 1} in "
        wait_for(lambda: any(line in lab.log(f"aggregator{i}") for i in range(4)), 12, 0.05)
        delays.append(round(time.monotonic() - lab.t0 - block * BLOCK * STEP, 1))
        lab.heal()
        if delays[-1] > 5:
            break
    return max(delays) <= 5, f"expected each block within 5 s of its last row; got {delays} s"


main(test)
