#!/usr/bin/python3
"""One function has nearly all of the uneven work, and the first finding names `main` or another of its callers.

Trigger: traces of Athena++ on two hosts, in ticks, with a planted source term. CONTROL=1 reads a simple program's.
Cause: a finding in averaged ticks was set against the samples' error as if it had lasted a fifteenth as long. And the
fit misses a function in which the peers differ much among themselves.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

names = ["spell_on_an_idle_host"] if CONTROL else ["heavy_function_on_two_hosts", "heavy_function_in_short_ticks"]
came = [findings_of_kept(name)[0]["region"] for name in names]
verdict(all(region and (CONTROL or region == "Chemistry") for region in came), "the heavy function in each", came)
