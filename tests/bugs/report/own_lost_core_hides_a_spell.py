#!/usr/bin/python3
"""A rank that is overloaded for a spell, and loses its core at about that time, is only said to have lost its core.

Trigger: a trace of an unmodified program on a busy host. CONTROL=1 reads one from an idle host.
"""
import json

from lib.answers import CONTROL, kept, laggard
from lib.case import verdict

name = "spell_on_an_idle_host" if CONTROL else "spell_of_a_rank_without_its_core"
found = json.loads(laggard("report", "--json", kept(name)).stdout)["findings"]
came = [(one["kind"], one["ranks"]) for one in found]
verdict(("overloaded", [1]) in came, "rank 1 overloaded", came)
