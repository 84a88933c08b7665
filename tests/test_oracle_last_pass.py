"""Further programs of the oracle, one for each kind of false statement in journal/the-last-pass.md."""

import pytest
from test_oracle import WRITER, is_false, pytestmark, score  # noqa: F401
from under_test import LAGGARD

MENDED = {
    "a link that only single waits show": (731000121, "cost of imbalance"),
    "a pipeline in ticks": (731000357, "saving: Overloaded"),
    "stalls that spare a quarter of the run": (731000393, "throughout"),
    "a link in a schedule that does not fit": (731000407, "slow communication"),
    "batches in a schedule that does not fit": (731000427, "uneven batches"),
    "a path that leaves within a window": (731000508, "heavy ranks"),
    "stalls that are scattered within their period": (731000511, "period"),
    "the rest beside lasting differences": (731000611, "most of all"),
    "ranks that wait for another's link": (731000686, "saving: Slow communication"),
    "ranks that a link keeps out of step": (731000875, "size of stalls"),
    "a sawtooth in ticks": (731001131, "saving: Grows and falls back"),
    "uneven parts in turn": (9500838, "saving that needs another fix"),
}
OPEN = {
    "teams with a slow transfer that end apart": (731000874, "saving: Untimed work"),
    "a small excess beside a large one": (731000916, "longer than the others"),
    "noise that looks like batches": (731000889, "uneven batches"),
    "teams that drift apart, in ticks": (731001078, "size of stalls"),
    "a heavy first stage beside a head": (731001197, "slow communication"),
    "sharp daylight in a region that seldom runs": (731001203, "unsavable"),
    "regions that a balancer sets against each other": (731001376, "a cause that cannot be"),
}


@pytest.mark.parametrize("seed, kind", MENDED.values(), ids=MENDED)
def test_what_was_once_false_is_true(seed, kind):
    assert not is_false(seed, kind)


def test_the_neighbours_of_a_heavy_host_have_no_slow_link():
    marks = score.mark(732000049, LAGGARD, WRITER, commands=["report"], counts=True)
    assert marks.false == [] and marks.true > 0


def test_diff_takes_the_mean_of_teams_that_end_apart():
    marks = score.mark(741000126, LAGGARD, WRITER, commands=["diff"])
    assert marks.false == [] and marks.true > 0


@pytest.mark.xfail(reason="journal/the-last-pass.md")
@pytest.mark.parametrize("seed, kind", OPEN.values(), ids=OPEN)
def test_what_is_still_false(seed, kind):
    assert not is_false(seed, kind)
