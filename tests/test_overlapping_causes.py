"""Simulated programs with several causes at once. Each cause must be named, and nothing false said."""

import sys

import pytest
from under_test import BUILD, LAGGARD, SOURCE

sys.path.append(str(SOURCE / "bench" / "oracle"))
import score  # noqa: E402

WRITER = BUILD / "clocked_trace"
pytestmark = pytest.mark.skipif(not WRITER.exists(), reason="the benchmarks were not built")

SEEDS = {
    "a bad link in a pipeline's heavy stage": 100000009,
    "sequences of uneven length": 100000319,
    "a bad link between replicas beside a slow device": 100000077,
    "a link that serves three hosts of seven": 100000203,
    "a bad link beside an overload and daylight": 100000353,
    "a front that is one column wide, in one component": 100000265,
    "three causes in one of two components": 100000185,
    "a front and daylight beside a slow host": 100000303,
}


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_each_cause_is_named(seed):
    marks = score.mark(seed, LAGGARD, WRITER, commands=["report"])
    causes = [aim for aim in marks.aims if aim[0].startswith("named")]
    assert causes and [cause for cause in causes if not cause[1]] == []
    assert marks.false == []
