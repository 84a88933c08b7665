"""Doctors a sound history and a sound trace, and requires the checkers to name each kind of breach."""

import copy
import json
from types import SimpleNamespace

import numpy as np
import pytest

import check_history
import check_tallies
import check_values
from observer import digest
from producer import FIRST_LABEL, REGIONS, WAIT_REGIONS, grid

RANKS = 30
STEPS = 8
SECOND = 10**9


def saved(first, steps=1):
    return {"first_step": first, "steps": steps, "state": "saved", "window_error": 0.02, "region_error": 0.1,
            "step_lists": True, "label": FIRST_LABEL + first, "end_unix_ms": 1000 * first}


def gap(first, steps, reason="ring_full", rank=3):
    return {"first_step": first, "steps": steps, "state": "gap", "reason": reason,
            "missing_ranks": [{"first": rank, "count": 1}]}


def sound_windows():
    return [saved(0), saved(1), gap(2, 2), saved(4), saved(5, 2), saved(7)]


def kinds(breaches):
    return {breach.split(":")[0] for breach in breaches}


def sound_history():
    windows = sound_windows()
    events = {
        "early": {"event": "windows", "reader": "a", "began": 2, "kept": 0, "new": [*windows[:2], gap(2, 1)]},
        "acknowledged": {"event": "acknowledged", "end": 5},
        "audit": {"event": "audit", "began": 4.5, "stores": [0, 1], "windows": windows[:4]},
        "outage": {"event": "no_quorum", "began": 4.6, "first_step": 6},
        "refusal": {"event": "refusal", "status": 1, "message": "two stores are unreachable"},
        "late": {"event": "windows", "reader": "a", "began": 7.5, "kept": 2, "new": windows[2:]},
        "other": {"event": "windows", "reader": "b", "began": 8.5, "kept": 0, "new": windows},
        "sample": {"event": "sample", "words": ["slowest"], "digest": digest("lists")},
        "excuse": {"event": "excuse", "first_step": 2, "reasons": ["ring_full"], "ranks": [3, 4]},
        "follow": {"event": "follow", "reader": "c"},
        **{f"line{index}": {"event": "followed", "reader": "c", "window": it} for index, it in enumerate(windows)},
        "end": {"event": "follow_end", "reader": "c"},
    }
    events = {name: SimpleNamespace(**copy.deepcopy(event), time=time)
              for time, (name, event) in enumerate(events.items(), 3)}
    trace = SimpleNamespace(windows=windows, info={"bytes": 90, "budget_bytes": 100}, ask=lambda *_: "lists")
    return SimpleNamespace(**events, trace=trace)


def history_breaches(history):
    events = [vars(event) for name, event in vars(history).items() if name != "trace"]
    return check_history.breaches(events, history.trace)


def put(thing, **fields):
    (thing if isinstance(thing, dict) else vars(thing)).update(fields)


HISTORY_DOCTORS = {
    "windows swapped": ("order", lambda it: it.other.new.reverse()),
    "a step skipped": ("order", lambda it: it.other.new.pop(1)),
    "a follower repeats itself": ("order", lambda it: put(it.line1, window=saved(0))),
    "a hole in the trace": ("order", lambda it: it.trace.windows.pop(2)),
    "a gap without a cause": ("unmarked", lambda it: put(it.trace.windows[2], reason="")),
    "a later reader gets less": ("vanished", lambda it: it.other.new.pop()),
    "a reader saw more than the trace has": ("vanished", lambda it: it.other.new.append(saved(8))),
    "an acknowledged step is lost": ("vanished", lambda it: put(it.acknowledged, end=9)),
    "a saved window became a gap": ("changed", lambda it: put(it.early, new=[saved(0), saved(1), saved(2)])),
    "a gap was filled": ("changed", lambda it: put(it.early, new=[saved(0), gap(1, 1)])),
    "a cause changed": ("changed", lambda it: put(it.early.new[2], reason="missing")),
    "a bound changed": ("changed", lambda it: put(it.early.new[0], region_error=None)),
    "values changed": ("changed", lambda it: put(it.sample, digest=digest("others"))),
    "the disks held another window": ("changed", lambda it: put(it.audit.windows[0], label=0)),
    "a follower stopped short": ("ended early", lambda it: delattr(it, "line5")),
    "a reader crashed": ("reader failed", lambda it: put(it.refusal, status=-11)),
    "two disks lack a saved window": ("one copy", lambda it: it.audit.windows.pop()),
    "saved with one store": ("one copy", lambda it: put(it.outage, first_step=4)),
    "read from one store": ("one copy", lambda it: put(it.outage, began=1)),
    "a gap before the fault": ("needless gap", lambda it: put(it.excuse, first_step=3)),
    "a gap of another cause": ("needless gap", lambda it: put(it.excuse, reasons=["missing"])),
    "a gap that blames other ranks": ("needless gap", lambda it: put(it.excuse, ranks=[4])),
    "a trace over its budget": ("over budget", lambda it: put(it.trace.info, bytes=101)),
    "a looser promise": ("bound", lambda it: put(it.trace.windows[0], window_error=0.03)),
}


