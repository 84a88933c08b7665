"""Checks a final trace against what the producers recorded: every value, list, sum and label, and each gap's cause."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from check_history import WINDOW_ERROR, missing_ranks, steps_of
from observer import end_of, objects
from producer import CROWD, FIRST_LABEL, REGIONS, WAIT_REGIONS

SLOWEST = 10
# Bounds are whole parts in a million. An error may equal its bound, which a product of floats can miss.
MILLION = 1_000_000


@dataclass
class Recorded:
    """What all of a run's producers gave to their recorders."""

    values: np.ndarray  # By step, rank and region. A rank that has finished is zero.
    full: np.ndarray  # By step and rank: the ring may have had no room.
    dead: np.ndarray  # By step and rank: the process had died, or died during this step.
    absent: np.ndarray  # By step and rank: its host was lost before this step, so that its end is unknown.
    cut: np.ndarray  # By step and rank: its death cut this step short, or else the other one that is marked.
    ran: np.ndarray  # By step and rank: it recorded this step. Only such ranks are in the step's lists.
    slept_in: list  # The steps in which a recording call went to sleep.
    crowds: dict  # The step from which a rank has entered a crowd of regions, each as long as "mix".


@dataclass
class Contents:
    """What a trace holds."""

    regions: list
    windows: list
    lists: list
    planes: np.ndarray


def read_recordings(paths, lost=()):
    """The hosts of the `lost` ones took their rings along."""
    hosts = [[json.loads(line) for line in path.read_text().split("\n")[:-1]] for path in paths]
    shape = max(sum("rows" in line for line in lines) for lines in hosts), sum(len(it[0]["ranks"]) for it in hosts)
    recorded = Recorded(np.zeros((*shape, len(REGIONS)), np.int64), *np.zeros((5, *shape), bool), [], {})
    for path, lines in zip(paths, hosts):
        ranks, steps = lines[0]["ranks"], [line for line in lines if "rows" in line]
        for step, line in enumerate(steps):
            recorded.values[step, ranks] = line["rows"]
            recorded.ran[step, ranks] = True
            recorded.full[step, line["full"]] = True
        if "finished" not in lines[-1]:
            recorded.dead[max(0, len(steps) - 1):, ranks] = True
            recorded.cut[max(0, len(steps) - 1):len(steps) + 1, ranks] = True
            recorded.absent[len(steps):, ranks] = path in lost
        recorded.slept_in += [line["slept_in"] for line in lines if "slept_in" in line]
        recorded.crowds.update({ranks[0]: line["crowd"] for line in lines if "crowd" in line})
    return recorded


def read_contents(trace):
    with tempfile.TemporaryDirectory() as folder:
        trace.ask("export", "--out", Path(folder) / "planes.npy")
        planes = np.load(Path(folder) / "planes.npy")
    lists = objects(trace.ask("slowest", "--json") + trace.ask("slowest", "--total", "--json"))
    return Contents([region["name"] for region in trace.info["regions"]], trace.windows, lists, planes)


def values_of(window, regions, lists, recorded):
    """By step, rank and the trace's region. Among crowds, a work region that is gone must be in "other work"."""
    steps = steps_of(window)
    named = dict(zip(REGIONS, np.moveaxis(recorded.values[steps], 2, 0)))
    nothing = np.zeros_like(named["mix"])
    for rank, first in recorded.crowds.items():
        own = named["mix"] * np.outer(np.array(steps) >= first, np.arange(nothing.shape[1]) == rank)
        named.update({f"{rank}.{number}": own for number in range(CROWD)})
    if recorded.crowds:
        folded = [name for name in named if name not in WAIT_REGIONS
                  and not lists.get((steps[0], len(steps), name), {}).get("sum_ns")]
        named["other work"] = sum((named.pop(name) for name in folded), nothing)
    return np.stack([named.get(name, nothing) for name in regions], axis=2)


def slowest(column):
    return np.argsort(-column, kind="stable")[:SLOWEST]


