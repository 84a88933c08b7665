#!/usr/bin/python3
"""With NO fault, a run of 17 s is saved as one of 29 s: its last block of steps is followed by as long a stretch of
empty ticks.

Trigger: a program ends 60 steps of 0.2 s, then writes its output for 5.1 s in many short calls, and exits. All
settings are the defaults. It depends on where the end falls in the beat, so up to three runs are made. With
OUTAGE=1 the tail has 10 s, and the aggregators are away across its beginning, which shows it at any phase.
CONTROL=1 has a tail of 9 s, which lets the steps be saved, and the agents be heard again, before the run turns to
the clock.
"""
import os

from lib.cluster import CONTROL, main

OUTAGE = os.environ.get("OUTAGE") == "1"


def test(lab):
    for run in range(1 if OUTAGE else 3):
        lab.cluster(aggregators=[f"a{run}"] * 3, run=f"run{run}")
        for i in range(3 if run == 0 else 0):
            lab.store(i)
        lab.await_stores()
        for i in range(3):
            lab.aggregator(i)
        hosts = [f"h{run}a", f"h{run}b"]
        for host in hosts:
            lab.agent(host)
        phases = "s:200:60 " + ("n:20:450" if CONTROL else "n:20:500" if OUTAGE else "n:20:255")
        lab.launch([(host, phases) for host in hosts * 2], delay=0.5 + 0.43 * run)
        if OUTAGE and not CONTROL:
            lab.at(11)
            for i in range(3):
                lab.kill(f"aggregator{i}")
            lab.at(23)
            for i in range(3):
                lab.start(f"aggregator{i}")
        lived = max(book["lived_ns"] for book in lab.books()) / 1e9
        lab.await_end()
        elapsed = max(lab.saved_until(), lab.length(), key=lambda seconds: abs(seconds - lived))
        empty = sum(line["sum_ns"] == 0 for line in lab.exact("work"))
        print(*lab.ask("report", lab.run).stdout.splitlines()[:2], sep="\n")
        if abs(elapsed - lived) >= 1:
            break
    return (
        abs(elapsed - lived) < 1,
        (
            f"expected a trace of {lived:.1f} s, as the ranks measured; got {elapsed:.1f} s, "
            f"with {empty} saved windows in which no rank did anything"
        ),
    )


main(test)
