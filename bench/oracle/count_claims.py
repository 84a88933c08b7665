"""Tests what the report makes of counts: whether a cause is more work, or slower for each unit."""

import numpy as np
from counted import BYTES, Counted
from program import Array
from reading import Reading, says
from words import number

STORED_ERROR = 0.02  # Of the largest count.
COUNT_ERROR = 0.05  # Of a ratio of counts, each of which is stored within 2% of the largest.
WIDEST_RATIO = 1.3  # A range of such ratios whose top is further above its foot tells nothing.
LOOSEST_BOUND = 2  # Nor does a bound above this.
COST_ERROR = 0.1  # Of a cost for each unit.
THEY = r"^(?:They|It|(?:Slow host with less work|(?:More work|Slower) on some of them|Also (?:slower|more work)): .*)"
TIMES = r"(\d[\d.]*(?: to \d[\d.]*)?) times"


def share_with(read: Reading, nature: str) -> float:
    """Of the finding's ranks, those that have a planted cause of that nature."""
    has = np.zeros(read.program.ranks, bool)
    for cause in read.program.causes:
        if cause.nature == nature and cause.source is not None:
            has |= cause.source
    return float(has[read.finding["ranks"]].mean() if read.finding["ranks"] else has.any())


@says(r"^More work on some of them|^Also more work", clause=True)
def called_more_work(read: Reading) -> None:
    read.check("more work", read.finding["nature"] == "more_work")


@says(r"^Slow host|^Slower on some of them|^Also slower", clause=True)
def hardware_is_slow(read: Reading) -> None:
    read.check("sound hardware blamed", share_with(read, "slower") == 1)


def check_cost(read: Reading, told: str, count: str, ranks: Array) -> None:
    """The count must be what the finding's regions cost by. A unit's cost may include a fixed part or not."""
    program, steps = read.program, read.steps()
    assert isinstance(program, Counted)
    driven = [region for region, name in program.count_of.items() if name == count]
    choices = [read.columns()] if read.finding["region"] else []
    if not driven or any(regions[0] not in driven for regions in choices):
        return read.check("a count that costs nothing there", False)
    # Without the fixed part, a rank's time would be this share of what it is.
    units = program.counts[count][steps][:, ranks]
    varying = 1 - program.fixed / (program.fixed + (1 - program.fixed) * units.mean() / program.usual[count])
    if read.finding["other_regions"] or not choices:
        choices.append(driven)
    costs = [read.truth.run.given[steps][:, ranks][:, :, regions].sum() / units.sum() for regions in choices]
    read.check("cost for each unit", any((1 - COST_ERROR) * varying * cost <= number(told) <= (1 + COST_ERROR) * cost
                                         for cost in costs), f"{costs[0]:.4g} ns")


def ratio_of(read: Reading, count: str) -> float:
    counts = read.program.counts[count][read.steps()]
    return float(counts[:, read.finding["ranks"]].mean() / counts[:, sound(read)].mean())


def check_units(read: Reading, told: str, count: str) -> None:
    ratio = ratio_of(read, count)
    if " to " not in told:
        return read.near("ratio of counts", told, ratio, COUNT_ERROR, 0.005)
    foot, top = map(number, told.split(" to "))
    read.check("ratio of counts", foot - 0.005 <= ratio <= top + 0.005 and top <= WIDEST_RATIO * foot, f"{ratio:.3g}")
    counts = read.program.counts[count][read.steps()]
    bound = STORED_ERROR * counts.max() / counts[:, sound(read)].mean()
    read.check("needless range of counts", top - foot <= 2.5 * bound * (1 + ratio) + 0.02, f"within {bound:.3g}")


def sound(read: Reading) -> Array:
    """The other ranks that have no cause."""
    assert isinstance(read.program, Counted)
    return np.setdiff1d(np.flatnonzero(~read.program.troubled), read.finding["ranks"])


