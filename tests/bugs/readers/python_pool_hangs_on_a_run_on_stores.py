#!/usr/bin/python3
"""Workers of multiprocessing.Pool hang on a trace that was opened with `cluster=`, though they read a file well.

Promise: a trace that cannot be read raises laggard.Error (P1). The manual advises going 64 steps at a time, and a
    pool over those is the usual way. Its workers are forked by default.
Trigger: the parent opens an ended run on sound stores. With CONTROL=1 it opens the same run's file.
Cause: LiveLog keeps idle sessions, and each child uses the parent's event loop and TLS connections.
"""

import multiprocessing
import os
import sys

from lib.stores import CONTROL, LAGGARD, Stores, main

sys.path.insert(0, os.path.join(os.path.dirname(LAGGARD), "python"))
import laggard as package  # noqa: E402


def total(first):
    try:
        return float(TRACE[first:first + 64].sum())
    except package.Error as error:
        return str(error)


def case(laggard):
    global TRACE
    stores = Stores(laggard)
    stores.record("tide", 512, "tide.lag")
    TRACE = package.open("tide.lag") if CONTROL else package.open("tide", cluster=stores.file)
    firsts = range(0, 512, 64)
    expected = [total(first) for first in firsts]
    for _ in range(6):
        with multiprocessing.get_context("fork").Pool(4) as pool:
            try:
                came = pool.map_async(total, firsts, 1).get(float(os.environ.get("PATIENCE", 20)))
            except multiprocessing.TimeoutError:
                came = "neither an answer nor an error"
        if came != expected:
            break
        total(0)
    return came == expected, f"expected the parent's sums; came {'those' if came == expected else came}"


main(case)
