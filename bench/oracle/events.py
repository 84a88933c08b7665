"""What the agents would have noted of a run's stops and of its end, in the form that clocked_trace reads."""

from typing import Any

import numpy as np
from program import MS, Array, Ending, Mask, Program, Run

BLOCK_STEPS = 64
Events = dict[str, list[dict[str, Any]]]


def stop_span(program: Program, run: Run) -> tuple[float, float]:
    """When the first rank was stopped, and for how long. No rank was if the run is played without the stop."""
    assert program.stop
    step, rank, _ = np.argwhere(program.stop.extra)[0]
    region, ns = program.stop.regions[0], float(program.stop.extra.max())
    return run.ends[step - 1, rank] + run.values[step, rank, :region].sum(), ns * (run.given[step, rank, region] >= ns)


def calm(program: Program, run: Run, tick: float, rows: int) -> Mask:
    """The steps or ticks that no stop touches, and that come before a hang."""
    is_calm = np.arange(rows) * tick < run.wall
    for stop in stops(program, run, tick):
        is_calm[stop["first"]:][:stop["steps"]] = False
    return is_calm


def stops(program: Program, run: Run, tick: float) -> list[dict[str, Any]]:
    """One for each block that the stop touches."""
    if not program.stop:
        return []
    begin, ns = stop_span(program, run)
    ranks = np.flatnonzero(program.stop.at_fault()).tolist()
    if not ns:
        return []
    if not tick:
        return [{"ranks": ranks, "first": int(program.stop.extra.any((1, 2)).argmax()), "steps": 1, "ns": ns}]
    block = BLOCK_STEPS * tick
    edges = [begin, *np.arange(begin // block + 1, np.ceil((begin + ns) / block)) * block, begin + ns]
    return [{"ranks": ranks, "first": int(a // tick), "steps": int(np.ceil(b / tick) - a // tick), "ns": b - a}
            for a, b in zip(edges, edges[1:])]


def rows_of(ending: Ending, tick: float) -> Array:
    """How many steps or ticks each rank has. Those that finish stay to the end."""
    ends = np.where(ending.died, ending.ends, ending.ends.max())
    return np.asarray(np.ceil(ends / tick) if tick else ending.steps, int)


def events_of(program: Program, run: Run, tick: float) -> Events:
    """`tick` is zero if the trace has the program's steps."""
    events: Events = {"stops": stops(program, run, tick), "deaths": [], "tails": [], "whereabouts": []}
    if not (ending := program.ending(run)):
        return events
    rows = rows_of(ending, tick)
    for died, region, end in sorted(set(zip(ending.died, ending.regions, ending.ends * ending.died))):
        own = (ending.died == died) & (ending.regions == region) & (ending.ends * ending.died == end)
        where = {"ranks": np.flatnonzero(own).tolist(), "region": program.names[region] if region >= 0 else "",
                 "wait": region in program.waits}
        events["whereabouts"].append({**where, "died": bool(died), "shortest_ms": ending.stays[own].min() // MS,
                                      "longest_ms": ending.stays[own].max() // MS,
                                      "ended_ms": ending.ends[own].max() // MS})
        if died:
            events["deaths"].append({**where, "step": int(rows[own].max()), "ns": end})
    if not tick:
        events["tails"] = [{"ns": own.tolist()} for own in np.rint(ending.tail).astype(int)]
    return events
