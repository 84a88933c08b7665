#!/usr/bin/python3
"""Damage to the first two blocks makes the whole trace unreadable.

Trigger: one bad byte in the manifest of each of the two blocks that have the ranks' hosts. The control damages the
two after them.
"""
from lib.values import CONTROL, flip_bit, folder, laggard, lines, must, records, verdict

folder()
must("simulate", "--pattern", "slow-host", "--ranks", 96, "--steps", 64, "--block-steps", 8, "--out", "t.lag")
for at, manifest, _ in records("t.lag")[3 if CONTROL else 1:][:2]:
    flip_bit("t.lag", at + 56 + manifest // 2)
done = laggard("windows", "t.lag", "--json")
print(done.stderr)
saved = sum(window["steps"] for window in lines(done) if window["state"] == "saved")
verdict(saved == 48, "the 48 steps of the other blocks", saved)
