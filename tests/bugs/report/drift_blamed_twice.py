#!/usr/bin/python3
"""A second finding names the drifting ranks again as "the heaviest of the rest", with the drift's own excess.

Trigger: the `drift` pattern on 2,048 ranks. The control is `slow-host`, whose excess is steady.
"""

from lib.views import CONTROL, main, report, simulate


def check():
    trace = simulate("t.lag", f"--pattern {'slow-host' if CONTROL else 'drift'} --ranks 2048 --steps 500 --hosts 16")
    first, *others = report(trace)["findings"]
    print(*(of["text"] for of in [first, *others]), sep="\n")
    again = sorted({rank for of in others for rank in of["ranks"]} & set(first["ranks"]))
    return not again, "later findings that leave out the first one's ranks", f"{again} named again" if again else "that"


main(check)
