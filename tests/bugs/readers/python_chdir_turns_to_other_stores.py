#!/usr/bin/python3
"""After os.chdir, a run that Python has open on healthy stores cannot be read, if the new folder has a cluster file of
the same name.

Promises: B4, saved windows stay readable; P1, only a trace that cannot be read raises laggard.Error.
Trigger: a notebook opens a run with cluster="cluster.json", as the manual does, and moves to the folder of another
    cluster or job. With CONTROL=1 it gives the absolute path.
Cause: read_cluster_file (src/net/cluster.cc) keeps the relative path, and LiveLog::follow_cluster_file
    (src/store/client.cc) reads it again for each new session. It takes the stores of whatever cluster is there now,
    and keeps them.
"""

import os
import sys

from lib.case import BUILD
from lib.stores import CONTROL, Stores, main


def case(laggard):
    sys.path.insert(0, os.path.join(BUILD, "python"))
    import laggard as package

    for folder in ("b", "a"):
        os.mkdir(folder)
        os.chdir(folder)
        Stores(laggard).record("tide", 400, "tide.lag")
        os.chdir("..")
    os.chdir("a")
    trace = package.open("tide", cluster=os.path.abspath("cluster.json") if CONTROL else "cluster.json")
    whole = package.open("tide.lag").values()
    os.chdir("../b")
    try:
        return (trace.values() == whole).all(), "the values came"
    except package.Error as error:
        return False, f"expected the values of the run that is open; came laggard.Error: {error}"


main(case)
