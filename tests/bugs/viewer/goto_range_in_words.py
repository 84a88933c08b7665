#!/usr/bin/python3
"""Go-to reads "steps 100 to 199" and "steps 100 - 199" as step 100.

Trigger: those words. The control types "steps 100-199". Offering nothing would be right too.
"""

from lib.views import CONTROL, browser, main, replay, viewer


def check():
    import numpy as np

    offers = {}
    with viewer(replay("t.lag", np.full((200, 4, 1), 1e7))) as url, browser() as page:
        for words in ["steps 100-199"] if CONTROL else ["steps 100 to 199", "steps 100 - 199"]:
            page.open(url).find("#goto").send_keys(words)
            offers[words] = page.texts("#destinations [role=option]")
    return all("199" in of[0] for of in offers.values() if of), "steps 100-199, or nothing", offers


main(check)
