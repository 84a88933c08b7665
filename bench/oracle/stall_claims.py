"""Tests what `laggard stragglers` and `laggard diff` print against the exact values."""

import numpy as np
from program import Array
from truth import Marks, Record, Truth

BRIEF_STEPS = 3
LONGEST_STEPS = 128
SIDE_STEPS = 5
HEAD = 20  # The episodes that the table shows.


def sides(series: Array, first: int, end: int) -> list[Array]:
    """The nearest values on each side that are not zero, as far as the run has any."""
    before, after = series[:first], series[end:]
    return [side for side in (before[before > 0][-SIDE_STEPS:], after[after > 0][:SIDE_STEPS]) if len(side)]


def has_moved_on(load: Array, rank: int, first: int, end: int, excess: float) -> bool:
    """Whether the excess is load that lay on other ranks before and afterwards. `load` is one region's."""
    height = load[first:end, rank].mean() - load[:, rank][load[:, rank] > 0].min()
    over = load - np.where(load > 0, load, np.inf).min(0)
    lasting = np.minimum.reduce([np.roll(over, by, 0) for by in range(-BRIEF_STEPS // 2, BRIEF_STEPS // 2 + 1)])
    tops = np.delete(lasting, rank, 1).max(1)
    moves = (np.abs(np.diff(load, axis=0)).max(1) > 0).sum() > 6
    rise = load[first:end, rank].mean() - np.mean([side.mean() for side in sides(load[:, rank], first, end)])
    return bool(moves and rise * (end - first) > 0.5 * excess
                and (tops[max(first - 30, 0):end + 30] > 0.7 * height).all())


def check_episode(truth: Truth, episode: Record, marks: Marks) -> None:
    first, steps, rank = episode["first_step"], episode["steps"], episode["worst_rank"]
    column, end = truth.column(episode["region"]), first + steps
    series = truth.values[:, rank, column]
    where = f"(rank {rank}, {episode['region']}, steps {first}-{end - 1})"
    took = series[first:end].sum()
    if episode["exact"]:
        marks.near("stall: exact time", episode["ns"], took, 0, detail=where)
    else:
        marks.near("stall: estimated time", episode["ns"], took, 0.25, detail=where)
    excess = episode["ns"] - episode["usual_ns"]
    if truth.ending and truth.by_ticks and end * truth.tracing.tick > truth.run.wall and truth.ending.victims[rank]:
        marks.check("stall: none in ticks", truth.ending.tail[rank, column] > 0.4 * excess, where)
        return
    if truth.by_ticks:
        # No rank can take longer than a tick, so its step in the program is what must have been long.
        span = truth.program_steps(first, steps)
        work = truth.run.values[:, :, truth.program.work].sum(2)
        over = np.maximum(work[span, rank] - np.median(work[span], 1), 0).sum()
        own = truth.run.values[:, rank, column]
        usual = min((np.median(side) for side in sides(own, span.start, span.stop)), default=0)
        marks.check("stall: none in ticks", max(over, np.maximum(own[span] - usual, 0).sum()) > 0.4 * excess,
                    f"{excess:.3g} told {where}")
        return
    levels = [np.median(side) * np.count_nonzero(series[first:end]) for side in sides(series, first, end)]
    around = series[max(first - LONGEST_STEPS, 0):end + LONGEST_STEPS]
    # At the foot of a sawtooth, the steps on both sides have more load than those of the stall.
    load = (truth.program.load[first:end, rank, column] - truth.program.delays[first:end, rank, column]).sum()
    noise = min((np.median(side) for side in sides(truth.program.noise[:, rank, column], first, end)), default=np.inf)
    usual = min(*levels, np.median(around[around > 0]) * np.count_nonzero(series[first:end]), load * noise)
    marks.check("stall: no rise", took - usual > 0.5 * excess,
                f"{excess:.3g} told, {took:.3g} beside {levels} {where}")
    for cause in truth.program.causes:
        if cause.kind == "daylight" and column in cause.regions:
            # Without the sun, there must still be a rise.
            at_night = series - cause.extra[:, rank, 0] * truth.program.noise[:, rank, column]
            rise = (at_night[first:end] - np.median(at_night[series > 0]))[series[first:end] > 0].sum()
            marks.check("stall: daylight", rise > 0.25 * excess, where)
    if steps > BRIEF_STEPS:
        marks.check("stall: does not fall back", all(level < took - 0.25 * excess for level in levels), where)
        marks.check("stall: load that moves",
                    not levels or not has_moved_on(truth.program.load[:, :, column], rank, first, end, excess), where)


def plain_stalls(truth: Truth) -> list[tuple[int, int, int, int]]:
    """The first step, steps, rank and region of each sharp threefold rise of a few ranks that falls back. One that
    is not brief must also double the region's slowest time."""
    stalls = []
    for column in truth.program.work:
        load = truth.program.load[:, :, column]
        up, down = (load[1:] >= 3 * load[:-1]) & (load[:-1] > 0), (load[:-1] >= 3 * load[1:]) & (load[1:] > 0)
        for before, rank in np.argwhere(up & (up.sum(1, keepdims=True) <= truth.program.ranks / 4)):
            falls = np.flatnonzero(down[before:before + LONGEST_STEPS, rank])
            first, end = before + 1, before + 1 + (falls[0] if len(falls) else 0)
            if end > first and truth.saved[before:end + 1].all() and (
                    end - first <= BRIEF_STEPS or load[first:end, rank].min() > 2 * load[[before, end]].max()):
                stalls.append((first, end - first, rank, column))
    return stalls


def check_stragglers(truth: Truth, marks: Marks) -> None:
    episodes = truth.ask("stragglers")
    for episode in episodes[:HEAD] + episodes[HEAD::max(len(episodes) // HEAD, 1)]:
        check_episode(truth, episode, marks)
    listed = np.zeros(truth.values.shape[:2], bool)
    for episode in episodes + truth.ask("stragglers", "--periodic"):
        listed[episode["first_step"]:episode["first_step"] + episode["steps"], episode["ranks"]] = True
    stalls = plain_stalls(truth)
    for first, steps, rank, column in stalls[::max(len(stalls) // 10, 1)]:
        where = f"rank {rank}, {truth.program.names[column]}, {steps} steps from {first}"
        if not truth.by_ticks:
            marks.aim(f"{'brief' if steps <= BRIEF_STEPS else 'long'} stall listed{', summed' if truth.summed else ''}",
                      listed[first:first + steps, rank].any(), where)
        elif steps == 1 and np.diff(truth.run.values[first - 1:first + 1, rank, column]) > 2 * truth.tracing.tick:
            begin, end = (truth.run.ends[first - 1:first + 1, rank] / truth.tracing.tick).astype(int)
            marks.aim("stall of two ticks listed", listed[begin:end + 1, rank].any(), where)


def check_diff(a: Truth, b: Truth, marks: Marks) -> None:
    if not (a.saved.all() and b.saved.all()):
        return
    told = a.ask("diff", b.path)[0]
    change = b.run.wall - a.run.wall
    true = b.length - a.length if told["wall_clock"] else b.run.ends[-1].mean() - a.run.ends[-1].mean()
    marks.check("diff: whose time", told["wall_clock"] or "the mean process took" in a.text("diff", b.path))
    # A run that was killed is known to have gone on only since its ranks began to wait, which is within a step.
    cut = max(np.diff(of.run.ends[-2:].max(1))[0] for of in (a, b)) if a.ending and a.ending.died.all() else 0
    marks.near("diff: change", told["total_change_ns"], true, 1e-3, a.tracing.tick if a.by_ticks else 1e4 + cut)
    if a.ending and a.by_ticks:
        marks.check("diff: verdict", told["verdict"] == "unknown", "of runs in ticks that did not finish")
    else:
        check_verdict(a, told, change, marks)
    for region in told["regions"]:
        sums = [of.values[:, :, a.column(region["name"])].mean(1).sum() for of in (a, b)]
        marks.near("diff: region", region["total_change_ns"], sums[1] - sums[0], 1e-6, 1000, region["name"])


def check_verdict(a: Truth, told: Record, change: float, marks: Marks) -> None:
    right = "faster" if change < 0 else "slower"
    marks.check("diff: verdict", told["verdict"] == right or abs(change) < 0.2 * a.run.wall and
                told["verdict"] == "same", f"{told['verdict']} for {change / a.run.wall:+.1%}")
    if abs(change) > 0.05 * a.run.wall:
        marks.aim("change of 5% seen", told["verdict"] == right, f"{change / a.run.wall:+.1%}")
