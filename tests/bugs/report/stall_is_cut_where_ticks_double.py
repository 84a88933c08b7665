#!/usr/bin/python3
"""`stragglers` lists one stall as two, and leaves a tick of it out, if the ticks double while it lasts.

Trigger: a trace in which rank 3 stalls for 3.5 s while ticks go from 40 ms to 80 ms. CONTROL=1 reads two stalls in
ticks of one length.
"""
from lib.answers import CONTROL, kept, stragglers
from lib.case import verdict

name, rank, count = ("two_stalls_in_full_ticks", 9, 2) if CONTROL else ("stall_where_ticks_double", 3, 1)
came = [(of["first_step"], of["steps"]) for of in stragglers(kept(name)) if of["ranks"] == [rank] and of["ns"] > 1.5e8]
verdict(len(came) == count, f"{count} of rank {rank}", came)