def test_a_sound_history_passes():
    assert history_breaches(sound_history()) == []


@pytest.mark.parametrize("name", HISTORY_DOCTORS)
def test_a_doctored_history_fails(name):
    kind, doctor = HISTORY_DOCTORS[name]
    history = sound_history()
    doctor(history)
    assert kind in kinds(history_breaches(history))


def lists_of(first, steps, values):
    columns = dict(zip(REGIONS, values[first:first + steps].sum(axis=0).T))
    columns[None] = sum(column for name, column in columns.items() if name not in WAIT_REGIONS)
    for region, column in columns.items():
        ranks = sorted(range(RANKS), key=lambda rank: (-column[rank], rank))[:10]
        yield {"first_step": first, "steps": steps, "region": region, "ranks": ranks, "ns": column[ranks].tolist(),
               "sum_ns": column.sum()}


@pytest.fixture
def run(tmp_path):
    """A recording in which rank 3 found its ring full in steps 2 and 3, and the trace that it should give."""
    values = np.stack([grid(1, step, RANKS) for step in range(STEPS)])
    lines = [{"ranks": list(range(RANKS))},
             *({"rows": rows.tolist(), "full": [3] * (step in (2, 3))} for step, rows in enumerate(values)),
             {"finished": True}]
    (tmp_path / "rows").write_text("".join(json.dumps(line) + "\n" for line in lines))
    windows = sound_windows()
    planes = np.stack([values[check_history.steps_of(window)].sum(axis=0, dtype=float) for window in windows])
    planes[2] = np.nan
    lists = [entry for span in [(0, 1), (1, 1), (4, 1), (5, 2), (5, 1), (6, 1), (7, 1)]
             for entry in lists_of(*span, values)]
    return check_values.read_recordings([tmp_path / "rows"]), check_values.Contents(REGIONS, windows, lists, planes)


def shift(contents, region, place, share):
    """Moves the value in that place from the bottom by a share of its region's maximum."""
    column = contents.planes[0, :, REGIONS.index(region)]
    column[np.argsort(column)[place]] += share * column.max()


def count_twice(recorded, contents, rank):
    contents.lists[0]["sum_ns"] += recorded.values[0, rank, 0]


def cut_short(contents):
    put(contents, windows=contents.windows[:-1], planes=contents.planes[:-1],
        lists=[entry for entry in contents.lists if entry["first_step"] < 7])


