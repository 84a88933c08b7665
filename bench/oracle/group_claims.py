"""Tests what the report says of a coupled program's components."""

import numpy as np
from reading import Reading, says
from words import number, pattern

# A group's balance is an estimate, from sums of decoded values.
GROUP_BALANCE_ERROR = 0.05


def told_groups(read: Reading) -> dict[str, list[int]]:
    return {group["name"]: [of["first"] + index for of in group["ranks"] for index in range(of["count"])]
            for group in read.report["groups"]}


@says(r"^There are {N} groups\.$")
def group_count(read: Reading, told: str) -> None:
    true = [list(ranks) for ranks in read.program.groups.values()]
    read.check("groups", number(told) == len(true) and sorted(told_groups(read).values()) == true)


@says(r"^Load balance is (at most )?{N} over all; (.*)\.$")
def group_balances(read: Reading, at_most: str, over_all: str, each: str) -> None:
    ranks_of = told_groups(read)
    figures = [(over_all, read.work, 0.0051)] + [(told, read.work[:, ranks_of[name]], GROUP_BALANCE_ERROR)
                                                 for told, name in pattern(r"{N} in (\S+) \(ranks").findall(each)]
    for told, work, error in figures:
        true = work.mean(1).sum() / work.max(1).sum()
        read.check("load balance of groups", -error <= number(told) - true <= (1 if at_most else error), f"{true:.3f}")


@says(r"^Slow group", clause=True)
def slow_group(read: Reading) -> None:
    """Its ranks are one component. If it comes first, that has more work than any other."""
    read.check("slow group", read.finding["ranks"] in [list(ranks) for ranks in read.program.groups.values()])
    if read.finding is read.report["findings"][0]:
        sets_the_pace(read)
    else:
        read.check("slow group", "sets the pace once" in read.finding["text"])


@says(r"^It sets the pace once")
def sets_the_pace(read: Reading) -> None:
    """It has more work than any other component, or will once those above it are fixed."""
    groups = [list(ranks) for ranks in read.program.groups.values()]
    first = read.finding is read.report["findings"][0]
    totals = (read.values[read.steps()] if first else read.rest())[:, :, read.program.work].sum((0, 2))
    slowest = groups[np.argmax([totals[ranks].mean() for ranks in groups])]
    read.guess("slow group", len(groups) > 1 and read.finding["ranks"] == slowest)
