"""Programs of the oracle that are stopped, hang, die or have an odd shape."""

import pytest
from test_oracle import WRITER, is_false, pytestmark, score  # noqa: F401
from under_test import LAGGARD

# A seed, and the cause that its report must name.
TRUE = {
    "a stop": (7000000000, "stop"),
    "a stop in ticks": (7000000007, "stop"),
    "a stop of the job": (7000000001, "stop of the job"),
    "a hang": (7000000016, "hang"),
    "a hang in ticks": (7000000037, "hang"),
    "a death and a hang": (7000000004, "hang"),
    "a death that ends the job": (7000000024, None),
    "a death that the others outlive": (7000000005, None),
    "the same in ticks": (7000000075, "overload"),
    "irregular neighbours": (7000000020, None),
    "empty ranks": (7000000006, None),
    "causes that follow one another": (7000000013, None),
}
MENDED = {
    "a hang as a better balance": (7100000162, "a balance without work"),
    "the share of waiting after a death": (7100000283, "share of waiting"),
    "an overload that a slow link hides": (7100000041, "saving: Overloaded"),
    "a link before it turns slow": (7100000018, "slow communication"),
    "a slow link beside a stop, in ticks": (7100000055, "saving: Slow or overloaded host"),
    "the same in widened windows": (7100000398, "cost of imbalance"),
}
OPEN = {
    "a sound link among irregular neighbours": (7000000146, "slow communication"),
    "a slow link among irregular neighbours, in ticks": (7000000167, "waiting for others"),
}


@pytest.mark.parametrize("seed, cause", TRUE.values(), ids=TRUE)
def test_nothing_false_is_said_of_an_unlucky_program(seed, cause):
    marks = score.mark(seed, LAGGARD, WRITER)
    assert marks.false == [] and marks.true > 0
    assert cause is None or (f"named: {cause}", True) in [aim[:2] for aim in marks.aims]


@pytest.mark.parametrize("seed, kind", MENDED.values(), ids=MENDED)
def test_what_was_once_false_is_true(seed, kind):
    assert not is_false(seed, kind)


@pytest.mark.xfail(reason="journal/bugs/false_words_on_runs_with_mishaps.md")
@pytest.mark.parametrize("seed, kind", OPEN.values(), ids=OPEN)
def test_what_is_still_false(seed, kind):
    assert not is_false(seed, kind)


# Those of the 420 runs that docs/performance.md scores, each with a rule that it breaks.
LEFT = {
    7200000015: "saving: weights on a spot",
    7200000051: "slow communication",
    7200000077: "saving: Slow communication",
    7200000087: "saving: fixed weights",
    7200000094: "saving: fixed weights",
    7200000170: "slow communication",
    7200000176: "sentence without a rule",
    7200000246: "saving: Moving load",
    7200000247: "size of stalls",
    7200000248: "saving: Overloaded",
    7200000261: "waiting for others",
    7200000296: "size of stalls",
    7200000326: "period",
    7200000327: "timeline",
    7200000330: "cost of imbalance",
    7200000352: "saving: fixed weights",
    7200000416: "steadily slower",
}


@pytest.mark.xfail(reason="journal/bugs/false_words_on_runs_with_mishaps.md")
@pytest.mark.parametrize("seed, kind", LEFT.items())
def test_the_scored_runs_are_true(seed, kind):
    assert not is_false(seed, kind)