@says(THEY + " had " + TIMES + r" the ([a-z_ ]+), at the same {D} each\.$")
def more_units(read: Reading, times: str, count: str, cost: str) -> None:
    check_units(read, times, count)
    check_cost(read, cost, count, sound(read))
    read.check("the same cost", read.finding["nature"] == "more_work" and share_with(read, "slower") == 0)


@says(THEY + " had (?:" + TIMES + r" the|more) ([a-z_ ]+), and each further one took {D}\.$")
def further_units(read: Reading, times: str | None, count: str, cost: str) -> None:
    if times:
        check_units(read, times, count)
    read.check("more units", ratio_of(read, count) > 1)
    # These programs have no fixed part, so a further unit costs what each does.
    check_cost(read, cost, count, sound(read))
    read.check("the same cost", read.finding["nature"] == "more_work" and share_with(read, "slower") == 0)


@says(THEY + " had " + TIMES + r" the ([a-z_ ]+), and took {D} for each against {D}\.$")
def slower_units(read: Reading, times: str, count: str, cost: str, usual_cost: str) -> None:
    check_units(read, times, count)
    check_cost(read, cost, count, read.finding["ranks"])
    check_cost(read, usual_cost, count, sound(read))
    hardware_is_slow(read)
    read.check("less work", "with less work" not in read.sentence or number(times.split()[-1]) < 1)


@says(THEY + " sent " + TIMES + r" the bytes of the others\.$")
def more_bytes(read: Reading, times: str) -> None:
    check_units(read, times, BYTES)


@says(THEY + r" sent at most {N} times the bytes of the others\.$")
def no_more_bytes(read: Reading, times: str) -> None:
    ratio = ratio_of(read, BYTES)
    read.check("ratio of counts", ratio - 0.005 <= number(times) <= LOOSEST_BOUND, f"{ratio:.3g}")


@says(r"^Its time follows the ([a-z_ ]+), at {D} each\.$")
def follows(read: Reading, count: str, cost: str) -> None:
    check_cost(read, cost, count, sound(read))


@says(r"^The ([a-z_ ]+) explain {P} of it\.$")
def explains_a_part(read: Reading, count: str, told: str) -> None:
    """Of the slowest rank's lead in each step, that share goes with its further units."""
    program, steps = read.program, read.steps()
    assert isinstance(program, Counted)
    units, line = program.counts[count][steps], read.line(read.finding["region"])[steps]
    driven = [region for region in read.columns() if program.count_of.get(region) == count]
    each = (1 - program.fixed) * program.even[steps][:, :, driven].sum(2).mean() / program.usual[count]
    further = units[np.arange(len(line)), line.argmax(1)] - units.mean(1)
    true = each * further.sum() / (line.max(1) - line.mean(1)).sum()
    read.guess("share that a count explains", abs(number(told) - true) < 0.2, f"{true:.0%}")


def check_nature(read: Reading) -> None:
    """Of one finding. Any may have none, but one that it has must be true."""
    read.sentence, ranks = read.finding["text"], read.finding["ranks"]
    if read.finding["nature"] == "slower":
        hardware_is_slow(read)
    elif read.finding["nature"]:
        # Partitions that differ a little are more work too, though no cause was planted.
        spans = [counts[read.steps()] for counts in read.program.counts.values()]
        more = any(of[:, ranks].mean() > of[:, read.others()].mean() if ranks else np.ptp(of) > 0 for of in spans)
        read.check("more work", more and not (ranks and share_with(read, "slower") >= 0.5))


def check_natures_of_causes(read: Reading) -> None:
    """Most of a cause's ranks must be in findings of its nature, and none in one of the other."""
    for cause in read.program.causes:
        if cause.nature and cause.source is not None:
            ranks = np.flatnonzero(cause.source)
            told = [{of["nature"] for of in read.report["findings"] if rank in of["ranks"]} for rank in ranks]
            right = np.mean([natures - {None} == {cause.nature} for natures in told]) >= 0.75
            read.marks.aim(f"nature: {cause.kind}", right, f"told {told[0] or 'nothing'}: {cause.story}")
