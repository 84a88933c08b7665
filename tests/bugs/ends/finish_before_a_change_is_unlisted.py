#!/usr/bin/python3
"""With NO fault, a rank that finishes in the last tick before ticks change their length never counts as finished.

Trigger: a run in ticks whose ranks finish one by one, here every 60 ms, while the ticks grow with the run's age.
Blocks of 8 only make the test short: any change of schedule after a saved tick will do.
CONTROL=1 has the ranks finish in the same way, but after the last change.
"""
from lib.cluster import CONTROL, SetUp, main

RANKS = 64


def test(lab):
    lab.cluster(flags=["--block-steps", 8])
    lab.roles_for("h0")
    first = 800 if CONTROL else 130
    turns = [first + 3 * rank for rank in range(RANKS - 1)] + [first + 500]
    lab.launch([("h0", f"n:20:{count}") for count in turns], {"LAGGARD_WINDOWS": "clock"}, delay=2)
    lab.books()
    lab.await_end()
    if lab.gaps():
        raise SetUp("the run has a gap")
    listed = {
        rank
        for some in lab.lines("info", lab.run)[0]["departures"]
        for run in some["ranks"]
        for rank in range(run["first"], run["first"] + run["count"])
    }
    unlisted = sorted(set(range(RANKS - 1)) - listed)
    print("".join(lab.ask("report", lab.run).stdout.partition("What to fix")[1:]).partition("\n\n")[0])
    return not unlisted, f"expected ranks 0-{RANKS - 2} to have finished early; the trace does not say so of {unlisted}"


main(test)
