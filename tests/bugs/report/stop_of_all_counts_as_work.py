#!/usr/bin/python3
"""The seconds for which a whole job was suspended are `work` in the report's headline and account.

Trigger: a trace in which all ranks got SIGSTOP. CONTROL=1 reads one in which a single rank did.
"""
from lib.answers import CONTROL, kept, report, verdict

answer = report(kept("stop_in_a_region" if CONTROL else "suspended"))
stop = next(of for of in answer["findings"] if of["kind"] == "stopped")
held = next(of["ns"] for of in answer["account"] if of["part"] == "held")
verdict(held < stop["lost_ns"] / 2, f"most of the stop's {stop['lost_ns'] / 1e9:.1f} s as `held`", answer["headline"])
