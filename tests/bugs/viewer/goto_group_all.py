#!/usr/bin/python3
"""Go-to offers "group all" on a run without groups, which makes an address that the page itself refuses.

Trigger: typing "all" on a run with a region `allreduce`, and Enter. The control types "allr".
"""

import re

from lib.views import CONTROL, browser, main, replay, viewer


def check():
    import numpy as np

    trace = replay("t.lag", np.full((20, 4, 1), 1e7), "--region-names", "solve,allreduce")
    with viewer(trace) as url, browser() as page:
        page.open(url).find("#goto").send_keys("allr" if CONTROL else "all")
        offers = page.texts("#destinations > div")
        page.find("#goto").send_keys("\n")
        page.settle().find("#heatmap").click()
        page.settle().wait_for(lambda: "step=" in page.browser.current_url)
        stuck = "Group all" in page.text("body")
        address = page.browser.current_url
        refusal = re.search(r"This trace has nothing to show[^\n]*", page.open(address).text("body"))
    return (
        not refusal and not stuck,
        "the clicked rank's panel, and an address that opens",
        f"offers {offers}, {'a panel of Group all' if stuck else 'that panel'}, then {refusal and refusal[0]!r}",
    )


main(check)