def check_lists(lists, regions, first, steps, grid, ran):
    work = grid[:, [name not in WAIT_REGIONS for name in regions]].sum(axis=1)
    for region, column in [*zip(regions, grid.T), (None, work)]:
        where = f"{region or 'total work'} in {steps} step(s) from {first}"
        got = lists.pop((first, steps, region), None)
        ranks = np.flatnonzero(ran)[slowest(column[ran])]
        if got is None:
            yield f"list: none for {where}"
        elif (got["ranks"], got["ns"]) != (ranks.tolist(), column[ranks].tolist()):
            yield f"list: wrong for {where}: {got}"
        elif got["sum_ns"] != column.sum():
            yield f"sum: {got['sum_ns']} for {where}, where {column.sum()} was recorded"


def check_plane(window, regions, grid, plane):
    error = np.abs(plane - grid)
    if not (error <= WINDOW_ERROR * grid.max()).all():
        yield f"bound: an error of {error.max()} beside a maximum of {grid.max()} in {window}"
    for region, worst_ns, largest_ns in zip(regions, error.max(axis=0), grid.max(axis=0)):
        for bound in [window["region_error"], window.get("region_errors", {}).get(region)]:
            if bound is not None and not worst_ns * MILLION <= round(bound * MILLION) * largest_ns:
                yield f"region bound: passed by {region} in {window}"
    if any(errors[slowest(column)].any() for errors, column in zip(error.T, grid.T)):
        yield f"list: the exported slowest values are not exact in {window}"


def check_saved(window, plane, lists, regions, recorded):
    first, steps = window["first_step"], window["steps"]
    if recorded.absent[steps_of(window)].any():
        yield f"partial: {window} is saved without a process whose end is unknown"
    if window["label"] != FIRST_LABEL + first:
        yield f"label: wrong in {window}"
    values = values_of(window, regions, lists, recorded)
    yield from check_plane(window, regions, values.sum(axis=0), plane)
    yield from check_lists(lists, regions, first, steps, values.sum(axis=0), recorded.ran[first])
    if steps > 1 and window["step_lists"]:
        for step, grid in enumerate(values, first):
            yield from check_lists(lists, regions, step, 1, grid, recorded.ran[step])


def check_gap(gap, plane, recorded):
    if not np.isnan(plane).all():
        yield f"partial: {gap} has values"
    evidence = {"ring_full": recorded.full, "process_died": recorded.cut,
                "process_ended": recorded.cut}.get(gap["reason"])
    if evidence is None:
        return
    if not evidence[steps_of(gap)].any(axis=1).all():
        yield f"wrong cause: that did not happen in every step of {gap}"
    suspects = np.flatnonzero((recorded.full | recorded.dead)[steps_of(gap)].any(axis=0))
    if not set() < missing_ranks(gap) <= set(suspects):
        yield f"wrong cause: {gap} names no ranks, or ranks that lost nothing"


def steps_cut(cut):
    """A death in the last step that any rank began may as well have come just after it."""
    steps = np.flatnonzero(cut).tolist()
    return steps + [len(cut)] if steps == [len(cut) - 1] else steps


def breaches(recorded, contents, whole=True):
    """Each broken promise, as "kind: details". A trace that is not `whole` was closed before the last step."""
    found = [f"blocked: a recording call slept in step {step}" for step in recorded.slept_in]
    end = end_of(contents.windows)
    if end > len(recorded.values) or contents.planes.shape[:2] != (len(contents.windows), recorded.values.shape[1]):
        return [f"invented: {end} steps in planes of {contents.planes.shape} from {recorded.values.shape}"]
    if whole and not recorded.dead[end:].all():
        found.append(f"silent loss: the trace has {end} of {len(recorded.values)} recorded steps")
    saved = [step for window in contents.windows if window["state"] == "saved" for step in steps_of(window)]
    found += [f"partial: the step in which rank {rank} died is saved" for rank, cut in enumerate(recorded.cut.T)
              if cut.any() and set(steps_cut(cut)) <= set(saved)]
    found += [f"silent loss: no region {name}" for column, name in enumerate(REGIONS)
              if name not in contents.regions and recorded.values[saved, :, column].any()]
    lists = {(entry["first_step"], entry["steps"], entry["region"]): entry for entry in contents.lists}
    if len(lists) != len(contents.lists):
        found.append("list: one appears twice")
    for window, plane in zip(contents.windows, contents.planes):
        if window["state"] == "saved":
            found += check_saved(window, plane, lists, contents.regions, recorded)
        else:
            found += check_gap(window, plane, recorded)
    return found + [f"partial: a list outside the saved windows: {entry}" for entry in lists.values()]
