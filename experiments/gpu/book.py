"""The booking rule, on the probes' records.

Each instant of a rank goes to the first of these that holds: its compute kernels, in equal shares, as work; its
collective kernels, as waiting; an MPI call, as waiting; and the host, as work.
"""
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean
from typing import NamedTuple

PRECEDENCE = ("compute", "collective", "mpi", "sync")
WAITS = ("collective", "mpi")


class Interval(NamedTuple):
    kind: str
    start: int
    end: int
    lane: int
    name: str


def read(prefix: Path, source: str) -> list[Interval]:
    lines = (line.split(maxsplit=4) for line in Path(f"{prefix}.{source}").read_text().splitlines())
    return [Interval(kind, int(start), int(end), int(lane), name) for kind, start, end, lane, name in lines]


def ranks_of(prefix: Path, source: str) -> dict[int, list[Interval]]:
    """Gives each rank the host's intervals and those of one probe."""
    host, probed = read(prefix, "host"), read(prefix, source)
    threads = {int(each.name): each.lane for each in host if each.kind == "step"}
    if len(threads) == 1:
        return {0: host + probed}
    return {rank: [each for each in host if each.lane == thread] +
            [each for each in probed if each.lane == (thread if source == "hook" else rank + 1)]
            for rank, thread in sorted(threads.items())}


def book(intervals: list[Interval], start: int, end: int) -> dict[tuple[str, str], float]:
    """Divides the time from start to end among pairs of a kind and a name."""
    edges = [(min(max(time, start), end), change, each) for each in intervals
             if each.kind in PRECEDENCE and each.start < each.end
             for time, change in ((each.start, 1), (each.end, -1))]
    running: dict[str, Counter[str]] = {kind: Counter() for kind in PRECEDENCE}
    booked: dict[tuple[str, str], float] = defaultdict(float)
    last = start
    for time, change, each in sorted(edges, key=lambda edge: (edge[0], -edge[1])):
        kind = next((kind for kind in PRECEDENCE if running[kind]), "host")
        names = running.get(kind, Counter(["host"]))
        for name, count in names.items():
            booked[kind, name] += (time - last) * count / names.total()
        running[each.kind] += Counter({each.name: change})
        last = time
    booked["host", "host"] += end - last
    return booked


def step_ms(intervals: list[Interval]) -> dict[str, float]:
    """A rank's mean step, by kind, with its wall time and its work. The first two steps warm up."""
    steps = [each for each in intervals if each.kind == "step"][2:]
    kinds: dict[str, float] = defaultdict(float)
    for (kind, _), time in book(intervals, steps[0].start, steps[-1].end).items():
        for total in (kind, "wall") if kind in WAITS else (kind, "wall", "work"):
            kinds[total] += time / len(steps) / 1e6
    return kinds


def lengths_ns(intervals: list[Interval], *kinds: str) -> dict[str, list[int]]:
    lengths = defaultdict(list)
    for each in intervals:
        if each.kind in kinds:
            lengths[each.name].append(each.end - each.start)
    return lengths


def estimated_ns(hook: list[Interval]) -> dict[str, float]:
    """The hook's time for each kernel: its exact count of launches times the mean of its samples."""
    launches = lengths_ns(hook, "launches")
    return {name: sum(launches[name]) * mean(samples)
            for name, samples in lengths_ns(hook, "sample", "collective").items()}
