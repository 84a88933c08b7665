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
