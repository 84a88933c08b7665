#!/usr/bin/python3
"""A rank that is evenly slow is told as imbalance that grows and falls back.

Trigger: two traces of real programs in ticks. In one, rank 1 is always slow, and the ticks double half way. In the
other, rank 9 is slow in one spell. CONTROL=1 reads only the steps in which it is slow and the ticks are alike.
"""
import json

from lib.answers import CONTROL, kept, laggard
from lib.case import verdict

came = []
for name, alike in [("slow_rank_in_longer_ticks", "128-"), ("one_spell", "85-125")]:
    trace = kept(name)
    first = json.loads(laggard("report", "--json", trace, *(["--steps", alike] * CONTROL)).stdout)["findings"][0]
    came.append((first["kind"], first["ranks"]))
verdict(came == [("overloaded", [1]), ("overloaded", [9])], "rank 1 overloaded, and rank 9", came)
