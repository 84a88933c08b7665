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
    "a heavy first stage beside a head": (731001197, "slow communication"),
    "sharp daylight in a region that seldom runs": (731001203, "unsavable"),
    "a link that serves most of its group": (741000155, "slow communication"),
    "a period that only shows beneath other causes": (741000787, "period of stalls"),
    "a drift of transfers from the first step": (751000264, "throughout"),
    "a run that is one window": (741000883, "throughout"),
    "the start of a slowdown in widened windows": (741000430, "time without a slowdown"),
    "a region in which the others stall": (751000168, "some of the loss"),
    "what widened windows leave of stalls": (751001434, "most of all"),
    "a model that misses the waits": (751001310, "saving: Uneven work"),
    "half of the ranks with a slow link": (741000038, "saving: Slow communication"),
    "ranks of a pipeline that fill no host": (741000839, "slow communication"),
    "stalls in nearly every tick": (741000081, "size of stalls"),
    "the team of an overloaded rank, in ticks": (741000392, "size of stalls"),
    "stalls that may have the rest's waiting": (751000284, "saving: Stalls"),
    "rebalancing of a brief load in widened windows": (751001202, "saving: rebalancing"),
    "weights for an output in ticks": (741000884, "saving: fixed weights"),
    "weights beside a slow link": (751000085, "weights save nothing"),
    "noise beneath a slow link": (741000695, "unsavable"),
    "imbalance of which little is sure": (751000638, "cost of imbalance"),
    "the small waits of the peers": (751001355, "the others' time"),
    "peers that decoding makes quicker": (761000045, "longer than the others"),
    "the rows beside a slow host": (761000363, "saving: Slow communication"),
    "scattered waits in widened windows": (761000226, "slow communication"),
    "hosts that stall in turn": (761000273, "period"),
    "hosts with longer sequences": (761000759, "slow in all regions"),
    "twice the stages": (761000669, "pipelines"),
    "a small excess beside a large one": (731000916, "longer than the others"),
    "the largest region of a slow group": (771000035, "most of all"),
    "a later cause in ticks": (771000295, "saving: Slow group"),
    "weights for a few steps of output": (771000862, "saving: fixed weights"),
    "waiting that ends with a slow host": (771000781, "slow communication"),
    "ranks of several findings, in ticks": (771000331, "size of stalls"),
    "a faint lead without a clock": (771000703, "wall time"),
    "peers that the exact bounds have raised already": (781000316, "longer than the others"),
    "a last stage with work of its own": (751000499, "saving: dealt out"),
    "two stages that are each heavy in a region": (781000169, "cost of imbalance"),
    "a link with the rhythm of the work, in widened windows": (781000183, "period"),
    "a stage that waits for another, in widened windows": (781000787, "slow communication"),
    "a link on no whole host of a pipeline, in ticks": (791000247, "slow communication"),
    "the edge of daylight in a region that seldom runs": (781000125, "stall: daylight"),
    "a short day in such a region": (781000623, "stall: daylight"),
    "load that falls by itself is no rebalance": (801000074, "is rebalanced"),
    "a foot that is far under its top": (791000412, "saving: Slow or overloaded host"),
    "load that moves slowly, in widened windows": (791001070, "no pattern"),
}
OPEN = {
    "teams with a slow transfer that end apart": (731000874, "saving: Untimed work"),
    "stages that a slow link hides": (741000887, "pipelines"),
    "the other of two pipelines": (771000309, "slow communication"),
    "a pipeline that is taken for turns": (741000099, "in turn"),
    "noise that looks like batches": (731000889, "uneven batches"),
    "teams that drift apart, in ticks": (731001078, "size of stalls"),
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


@pytest.mark.parametrize("seed", [7000000018, 7000000058, 7000000086, 7000000150])
def test_a_hang_or_a_death_changes_no_other_sentence(seed):
    marks = score.mark(seed, LAGGARD, WRITER, commands=["report"])
    assert marks.false == [] and marks.true > 0


def test_diff_sees_a_fifth_of_a_run_in_ticks():
    marks = score.mark(741000544, LAGGARD, WRITER, commands=["diff"])
    assert marks.false == [] and marks.true > 0


@pytest.mark.xfail(reason="journal/the-last-pass.md")
@pytest.mark.parametrize("seed, kind", OPEN.values(), ids=OPEN)
def test_what_is_still_false(seed, kind):
    assert not is_false(seed, kind)


# Those of four sets of 1,000 runs, of which docs/performance.md scores the last, each with a rule that it breaks.
LEFT = {
    781000232: "saving: Uneven work",
    781000366: "saving: Overloaded",
    781000435: "saving: fixed weights",
    781000524: "diff: whose time",
    781000590: "a cause that cannot be",
    781000610: "cost of imbalance",
    781000633: "stall: daylight",
    781000665: "saving: Uneven work",
    781000698: "share of work",
    781000718: "size of stalls",
    781000753: "stay",
    781000774: "saving: Stalls",
    781000787: "saving: Overloaded",
    781000829: "saving: dealt out",
    791000103: "stall: daylight",
    791000209: "size of stalls",
    791000235: "saving: Slow group",
    791000507: "saving: Stalls",
    791000640: "load moves",
    791000870: "cost of imbalance",
    791000899: "saving: fixed weights",
    801000123: "saving: Slow communication",
    801000126: "saving: weights on a spot",
    801000153: "saving: Moving load",
    801000358: "wall time",
    801000381: "saving: Overloaded",
    801000473: "saving: Stalls",
    801000488: "stall: does not fall back",
    801000553: "stall: daylight",
    801000617: "uneven batches",
    801000630: "wall time",
    801000821: "saving: rebalancing",
    801000840: "cost of imbalance",
    801000900: "wall time",
    801000923: "time in no region",
    801000938: "saving that needs another fix",
    801000940: "saving: Overloaded",
    801000959: "cost of imbalance",
    801000981: "saving: rebalancing",
    811000056: "when",
    811000129: "saving: Uneven work",
    811000239: "cost of imbalance",
    811000243: "saving: Moving load",
    811000277: "saving: Uneven batches",
    811000345: "slow group",
    811000348: "diff: change",
    811000374: "size of stalls",
    811000460: "cost of imbalance",
    811000466: "diff: verdict",
    811000469: "cost of imbalance",
    811000557: "pipelines",
    811000600: "barriers denied",
    811000642: "saving: Stalls",
    811000671: "saving: fixed weights",
    811000703: "saving: Moving load",
    811000736: "waiting for others",
    811000800: "saving: Stalls",
    811000802: "period",
    811000803: "saving: Moving load",
    811000861: "saving: dealt out",
    811000862: "stay",
    811000885: "saving: Slow communication",
    811000959: "in turn",
}


@pytest.mark.xfail(reason="journal/the-last-pass.md")
@pytest.mark.parametrize("seed, kind", LEFT.items())
def test_the_scored_runs_are_true(seed, kind):
    assert kind not in dict(score.mark(seed, LAGGARD, WRITER).false)


@pytest.mark.parametrize("seed", [
    pytest.param(782000093, id="beside a heavy halo"),
    pytest.param(782000067, id="beside a heavy host"),
    pytest.param(782000120, id="beside both")])
def test_counts_blame_no_link_of_a_host_that_only_waits(seed):
    marks = score.mark(seed, LAGGARD, WRITER, commands=["report"], counts=True)
    assert "sound hardware blamed" not in dict(marks.false) and marks.true > 0
