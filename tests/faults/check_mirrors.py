"""Holds the ticks of mirrored.c to their error bounds.

A tick may end between a turn's three additions. So what a rank has added to "shared" by a tick's end lies between what
it has added to its two mirrors, which are exact. Nearly always those are equal.
"""

import numpy as np

from check_history import WINDOW_ERROR


def breaches(contents):
    """Each broken promise, as "kind: details". The trace must have no gap."""
    places = {(window["first_step"], window["steps"]): place for place, window in enumerate(contents.windows)}
    before, after = np.zeros((2, *contents.planes.shape[:2]), np.int64)
    largest, largest_shared = np.zeros((2, len(places)), np.int64)
    for line in contents.lists:
        place = places.get((line["first_step"], line["steps"]))
        if place is None or line["region"] is None:
            continue
        largest[place] = max(largest[place], line["ns"][0])
        if line["region"] == "shared":
            largest_shared[place] = line["ns"][0]
        elif line["region"] != "halo":
            (before if line["region"].startswith("before") else after)[place, line["ranks"]] += line["ns"]
    begun, done = before.cumsum(axis=0), after.cumsum(axis=0)
    least, most = done - (begun - before), begun - (done - after)
    shared = contents.planes[:, :, contents.regions.index("shared")]
    errors = np.maximum(least - shared, shared - most).max(axis=1)
    found = [f"bound: an error of {error} beside a maximum of {top} in {window}"
             for window, error, top, own_top in zip(contents.windows, errors, largest, largest_shared)
             if not error <= min(WINDOW_ERROR * top, (window["region_error"] or np.inf) * own_top + 0.5)]
    if (least == most).mean() < 0.9 or not errors.max() > 0:
        found.append("unchecked: the true values are not known, or none was coded with a loss")
    return found