VALUE_DOCTORS = {
    "a value past 2%": ("bound", lambda _, it: shift(it, "solve", 0, -0.021)),
    "a value that is no number": ("bound", lambda _, it: shift(it, "solve", 0, np.nan)),
    "a small region past 10%": ("region bound", lambda _, it: shift(it, "mix", 0, 0.101)),
    "a region past a bound of its own": ("region bound", lambda _, it: (
        put(it.windows[0], region_errors={"mix": 0.05}), shift(it, "mix", 0, 0.051))),
    "an exported straggler is rounded": ("list", lambda _, it: shift(it, "solve", -1, 1e-7)),
    "a list is off by a nanosecond": ("list", lambda _, it: it.lists[0]["ns"].append(it.lists[0]["ns"].pop() + 1)),
    "ties go to the higher rank": ("list", lambda _, it: it.lists[REGIONS.index("idle")]["ranks"].reverse()),
    "a list is absent": ("list", lambda _, it: it.lists.pop()),
    "a list appears twice": ("list", lambda _, it: it.lists.append(it.lists[0])),
    "a widened window lacks a step's list": ("list", lambda _, it: it.lists.pop(-8)),
    "a process is counted twice": ("sum", lambda was, it: count_twice(was, it, rank=5)),
    "a wrong label": ("label", lambda _, it: put(it.windows[0], label=0)),
    "a gap has a value": ("partial", lambda _, it: it.planes[2, 0].fill(0)),
    "a gap has a list": ("partial", lambda was, it: it.lists.extend(lists_of(2, 1, was.values))),
    "saved without a lost host": ("partial", lambda was, _: was.absent[7].fill(True)),
    "the step that a death cut short is saved": ("partial", lambda was, _: was.cut[4:6, 3].fill(True)),
    "a gap goes on after a death": ("wrong cause", lambda was, it: (
        was.dead[1:, 3].fill(True), was.cut[1:3, 3].fill(True), put(it.windows[2], reason="process_died"))),
    "a gap covers a step that had room": ("wrong cause", lambda was, _: was.full[3].fill(False)),
    "nobody died": ("wrong cause", lambda _, it: put(it.windows[2], reason="process_died")),
    "a gap blames the wrong rank": ("wrong cause", lambda _, it: put(it.windows[2], **gap(2, 2, rank=4))),
    "the last step is lost": ("silent loss", lambda _, it: cut_short(it)),
    "a region is lost": ("silent loss", lambda _, it: put(it, regions=REGIONS[:3], planes=it.planes[:, :, :3])),
    "a step that nobody recorded": ("invented", lambda was, _: put(was, values=was.values[:-1])),
    "a call slept": ("blocked", lambda was, _: was.slept_in.append(2)),
}


def test_a_sound_trace_passes(run):
    assert check_values.breaches(*run) == []


@pytest.mark.parametrize("name", VALUE_DOCTORS)
def test_a_doctored_trace_fails(run, name):
    kind, doctor = VALUE_DOCTORS[name]
    doctor(*run)
    assert kind in kinds(check_values.breaches(*run))


def sound_tallies():
    """One rank's turns 0 and 1 are steps, 2 to 5 lie in three ticks, 6 in a gap and 7 in a last tick."""
    turns = [check_tallies.Turn(min(turn, 2), 1 << turn, turn * SECOND, turn * SECOND, 1000, 1100) for turn in range(8)]
    held = {0: [0], 1: [1], 2: [2], 3: [3, 4], 4: [5], 6: [7]}
    windows = [{**saved(step), "label": step, "cut": "steps" if step < 2 else "clock", "wall_ns": SECOND,
                "begin_ns": held[step][0] * SECOND} if step in held else gap(step, 1) for step in range(7)]
    return SimpleNamespace(books=[check_tallies.Books(turns, True)], windows=windows, solves={0: {0: 8400}},
                           tallies={step: {0: sum(1 << turn for turn in own)} for step, own in held.items()})


def tallied(it, step, value):
    it.tallies[step] = {0: value}
    return it


def without_gap(it):
    it.windows[5] = {**it.windows[4], "first_step": 5}
    return tallied(it, 5, 64)


TALLY_DOCTORS = {
    "a turn is counted twice": ("sum", lambda it: tallied(it, 2, 4 + 2)),
    "a turn is lost at the change": ("sum", lambda it: tallied(it, 2, 0)),
    "a nanosecond too many": ("sum", lambda it: tallied(it, 3, 8 + 16 + 1)),
    "a turn is lost without a gap": ("sum", lambda it: tallied(without_gap(it), 5, 0)),
    "the last turn is lost": ("silent loss", lambda it: tallied(without_gap(it), 6, 0)),
    "a step holds the next one's turn": ("label", lambda it: tallied(tallied(it, 0, 1 + 2), 1, 0)),
    "a tick holds turns far apart": (
        "misplaced", lambda it: put(tallied(tallied(it, 3, 56), 4, 0).windows[3], wall_ns=0)),
    "timed work is lost": ("sum", lambda it: put(without_gap(it), solves={0: {0: 7900}})),
    "the run is too long": ("wrong time", lambda it: put(without_gap(it).windows[-1], begin_ns=60 * SECOND)),
}


def test_sound_tallies_pass():
    assert check_tallies.breaches(**vars(sound_tallies())) == []
    assert check_tallies.breaches(**vars(without_gap(sound_tallies()))) == []


@pytest.mark.parametrize("name", TALLY_DOCTORS)
def test_doctored_tallies_fail(name):
    kind, doctor = TALLY_DOCTORS[name]
    doctor(tallies := sound_tallies())
    assert kind in kinds(check_tallies.breaches(**vars(tallies)))
