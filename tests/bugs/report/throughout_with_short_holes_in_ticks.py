#!/usr/bin/python3
"""In ticks, a rank that is no slower in 30% of the steps is slow "throughout", if each lull is under 0.5 s.

Trigger: a trace in which rank 2 takes twice as long in 28 steps of every 40. CONTROL=1 reads a single spell.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

came = [of["when"] for of in findings_of_kept("spell_on_an_idle_host" if CONTROL else "short_lulls_in_ticks")]
verdict(not any("throughout" in when or "whole run" in when for when in came), 'no "throughout" or "whole run"', came)
