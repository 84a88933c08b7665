"""Tests what the report makes of counts: whether a cause is more work, or slower for each unit."""

import numpy as np
from reading import Reading, says


def share_with(read: Reading, nature: str) -> float:
    """Of the finding's ranks, those that have a planted cause of that nature."""
    has = np.zeros(read.program.ranks, bool)
    for cause in read.program.causes:
        if cause.nature == nature and cause.source is not None:
            has |= cause.source
    return float(has[read.finding["ranks"]].mean() if read.finding["ranks"] else has.any())


@says(r"^Slow host", clause=True)
def hardware_is_slow(read: Reading) -> None:
    read.check("sound hardware blamed", share_with(read, "slower") == 1)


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
