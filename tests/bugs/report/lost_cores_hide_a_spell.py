#!/usr/bin/python3
"""On a busy host, a rank with four times the work in one function for a quarter of its steps gets no finding.

Trigger: traces of an unmodified program whose two ranks also lost their cores. In the last, where the slow rank lost
most, nothing may be said to grow. CONTROL=1 reads a spell on an idle host.
"""
import json

from lib.answers import CONTROL, kept, laggard
from lib.case import verdict


def findings(name):
    found = json.loads(laggard("report", "--json", kept(name)).stdout)
    return [(one["kind"], one["ranks"]) for one in found["findings"] if one["kind"] != "core_taken"]


if CONTROL:
    came = findings("spell_on_an_idle_host")
    verdict(came == [("overloaded", [1])], "rank 1 overloaded", came)
came = [findings(f"spell_{name}") for name in ["beside_lost_cores", "on_shared_cores", "of_a_rank_without_its_core"]]
verdict(came[:2] == [[("overloaded", [1])]] * 2 and came[2] in ([], came[0]), "rank 1 overloaded, and no other", came)
