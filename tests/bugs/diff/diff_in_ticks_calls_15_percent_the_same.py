#!/usr/bin/python3
"""In ticks, `diff` calls a run whose every step is 15% longer "no clear change", and allows 20% for noise.

Trigger: traces in which rank 1 is heavy in every other stretch of 50 steps. CONTROL=1 compares only two equal runs.
"""
import json

from lib.answers import CONTROL, kept, laggard
from lib.case import verdict

expected = {"again": "same"} if CONTROL else {"again": "same", "slower": "slower"}
said = {name: laggard("diff", "--json", kept("phases_in_ticks"), kept(f"phases_in_ticks_{name}")) for name in expected}
came = {name: json.loads(done.stdout)["verdict"] for name, done in said.items()}
verdict(came == expected, expected, came)
