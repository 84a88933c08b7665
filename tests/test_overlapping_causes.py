"""Simulated programs with several causes at once. Each cause must be named, and nothing false said."""

import sys

import numpy as np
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


# These seeds draw the same programs as when the oracle is given measured noise, though none of them uses that.
UNUSED_NOISE = [np.ones((1, 1))]
BLAME_SEEDS = {
    "a link that hides the partners": 900000101,
    "a link beside a barrier in every fifth step": 900000151,
    "a link for a spell, in widened windows": 900000421,
    "a link in ticks": 900000583,
    "a link on half of a grid, which is no pipeline": 900001501,
    "a link for a spell of a short run": 900001365,
    "a team that ends the run's first part early": 900000222,
    "a slow rank that splits each rung in two": 900000957,
    "a slow host that levels a rung": 900000199,
    "tensor groups that only a stall shows": 900000319,
    "a heavy stage that fills its hosts": 900000947,
    "a heavy last stage with the model's head": 900000767,
    "a slow host whose neighbours have no link": 900000803,
    "a wrong order of regions, which is no link": 900000973,
    "a front in ticks": 900001431,
    "daylight and a front in ticks": 900001643,
    "uneven batches in ticks": 900000237,
    "a polar day": 900001553,
    "a mild field": 900000148,
    "a field that begins late": 900000156,
    "the grades of one load": 900001716,
    "a link whose ranks all begin together": 900001267,
    "a pipeline's idle time, which is no link": 910000657,
    "those that wait for heavy ranks, over budget": 910000660,
    "the neighbours of a slow host, over budget": 910000435,
    "a link beside a heavy stage": 910000867,
    "a slow host next to a heavy stage": 910000219,
    "slow data in short ticks": 910000427,
    "a daemon on the first rank of each host, in short ticks": 910000451,
    "a spell of load in short ticks, which is no stalls": 911000041,
}


@pytest.mark.parametrize("seed", BLAME_SEEDS.values(), ids=BLAME_SEEDS)
def test_the_right_ranks_are_blamed(seed):
    marks = score.mark(seed, LAGGARD, WRITER, UNUSED_NOISE, ["report"])
    assert [aim for aim in marks.aims if aim[0].startswith("named") and not aim[1]] == []
    assert marks.false == [] and marks.true > 0
