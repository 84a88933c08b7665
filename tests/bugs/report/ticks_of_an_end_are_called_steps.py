#!/usr/bin/python3
"""`info` says "rank 2 finished after step 75" of a rank that ran 40 steps. The viewer says the same.

Promise: readers tell ticks from the program's steps (docs/windows.md).
Trigger: the rank ended while the clock cut the windows. With CONTROL=1 a trace in steps is read.
Cause: the sentence for a departure did not look at how its block was cut.
"""
import re

from lib.answers import CONTROL, laggard, verdict
from lib.sheet import kept

name, rank, last_step = ("heavy_rank_dies", 5, 449) if CONTROL else ("ends_in_ticks", 2, 39)
said = re.search(rf"rank {rank} finished [^;\n]*", laggard("info", kept(name)).stdout)
step = said and re.search(r"after step (\d+)", said[0])
verdict(not said or (step and int(step[1]) != last_step), f"a tick, a time or step {last_step}", said and said[0])
