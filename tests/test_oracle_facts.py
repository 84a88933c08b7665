"""Programs of the oracle that once got a false fact, and the two kinds of load that it lacked. See
journal/facts-and-estimates.md."""

import pytest
from test_oracle import WRITER, pytestmark, score  # noqa: F401
from under_test import LAGGARD

from reading import is_hedged  # isort: skip

# Half of these are searched in as few steps as a large run is.
ONCE_FALSE = {
    "ranks that were high in the sample": 680000337,
    "the same in ticks": 680000659,
    "the heaviest of ranks that differ by degrees": 680000393,
    "throughout, of a host that is slow for a spell": 7680000095,
    "the steps that a stall's plane stood for": 7680000191,
    "the peers of stalls in ticks": 8680000016,
    "a period that only the sample had": 7680000156,
    "a period of a group that is always slow": 680000695,
    "a slowdown in the steps that stood for others": 680000098,
    "load that stays, though its sample moved": 8680000094,
    "the length of a large run without a clock": 680000632,
    "a longest rank that decoding lengthens": 680000100,
    "a change before a hang": 7680000022,
    "a region of one group, whose values decoding lowers": 680000025,
    "a period of stalls in several regions": 7690000020,
    "a part that some ranks begin early": 781000698,
    "the number of stalls in the region that is named": 695000041,
    "a period in steps that widened windows only estimate": 8695000044,
    "the size of stalls beside a stop": 7695000012,
    "the size of stalls beside a host that turns slow": 8697000091,
    "a slow group's rhythm in ticks": 697000105,
    "throughout, in windows of many widths": 8697000087,
    "a period that is no whole number of ticks": 697000521,
    "a slow group whose values decoding lowers": 697000595,
    "load that seems to move beside a stop": 7697000038,
    "an all-clear beside a model that misses": 8697000007,
    "a region of every third step as a regrid, in ticks": 697000562,
}


def marks_of(seed):
    return score.mark(seed, LAGGARD, WRITER, commands=["report"], large="half")


@pytest.mark.parametrize("seed", ONCE_FALSE.values(), ids=ONCE_FALSE)
def test_no_fact_is_false(seed):
    marks = marks_of(seed)
    assert marks.false_facts == [] and marks.true > 0


def test_no_stall_is_listed_that_runs_into_a_rise_of_all():
    assert score.mark(697000010, LAGGARD, WRITER, commands=["stragglers"]).false_facts == []


def test_particles_that_pile_up_are_one_cause_with_a_narrow_saving():
    marks = marks_of(8680000026)
    assert ("named: piles", True) in [aim[:2] for aim in marks.aims]
    assert marks.false == [] and marks.widths[-1] < 1.3


def test_no_small_routine_seems_to_run_in_turn_by_chance():
    marks = marks_of(8680000062)
    assert marks.false == [] and marks.true > 0


@pytest.mark.parametrize("sentence, hedged", [
    ("Fixing it would probably save up to 3 s (5%).", True),
    ("Fixing it would save 3 s (5%).", False),
    ("Fixing it would probably save at most 3 s (5%).", False)])
def test_only_its_words_make_a_statement_an_estimate(sentence, hedged):
    assert is_hedged(sentence) == hedged
