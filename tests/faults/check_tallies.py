"""Checks a trace against the books that tally.c kept, whether steps or the clock cut its windows.

Nobody can say beforehand which turns a tick will hold. But each turn adds a random amount, so a window's exact value
tells which turns it does hold. With at most ten ranks, the lists of the slowest have every value.
"""

import itertools
from collections import namedtuple

from observer import objects

# `step` counts the steps ended before. The amount was added between two Unix times, and `solve` took least to most.
Turn = namedtuple("Turn", "step amount earliest_ns latest_ns least_ns most_ns")
Books = namedtuple("Books", "turns finished")
# Hosts' ticks are meant to end within about 20 ms of each other. This only catches a turn in quite the wrong place.
SKEW_NS = 1_000_000_000
LENGTH_ERROR_NS = 5_000_000_000
RATE_ERROR = 1e-3


def read_books(path):
    lines = path.read_text().split("\n")[:-1]
    return Books([Turn(*map(int, line.split())) for line in lines if line != "finished"], lines[-1:] == ["finished"])


def read_values(trace, region):
    """The exact values, by each window's first step and rank."""
    widths = {window["first_step"]: window["steps"] for window in trace.windows}
    return {line["first_step"]: dict(zip(line["ranks"], line["ns"]))
            for line in objects(trace.ask("slowest", "--regions", region, "--json"))
            if widths.get(line["first_step"]) == line["steps"]}


def place_turns(rank, books, windows, tallies, held):
    """Finds the turns of each saved window, and adds them to `held`. Turns may be left out only where a gap is."""
    sums = [0, *itertools.accumulate(turn.amount for turn in books.turns)]
    ends, due, after_gap = {total: index for index, total in enumerate(sums)}, 0, False
    for window in windows:
        if window["state"] == "gap":
            after_gap = True
        elif value := tallies[window["first_step"]].get(rank, 0):
            starts = range(due, len(sums) if after_gap else due + 1)
            # After a gap, a run of turns far longer than the window may match by chance.
            matches = [(ends[sums[at] + value] - at, at) for at in starts if sums[at] + value in ends]
            if not matches:
                yield f"sum: rank {rank} has {value} in {window}, which is no run of its turns from number {due}"
                return
            count, first = min(matches)
            held.setdefault(window["first_step"], {})[rank] = books.turns[first:first + count]
            due, after_gap = first + count, False
    if books.finished and not after_gap and due < len(books.turns):
        yield f"silent loss: the last {len(books.turns) - due} turns of rank {rank} are in no window or gap"


def check_steps(window, held, books):
    """A window of steps holds the turns of the steps that its label names."""
    steps = range(window["label"], window["label"] + window["steps"])
    for rank, own in enumerate(books):
        if held.get(rank, []) != [turn for turn in own.turns if turn.step in steps]:
            yield f"label: rank {rank} has other turns than those of its steps in {window}"


def skew_ns(window, held):
    """How far a window's turns lie further apart than its length allows."""
    turns = [turn for own in held.values() for turn in own]
    return max(turn.earliest_ns for turn in turns) - min(turn.latest_ns for turn in turns) - window["wall_ns"]


def inner_ticks(windows):
    """The ticks that are not beside a change of kind, where each process starts or ends at a step of its own."""
    return [window for before, window, after in zip(windows, windows[1:], windows[2:])
            if window.get("cut") == "clock" and "steps" not in (before.get("cut"), after.get("cut"))]


def check_timed(rank, books, solves):
    got = sum(values.get(rank, 0) for values in solves.values())
    least, most = sum(turn.least_ns for turn in books.turns), sum(turn.most_ns for turn in books.turns)
    if not least * (1 - RATE_ERROR) <= got <= most * (1 + RATE_ERROR):
        yield f"sum: rank {rank} was in `solve` for {least} to {most} ns, and the trace has {got}"


def check_length(books, last):
    turns = [turn for own in books for turn in own.turns]
    real_ns = max(turn.latest_ns for turn in turns) - min(turn.earliest_ns for turn in turns)
    if abs(last["begin_ns"] + last["wall_ns"] - real_ns) > LENGTH_ERROR_NS:
        yield f"wrong time: the run took {real_ns} ns, and ends with {last}"


def breaches(books, windows, tallies, solves):
    """Each broken promise, as "kind: details"."""
    held = {}
    found = [breach for rank, own in enumerate(books) for breach in place_turns(rank, own, windows, tallies, held)]
    if found:
        return found
    for window in windows:
        if window.get("cut") == "steps":
            found += check_steps(window, held.get(window["first_step"], {}), books)
    found += [f"misplaced: the turns of {window} lie {skew} ns further apart than its length"
              for window in inner_ticks(windows)
              if window["first_step"] in held and (skew := skew_ns(window, held[window["first_step"]])) > SKEW_NS]
    if all(window["state"] == "saved" for window in windows) and all(own.finished for own in books):
        found += [breach for rank, own in enumerate(books) for breach in check_timed(rank, own, solves)]
        found += check_length(books, windows[-1])
    return found
