#!/usr/bin/python3
"""In a small budget, scattered ranks that finished during a gap are never listed, and count as running and idle.

Promises: R8, A2 (means are over the ranks that have not finished). Trigger: every other rank finishes while its agent
is away past the deadline. Cause: add_earlier_departures (tree/census/departed.cc) lists only those that the ledger has
room for, 64 bytes and a 4,096th of the budget. CONTROL=1 has a large budget.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 2, "--budget", "10MB" if CONTROL else "100kB"])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:200:130"), ("h1", "s:200:25")] * 48, delay=2)
    lab.at(2)
    lab.stop("agent-h1")
    lab.at(20)
    lab.start("agent-h1")
    lab.books()
    lab.await_end()
    departures = lab.lines("info", lab.run)[0].get("departures", [])
    listed = sum(some["count"] for departure in departures for some in departure["ranks"])
    saved = sum(w["steps"] for w in lab.windows() if w["state"] == "saved" and w["first_step"] > 25)
    return listed == 48, f"expected 48 ranks to be listed as finished; got {listed}, with {saved} later steps saved"


main(test)
