#!/usr/bin/python3
"""Rank 2 of an unmodified MPI program lags five times, and the report blames "one process or another".

Trigger: a trace of four ranks that exchange with their neighbours. CONTROL=1 reads stalls under a barrier.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

name, rank = ("two_stalls_in_full_ticks", 9) if CONTROL else ("unmodified_neighbours", 2)
came = [of["ranks"] for of in findings_of_kept(name)]
verdict(came == [[rank]], f"one finding, on rank {rank}", came)
