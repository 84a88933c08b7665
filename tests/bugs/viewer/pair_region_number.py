#!/usr/bin/python3
"""On the page for two traces, `#region=1` says that neither run has the region.

Trigger: a number. The control gives the name.
"""

from lib.views import CONTROL, browser, main, replay, viewer


def check():
    import numpy as np

    trace = replay("t.lag", np.full((20, 4, 2), 1e7), "--region-names", "solve,push,halo")
    with viewer(trace, trace) as url, browser() as page:
        page.open(f"{url}#region={'push' if CONTROL else 1}")
        came = page.text("#series-name"), page.text("#fidelity-a")
    return came[0] == "push", "the region push", came


main(check)
