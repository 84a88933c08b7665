#!/usr/bin/python3
"""SIGTERM to an aggregator in a rest leaves up to 10 s of whole steps unsaved.

Promise: T5. Trigger: the agents send only on the long beat (64 ranks on one host, or over 1,024), and the signal comes
from 1.5 s before such a beat until 2 s after it. Cause: the first flush covers only the rows that the leaf had. That
block is saved at once and a new rest begins. The second ask_to_flush in Aggregator::on_tick neither tells the root nor
ends the rest, so it waits for the next long beat, which comes after the aggregator's 8 s.
It is a race with the agent's next look, so four runs try it. CONTROL=1 has too few ranks to rest.
"""
import signal
import time

from lib.cluster import CONTROL, main

BEAT, STEP = 1.28, 0.5
RUNS = ["r0", "r1", "r2", "r3"]


def test(lab):
    lab.cluster()
    lab.stores()
    lab.launch([], delay=0)  # Compiles the program.
    for run in RUNS:
        own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host(run)}:7100"]
        lab.start(f"aggregator-{run}", run, [lab.laggard, "aggregator", *own, "--index", 0])
        lab.start(f"agent-{run}", run, [lab.laggard, "agent", *own, "--rings", lab.rings(run)])
    # Long beats count from the last beat before the first rank is heard.
    start = (time.monotonic() // BEAT + 3) * BEAT + 0.1
    for run in RUNS:
        lab.launch([(run, "s:500:100")] * (16 if CONTROL else 64), delay=start - time.monotonic())
    for place, run in enumerate(RUNS):
        lab.at(16 * BEAT - 1.2 + 0.23 * place)
        lab.signal(f"aggregator-{run}", signal.SIGTERM)
    whole = int((16 * BEAT - 1.2) / STEP) - 1
    saved = []
    for run in RUNS:
        lab.roles[f"aggregator-{run}"].wait()
        lab.run = run
        saved.append(lab.settled())
    return min(saved) >= whole, f"expected the {whole} steps that were whole at SIGTERM to be saved; got {saved}"


main(test)
