#!/usr/bin/python3
"""In ticks, three kinds of hang and a periodic stall are told as overloads.

Promise: A3.
Trigger: kept traces of four ranks. One loops for ever through two regions; three deadlock while a logger goes on; one
blocks beside a server that waits between outputs; one stalls in every 50th pass. CONTROL=1 reads none of them.
Cause: the tests that tell a hang from ordinary waiting, and long steps from stalls, were too wide.
"""
from lib.answers import CONTROL, findings_of_kept, verdict

expected = {"four_ranks_at_a_lock": "turns"} if CONTROL else {
    "ticks_with_loop": "standstill", "ticks_with_monitor": "standstill", "ticks_with_server": "standstill",
    "ticks_with_stalls": "stalls"}
came = {name: findings_of_kept(name)[0]["kind"] for name in expected}
verdict(came != expected, expected, came)
