"""A few runs of the simulated programs in bench/oracle, whose every statement is tested against the exact values."""

import sys

import pytest
from under_test import BUILD, LAGGARD, SOURCE

sys.path.append(str(SOURCE / "bench" / "oracle"))
import score  # noqa: E402

WRITER = BUILD / "clocked_trace"
pytestmark = pytest.mark.skipif(not WRITER.exists(), reason="the benchmarks were not built")


@pytest.mark.parametrize("seed", range(1, 13))
def test_nothing_false_is_said_of_a_simulated_program(seed):
    marks = score.mark(seed, LAGGARD, WRITER, commands=["stragglers", "diff"])
    assert marks.false == [] and marks.true > 0


@pytest.mark.parametrize("seed", range(1, 7))
def test_the_reports_exact_figures_are_true(seed):
    """Its estimates do not all hold yet; bench/oracle/score.py counts those."""
    marks = score.mark(seed, LAGGARD, WRITER, commands=["report"])
    exact = ("exact sum", "account's sum", "share of work", "share of waiting", "no answer that could be read")
    assert [false for false in marks.false if false[0] in exact] == [] and marks.true > 0


@pytest.mark.xfail(reason="journal/bugs/estimates_that_miss.md")
@pytest.mark.parametrize("seed, kind", [
    (7300892, "cost of imbalance"), (7300327, "saving: Overloaded"), (7300618, "saving: Moving load"),
    (7300448, "saving: Slowdown"), (7300307, "unsavable"), (7300307, "wall time"), (7300174, "load moves"),
    (7300033, "barriers denied")])
def test_the_reports_estimates_hold_in_hard_programs(seed, kind):
    assert [false for false in score.mark(seed, LAGGARD, WRITER, commands=["report"]).false if false[0] == kind] == []
