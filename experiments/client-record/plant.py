#!/usr/bin/python3
"""Shows that the judge notices damage, which this plants in memory in the record of a trial that held.

    plant.py LAGGARD STEPS_TRIAL TICKS_TRIAL

A rank must have died in each trial, and the first must have been started by hand.
"""

import copy
import json
import sys
from collections.abc import Callable
from operator import setitem
from pathlib import Path

from books import FINISH, Book
from judge import Json, Record, breaches_of, ranks_of

PLACE = 20
Damages = list[tuple[str, Callable[[Record], object]]]


def line(record: Record, region: str) -> Json:
    return record.lists[PLACE, 1, region]


def first_dead(record: Record) -> Book:
    return record.books[ranks_of(record.info["deaths"][0]["ranks"])[0]]


def first_gap(record: Record) -> int:
    return [window["state"] for window in record.windows].index("gap")


IN_BOTH: Damages = [
    ("bound", lambda it: setitem(it.values[PLACE, 0], 0, it.values[PLACE, 0, 0] + 0.21 * it.values[PLACE, :, 0].max()
                                 + 10**6)),
    ("sum", lambda it: line(it, "known3").update(sum_ns=line(it, "known3")["sum_ns"] + 1)),
    ("list", lambda it: setitem(line(it, "known2")["ns"], 0, line(it, "known2")["ns"][0] + 1)),
    ("order", lambda it: it.followed.pop(PLACE)),
    ("order", lambda it: it.followed.insert(PLACE, it.followed[PLACE])),
    ("changed", lambda it: it.followed[PLACE].update(wall_ns=1)),
    ("changed", lambda it: it.followed_lists[PLACE].update(sum_ns=1)),
    ("vanished", lambda it: it.reads.append({"status": 0, "windows": [json.dumps(it.windows[0])]})),
    ("needless gap", lambda it: it.windows[PLACE].update(state="gap", reason="missing")),
    ("fate", lambda it: first_dead(it).order(how=FINISH)),
    ("death's time", lambda it: first_dead(it).order(ended_ns=first_dead(it)["ended_ns"] - 10**9)),
    ("death's place", lambda it: it.info["deaths"][0].update(region=None)),
    ("untold death", lambda it: it.info["deaths"].pop(0)),
    ("untold end", lambda it: it.info["departures"].pop(0)),
    ("twice", lambda it: it.info["departures"].append(it.info["departures"][0])),
    ("outlives", lambda it: it.values[-1, ranks_of(it.info["departures"][0]["ranks"])[0]].fill(1)),
    ("state", lambda it: it.info.update(state="finished")),
]
IN_STEPS: Damages = [
    ("short", lambda it: it.pairs[0].pop()),
    ("length", lambda it: it.windows.pop()),
    ("invented", lambda it: it.values[first_gap(it)].fill(0)),
    ("partial", lambda it: first_dead(it).order(turns=PLACE)),
    ("departure", lambda it: it.info["departures"][0].update(step=it.info["departures"][0]["step"] + 1)),
]
IN_TICKS: Damages = [
    ("shifted", lambda it: setitem(it.additions, 0, it.additions[0] + 150_000_000)),
    ("total", lambda it: setitem(line(it, "after0")["ns"], 0, line(it, "after0")["ns"][0] + 1000)),
    ("overfull", lambda it: setitem(line(it, "solve")["ns"], 0, 10**9)),
]


def main() -> int:
    missed = 0
    for folder, damages in [(sys.argv[2], IN_BOTH + IN_STEPS), (sys.argv[3], IN_BOTH + IN_TICKS)]:
        sound = Record(Path(sys.argv[1]), Path(folder))
        assert not breaches_of(sound), f"{folder} did not hold"
        for kind, plant in damages:
            record = copy.deepcopy(sound)
            plant(record)
            is_noticed = any(breach.startswith(f"{kind}:") for breach in breaches_of(record))
            print(f"{Path(folder).name}: {kind}: {'noticed' if is_noticed else 'MISSED'}")
            missed += not is_noticed
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
