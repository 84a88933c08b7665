"""Tests the rows of the report's tables as they are printed. All are facts, unless they are marked."""

import re

import numpy as np
from program import Array
from reading import ROUNDING, Reading
from words import number, pattern

# A region's mean leaves out the groups that do not work there, by their decoded share.
GROUP_ERROR = 0.05
REGION_ROW = pattern(r"  {R}( \(estimated\))? +{D} +{N} +{P} +{D}")
RANK_ROW = pattern(r" +(\d+) +(?:(host\d+) +)?{P} +{D}(?: .*)?")


def rows_of(read: Reading, title: str) -> list[str]:
    """The lines under a table's heads, or none if the report lacks it."""
    found = re.search(rf"^{title}.*\n.*\n((?:  .*\n)*)", read.printed, re.MULTILINE)
    return found[1].partition("  By host")[0].splitlines() if found else []


def between(read: Reading, kind: str, told: str, least: float, most: float, share: float = ROUNDING) -> None:
    read.near(kind, told, min(max(number(told), least), most), share, 0.0051 * (" " not in told and "%" not in told))


def check_region_row(read: Reading, region: str, imbalance: str, balance: str, over: str, mean: str) -> None:
    """Where steps lost their lists, the true imbalance is at least what is shown."""
    told = next(of for of in read.report["regions"] if of["name"] == region)
    line, share = read.line(region), ROUNDING
    if told["working_ranks"] < read.program.ranks:
        line, share = line[:, read.program.shares[:, read.truth.column(region)] > 0], GROUP_ERROR
    most, usual = line.max(1).sum(), line.mean(1).sum()
    is_bound = bool(read.report["budget"]["unlisted_steps"])
    between(read, "imbalance of a region", imbalance, 0 if is_bound else most - usual, most - usual, share)
    between(read, "balance of a region", balance, usual / most, 1 if is_bound else usual / most, share)
    between(read, "imbalance of a region", over, 0 if is_bound else most / usual - 1, most / usual - 1, share)
    read.near("mean of a region", mean, usual / read.truth.saved.sum(), share)


def check_slowest(read: Reading, own: Array, share: str, waited: str) -> None:
    """`own` marks a rank or a host. A step in which it ties with others, or ten ranks tie, may count or not."""
    lead = read.work.max(1) - read.work.mean(1)
    theirs, others = read.work[:, own].max(1), (read.work[:, ~own] * read.truth.present[:, ~own]).max(1, initial=0)
    tied = (read.work == read.work.max(1, keepdims=True)).sum(1)
    sure, possible = (theirs > others) & (lead > 0) & (tied < 10), theirs >= others
    steps = read.truth.saved.sum()
    between(read, "share of steps as the slowest", share, sure.sum() / steps, possible.sum() / steps)
    between(read, "others waited", waited, lead[sure].sum(), lead[possible].sum())


def check_regions_alike(read: Reading) -> None:
    """None of the first three has much more of the imbalance than of the work, or nearly half of it."""
    work = read.values[:, :, read.program.work]
    imbalance, mean = (work.max(1) - work.mean(1)).sum(0), work.mean(1).sum(0)
    first = np.argsort(-imbalance)[:3]
    read.check("regions alike", (imbalance / imbalance.sum() < np.minimum(1.55 * mean / mean.sum(), 0.41))[first].all())


def check_printed_tables(read: Reading) -> None:
    read.check("table without rows", rows_of(read, "Where$") or not read.report["regions"])
    for read.sentence in rows_of(read, "Where$"):
        if read.sentence == "  The first regions are only the largest, and little more uneven than the rest.":
            check_regions_alike(read)
            continue
        found = REGION_ROW.fullmatch(read.sentence)
        read.check("row without a rule", found)
        if found and not found[2]:
            check_region_row(read, found[1], *found.groups()[2:])
    if read.report["budget"]["unlisted_steps"]:
        return read.check("slowest of whole windows", not rows_of(read, "Who was the slowest(?!.*estimates)"))
    ranks = np.arange(read.program.ranks)
    hosts = ranks // max(read.program.host_ranks, 1)
    for read.sentence in rows_of(read, "Who was the slowest"):
        found = RANK_ROW.fullmatch(read.sentence)
        read.check("row without a rule", found)
        if found:
            rank, host, share, waited = found.groups()
            read.check("host of a rank", not host or host == f"host{hosts[int(rank)]}")
            check_slowest(read, ranks == int(rank), share, waited)
    for found in pattern(r"host(\d+) {D} \({P} of steps\)").finditer(read.page):
        read.sentence = found[0]
        check_slowest(read, hosts == int(found[1]), found[3], found[2])
