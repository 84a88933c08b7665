#!/usr/bin/python3
"""Stores of the previous release are upgraded one at a time, under a job of that release and one of this.

Promises: released folders open in every later version, stores upgrade one at a time, and no read shows less than an
    earlier one. Readers of both releases look on. The old one must refuse the new job's run by its format's number.
Trigger: each store is stopped and started again with this program. With CONTROL=1 it starts with the old one.
"""

import os

from lib.stores import CONTROL, Laggard, Stores, main, wait_until

STEPS = 800
REFUSAL = "format version 5"
PLAYED = "--ranks", 64, "--block-steps", 8, "--steps", STEPS, "--steps-per-second", 40, "--verify"


def upgrade_in_turn(laggard):
    old = Laggard(os.environ["LAGGARD_PREVIOUS"])
    stores = Stores(old)
    before = stores.record("before", 40, "before.lag")
    programs = {"old": old, "new": laggard}
    jobs = [
        program.start("simulate", *PLAYED, "--run", run, "--cluster", stores.file, "--out", f"{run}.lag", log="job.txt")
        for run, program in programs.items()
    ]
    seen, shrunk, misread = {run: [] for run in programs}, [], []

    def look():
        for reader in programs.values():
            for run, earlier in seen.items():
                if reader is old and run == "new":
                    if earlier:
                        done = old("windows", run, "--cluster", stores.file, "--json")
                        if not done.returncode or done.stdout or REFUSAL not in done.stderr:
                            misread.append(done.stdout + done.stderr)
                    continue
                windows = reader.windows(run, "--cluster", stores.file) or []
                seen[run] = [(window["first_step"], window["state"]) for window in windows]
                shrunk.extend([run] * (seen[run][: len(earlier)] != earlier))
        return min(map(len, seen.values()))

    for index in range(3):
        wait_until(lambda: look() >= 80 * (index + 1), 60, "saved steps")
        stores.stop(index)
        look()
        stores.start(index, laggard=old if CONTROL else laggard)
        wait_until(lambda: stores.states() == ["serving"] * 3, 60, "the upgraded store")
    statuses = [job.wait(120) for job in jobs]
    print(open("job.txt").read())
    look()
    wait_until(stores.level, 60, "three copies")
    traces = {"before": before, **{run: open(f"{run}.lag", "rb").read() for run in programs}}
    differ = [
        (run, index)
        for run, trace in traces.items()
        for index in range(3)
        if open(f"{stores.folder(index)}/runs/{run}.log", "rb").read() != trace
    ]
    saved = [len(laggard.saved_steps(f"{run}.lag")) for run in programs]
    return (
        statuses == [0, 0] and saved == [STEPS] * 2 and not shrunk and not misread and not differ,
        f"expected {STEPS} verified steps of each job; came {saved}, statuses {statuses}, "
        f"reads that shrank {shrunk}, old reads of the new run {misread}, copies that differ {differ}",
    )


main(upgrade_in_turn)
