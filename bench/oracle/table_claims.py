"""Tests the report's tables and its timeline, which it calls exact."""

import numpy as np
from reading import Reading, read_aloud, says
from truth import Record, numbers_in
from words import pattern


@says(r"^No lasting change: {P} on average")
def no_change(read: Reading, told: str) -> None:
    read.near("timeline", told, read.work.max(1).sum() / read.work.mean(1).sum() - 1)


@says(r"^It was worse in .*: {P} then, and {P} otherwise")
def spell(read: Reading, then: str, otherwise: str) -> None:
    change(read, otherwise, then)


@says(r"^It got \w+ around .*: {P} before, {P} after")
def change(read: Reading, before: str, after: str) -> None:
    told, inside = read.report["change"], np.zeros(len(read.work), bool)
    inside[told["step"]:told["until_step"]] = True
    counted = np.ones(len(read.work), bool)
    counted[numbers_in(told["left_out_steps"]) if told["left_out_steps"] else []] = False
    in_time = np.arange(len(counted)) < (told.get("hang_step") or len(counted))
    if not in_time.all():
        hangs = [of["first_step"] for of in read.report["findings"] if of["kind"] == "standstill"]
        read.check("steps left out", told["hang_step"] in hangs and "That is before the hang" in read.page)
    if not counted.all():
        # Only lone spikes may be left out. A very short step counts for no more than it costs.
        seen = read.truth.saved & in_time
        means = read.work.mean(1)[seen]
        over = (read.work.max(1)[seen] - means) / np.maximum(means, 0.1 * means.mean())
        lasting = np.median(np.lib.stride_tricks.sliding_window_view(over, 3), 1).max()
        read.check("steps left out", (over[~counted[seen]] > 1.99 * lasting).all())
        read.check("steps left out", f"leaves out {(~counted).sum():,} step" in read.page)
    counted &= in_time
    for key, printed, steps in (("after", after, inside & counted), ("before", before, ~inside & counted)):
        if not read.work[steps].any():
            return read.check("a balance without work", False)
        true = read.work[steps].max(1).sum() / read.work[steps].mean(1).sum() - 1
        read.near("timeline", told[f"percent_imbalance_{key}"] / 100, true)
        read.near("timeline", printed, true)


def check_excess(read: Reading, told: Record) -> None:
    """Where a rank was over the mean, in the steps in which it was the slowest."""
    slowest = (read.work[:, told["rank"]] == read.work.max(1)) & (read.work.max(1) > read.work.mean(1))
    if not told["excess"] or told["slowest_steps"] != slowest.sum() or not read.truth.saved.all():
        return
    values = read.values[slowest]
    over = (values[:, told["rank"]] - values.mean(1)).sum(0)
    own, excess = over[read.truth.column(told["region"])], told["excess"]
    read.check("bounds of an excess", excess["least_ns"] - 10 <= own <= excess["most_ns"] + 10, f"{told} for {own}")
    most = over[read.program.work].max()
    if excess["proved"]:
        read.check("most of all in", own >= most - 10, str(told))
    else:
        read.marks.aim("region that a rank was probably most of all in", own >= 0.9 * most, str(told))


def check_tables(read: Reading) -> None:
    """The figures that are called exact. Where steps lost their lists, they are only bounds."""
    if read.report["budget"]["unlisted_steps"]:
        return
    read.sentence = "the tables"
    for told in [read.report, *read.report["regions"]]:
        line = read.line(told.get("name"))
        read.near("exact sum", told["max_ns"], line.max(1).sum(), 1e-9, 1)
        read.near("exact sum", told["mean_ns"], line.mean(1).sum(), 1e-9, 1)
    for told in read.report["processes"]:
        read.check("slowest steps", told["slowest_steps"] <= (read.work[:, told["rank"]] == read.work.max(1)).sum())
        check_excess(read, told)
    waited = read.work.max(1) - read.work.mean(1)
    for told in read.report["processes"]:
        slowest = read.work[:, told["rank"]] == read.work.max(1)
        read.check("others waited", told["lost_ns"] <= waited[slowest].sum() * (1 + 1e-9) + 1)
    for told in read.report["hosts"] if read.program.host_ranks else []:
        own = np.arange(read.program.ranks) // read.program.host_ranks == int(told["host"].removeprefix("host"))
        slowest = read.work[:, own].max(1) == read.work.max(1)
        read.check("others waited", told["lost_ns"] <= waited[slowest].sum() * (1 + 1e-9) + 1)
    for found in pattern(r"(?:No lasting change|It got \w+ around|It was worse in).*?[a-z]\.").findall(read.page):
        read_aloud(read, found)
