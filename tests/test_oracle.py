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


# For each way in which a statement can be false: a seed, and the oracle's rule that shows it.
MENDED = {
    "a saving beyond what can be saved": (7300307, "unsavable"),
    "uneven parts that run in turn": (9100640, "saving: Slow or overloaded host"),
    "uneven parts that run in turn, in ticks": (7300795, "saving: Lasting differences"),
    "hundreds of ranks in turn, in ticks": (9200227, "saving: Standstill"),
    "a quick set-up": (7300448, "saving: Slowdown"),
    "a long set-up": (9200542, "saving: fixed weights"),
    "stalls on load that moves": (7300618, "saving: Moving load"),
    "the edge of a fixed load": (7300174, "load moves"),
    "a slow transfer that shows": (7300892, "cost of imbalance"),
    "a slow transfer in windows": (9200585, "cost of imbalance"),
    "a slowdown with causes on top": (9200696, "saving: Slowdown"),
    "a phase with even work": (9200726, "saving: fixed weights"),
    "a rhythm cut by the budget": (9200235, "saving: Overloaded"),
    "teams without a clock": (9200539, "wall time"),
    "the longest rank without a clock": (9200614, "wall time"),
    "what loose ranks cannot save": (9200510, "unsavable"),
    "a spot in ticks": (9200439, "saving: weights on a spot"),
    "rebalancing in ticks": (9200657, "saving: rebalancing"),
    "barriers in widened windows": (7300033, "barriers denied"),
    "barriers beside delays inside a wait": (9100611, "barriers denied"),
    "sets that share ranks": (9200611, "saving: Overloaded"),
    "the size of stalls in ticks": (9200339, "size of stalls"),
    "ranks that run ahead of the clock": (9400240, "saving: Untimed work"),
    "weights that move even work to another phase": (9400685, "saving: fixed weights"),
    "transfers that slow down unevenly": (9400125, "saving: Slowdown"),
    "the noise on load that climbs and falls": (9400777, "saving: Grows and falls back"),
    "what lasts in one region of widened windows": (9400427, "no pattern"),
    "the imbalance of parts that run in turn": (9401210, "cost of imbalance"),
    "weights for a set-up": (9400023, "saving: fixed weights"),
    "dealing out among teams that end apart": (9400849, "saving: dealt out"),
    "dealing out among teams": (9200579, "saving: dealt out"),
    "a region that runs every third step, in widened windows": (9500070, "stall: no rise"),
    "the same in the writer's list": (9400348, "stall: no rise"),
    "a wait that only passes a delay on": (9200717, "saving: Stalls"),
    "a set beneath stalls in widened windows": (9200343, "saving: Overloaded"),
    "rebalancing in widened windows": (9200304, "saving: rebalancing"),
    "the cost of a rebalance": (9200640, "cost of a rebalance"),
    "delays inside a wait, in ticks": (9200682, "saving: Uneven work"),
    "a last step that lasts": (9200848, "no pattern"),
    "stalls that widened windows hide": (9400773, "saving: Stalls"),
    "the rest beside stalls in most steps": (9400854, "saving: Uneven work"),
    "a drift beneath other findings": (9500440, "saving: Drift"),
    "a drift in a wait": (9500453, "throughout"),
    "a rhythm that ends, in widened windows": (9500330, "stall: does not fall back"),
    "load that passes, in widened windows": (9500487, "stall: load that moves"),
    "a rank that is later given less": (1000268, "stall: load that moves"),
    "sunrise": (100000003, "stall: daylight"),
    "a short polar day": (100000053, "stall: daylight"),
    "ranks that are out of step as stalls": (911000050, "size of stalls"),
    "the steps of a wave": (9200052, "when"),
    "a period": (9200829, "period"),
    "an overload's saving": (7300327, "saving: Overloaded"),
    "moving load in ticks": (9500697, "saving: Moving load"),
    "a slowdown that is another's stalls": (9500993, "saving: Slowdown"),
    "the wall time without a clock": (9200357, "wall time"),
    "a better interval in widened windows": (9500147, "no other interval"),
    "ranks that end apart, in ticks": (9200093, "saving: Overloaded"),
    "a slow transfer in the next wait": (9400527, "saving: Slow communication"),
    "the stages of a pipeline": (731000017, "pipelines"),
    "lasting differences beneath delays in a wait, in ticks": (731000072, "saving: Lasting differences"),
    "a slow host that hides a link for a spell": (731000103, "saving: dealt out"),
    "a stop on a path": (731000161, "heavy ranks"),
    "the size of stalls on a few ranks, in ticks": (731000238, "size of stalls"),
    "quick load in a region that seldom runs": (731000272, "unsavable"),
    "a slow host inside a heavy stage": (731000297, "slow in all regions"),
    "a late start that is none": (9401106, "began later"),
    "who has a slow link": (731000035, "slow communication"),
    "the peers of parts in turn": (9500838, "the others' time"),
    "another wall time without a clock": (7300307, "wall time"),
    "rebalancing of load that comes and goes": (9200314, "saving: rebalancing"),
}
OPEN = {
    "a slow transfer that does not show": (9200785, "saving: Overloaded"),
    "weights in ticks": (9200208, "saving: fixed weights"),
    "weights where a phase is not seen": (9200577, "saving: fixed weights"),
    "ranks that end apart, with a clock": (9200498, "saving: Untimed work"),
    "weights that save a little": (9200987, "weights save nothing"),
    "the cost of imbalance above a hidden transfer": (9500586, "cost of imbalance"),
    "teams that never meet, in widened windows": (731000258, "saving: Overloaded"),
}


def is_false(seed, kind):
    command = "stragglers" if kind.startswith("stall:") else "report"
    false = dict(score.mark(seed, LAGGARD, WRITER, commands=[command]).false)
    assert "no answer that could be read" not in false
    return kind in false


@pytest.mark.parametrize("seed, kind", MENDED.values(), ids=MENDED)
def test_what_was_once_false_is_true(seed, kind):
    assert not is_false(seed, kind)


@pytest.mark.xfail(reason="journal/bugs/estimates_that_miss.md")
@pytest.mark.parametrize("seed, kind", OPEN.values(), ids=OPEN)
def test_the_reports_estimates_hold_in_hard_programs(seed, kind):
    assert not is_false(seed, kind)


def test_no_sound_link_is_called_slow():
    marks = score.mark(732000029, LAGGARD, WRITER, commands=["report"], counts=True)
    assert "sound hardware blamed" not in dict(marks.false)


@pytest.mark.xfail(reason="journal/bugs/estimates_that_miss.md")
def test_a_run_over_budget_blames_nobody_else():
    marks = score.mark(731000032, LAGGARD, WRITER, commands=["report"])
    assert [met for kind, met, _ in marks.aims if kind.startswith("nobody else")] == [True]
