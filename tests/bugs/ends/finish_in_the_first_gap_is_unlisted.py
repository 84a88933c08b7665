#!/usr/bin/python3
"""Ranks that finish during a gap at the run's start are never listed as finished, so they count as running and
idle.

Trigger: one host's agent comes after the deadline, so the first steps are a gap. Its ranks have finished by then.
CONTROL=1 has a block saved before the agent goes away, so that the same gap is not the first record.
"""
from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 4, "--block-steps", 16])
    lab.roles_for("h0")
    if CONTROL:
        lab.agent("h1")
    lab.launch([("h0", "s:100:300")] * 2 + [("h1", "s:100:50")] * 2, delay=1.5)
    lab.at(3)
    if CONTROL:
        lab.kill("agent-h1")
    lab.at(22)
    lab.agent("h1")
    lab.books()
    lab.await_end()
    if not any(gap["first_step"] <= 50 < gap["first_step"] + gap["steps"] for gap in lab.gaps()):
        raise SetUp("step 50 is no gap")
    listed = [some["ranks"] for some in lab.lines("info", lab.run)[0]["departures"]]
    found = [finding["kind"] for finding in lab.lines("report", lab.run)[0]["findings"]]
    return (
        listed == [[{"first": 2, "count": 2}]],
        f"expected ranks 2-3 listed as finished; got {listed}, and `report` finds {found}",
    )


main(test)
