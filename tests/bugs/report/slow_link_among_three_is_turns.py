#!/usr/bin/python3
"""Among three ranks, one's slow messages are "41% waiting as they take turns", with no finding.

Trigger: a trace in which rank 1's send takes 25 ms and the others' 2 ms. CONTROL=1 reads one of eight ranks.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

name, rank = ("gpu_beside_slow_messages", 2) if CONTROL else ("slow_link_among_three", 1)
came = [(of["kind"], of["ranks"]) for of in findings_of_kept(name)]
verdict(("slow_communication", [rank]) in came, f"rank {rank}'s slow messages", came)
