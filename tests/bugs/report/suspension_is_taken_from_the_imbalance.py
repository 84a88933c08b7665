#!/usr/bin/python3
"""After the whole job was suspended for 3 s, the headline says that imbalance cost 1.2 s, where it cost 4 s.

Trigger: a trace with one overloaded rank, in which all got SIGSTOP. CONTROL=1 reads one with 3 s of it and no stop.
"""
from lib.answers import CONTROL, kept, report
from lib.case import verdict

account = report(kept("one_slow_writer" if CONTROL else "suspended"))["account"]
[seconds] = [of["most_ns"] / 1e9 for of in account if of["part"] == "imbalance"]
verdict(seconds > 3, "over 3 s of imbalance", f"at most {seconds:.2f} s")
