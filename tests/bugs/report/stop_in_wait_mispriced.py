#!/usr/bin/python3
"""A stop at the end of a wait is priced at about its length over the number of ranks.

Trigger: a rank gets SIGSTOP in a wait after it has done its part of the barrier, so that the others wait for it in
the next step. The control stops it in its work.
"""

from lib.views import CONTROL, main, stopped_run

STOP_S = 6


def check():
    found = stopped_run("work" if CONTROL else "leaving", STOP_S)
    stops = [of for of in found["findings"] if of["kind"] == "stopped"]
    assert stops, "the stop was not named"
    least, most = stops[0]["least_ns"] / 1e9, stops[0]["most_ns"] / 1e9
    turns = sum(of["least_ns"] for of in found["account"] if of["part"] == "turns") / 1e9
    return (
        most > 0.8 * STOP_S and turns < 0.25 * STOP_S,
        f"a saving of about {STOP_S} s, and no turns",
        f"{least:.2f} s to {most:.2f} s, and at least {turns:.2f} s of turns",
    )


main(check)
