#!/usr/bin/python3
"""The page for two traces shows as plain changes what `diff` marks as doubtful.

Trigger: time that has one name in A and another in B, as with sampled names. In the control the names agree.
"""

import json
import re

from lib.views import CONTROL, browser, laggard, main, replay, viewer


def check():
    import numpy as np

    noise = 1 + 0.01 * np.random.default_rng(1).standard_normal((100, 4, 3))
    replay("a.lag", np.array([20e6, 10e6, 0]) * noise + [0, 0, 1e3], "--region-names", "solve,push,a_only,halo")
    replay(
        "b.lag",
        np.array([20e6, 4e6, 6e6]) * noise,
        "--region-names",
        f"solve,push,{'a_only' if CONTROL else 'inner'},halo",
    )
    doubtful = [
        of["name"] for of in json.loads(laggard("diff", "a.lag", "b.lag", "--json"))["regions"] if of["doubtful"]
    ]
    assert CONTROL or doubtful, "diff has no doubt"
    with viewer("a.lag", "b.lag") as url, browser() as page:
        text = page.open(url).text("#changes")
    marked = bool(re.search(r"\?|may be|doubt", text))
    return marked == bool(doubtful), f"a caveat on {doubtful}, as in diff", repr(" ".join(text.split()))


main(check)
