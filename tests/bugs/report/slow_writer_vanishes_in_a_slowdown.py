#!/usr/bin/python3
"""If all ranks write a checkpoint and one takes far longer, the report says only that all slowed down.

Trigger: traces with one and with two checkpoints, in which rank 4 is the slow one. CONTROL=1 reads one in which only
rank 0 writes.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

names, rank = (["checkpoints_like_teeth"], 0) if CONTROL else (["one_slow_writer", "one_slow_writer_twice"], 4)
came = [[of["ranks"] for of in findings_of_kept(name) if of["region"] == "output"] for name in names]
verdict(all([rank] in of for of in came), f"a finding of rank {rank} in each", came)
