#!/usr/bin/python3
"""The panel "Slowest over steps 22-40, at 0:01.309" gives the time of the step under the pointer, not the window's.

Trigger: a run with a clock, whose budget cost its steps their lists. The control has room for full detail.
"""

from lib.views import CONTROL, get, main, simulate, viewer


def check():
    trace = simulate(
        "t.lag",
        f"--pattern noisy --ranks 64 --steps 256 --steps-per-second 100 --budget {'100MB' if CONTROL else '40kB'}",
    )
    with viewer(trace) as url:
        window = get(url + "api/step?step=150")
        assert CONTROL or window["steps"] > 1, window
        first, last = window["first_step"], window["first_step"] + window["steps"] - 1
        times = [get(f"{url}api/step?step={step}")["elapsed_ms"] for step in (first, last)]
    return times[0] == times[1], f"one start for steps {first}-{last}", f"{times[0]:.0f} ms and {times[1]:.0f} ms"


main(check)
