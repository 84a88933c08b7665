#!/usr/bin/python3
"""The viewer's imbalance of a region is 56% too high or too low in a part of the run.

Trigger: no fault. 4 servers take 100 ms in `write`, but one of them 200 ms. From step 64 on, each of 508 compute ranks
takes 1 ms there. With CONTROL=1 they do so from the start.
"""
import numpy as np
from lib.views import CONTROL, get, laggard, main, viewer


def check():
    ms = np.zeros((128, 512, 2))
    ms[:, 4:, 0] = 150
    ms[0 if CONTROL else 64:, 4:, 1] = 1
    ms[:, :4, 1] = 200, 100, 100, 100
    np.save("t.npy", (ms * 1e6).astype(np.int64))
    laggard("replay", "t.npy", "--region-names", "solve,write", "--out", "t.lag")
    with viewer("t.lag") as url:
        pages = [get(f"{url}api/timeline?first_step={first}&columns=1&column_steps=64&report_steps=128")
                 for first in (0, 64)]
    came = [page["among_workers"][1]["imbalance_ns"] / 1e9 for page in pages]
    return all(abs(seconds / 4.8 - 1) < 0.05 for seconds in came), "4.8 s in each half", came


main(check)
