#!/usr/bin/python3
"""One stop gives two findings, Slowdown and Stopped, whose savings add up to more than the run took.

Trigger: a rank gets SIGSTOP in a wait before it has joined the barrier. The control stops it in its work.
"""

from lib.views import CONTROL, main, stopped_run

STOP_S = 6


def check():
    found = stopped_run("work" if CONTROL else "entering", STOP_S)
    savings = [(of["kind"], round(of["least_ns"] / 1e9, 2)) for of in found["findings"]]
    return (
        sum(s for _, s in savings) < 1.3 * STOP_S,
        f"savings of about {STOP_S} s in all",
        f"at least {savings}, in a run of {found['wall_ns'] / 1e9:.1f} s",
    )


main(check)
