"""The oracle in bench/oracle itself: its programs run as they should, and it tells wrong answers from right ones."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from under_test import SOURCE

sys.path.append(str(SOURCE / "bench" / "oracle"))
import score  # noqa: E402
from naming import Planted  # noqa: E402
from program import Cause  # noqa: E402
from reading import read_aloud  # noqa: E402

# Two or more of each kind of program that is modelled on a real one.
SEEDS = range(score.FIRST_MIXED_SEED + 1, score.FIRST_MIXED_SEED + 25, 2)


@pytest.mark.parametrize("seed, wall_s", [(1, 1.389526), (9200640, 26.147123)])
def test_pinned_seeds_keep_their_runs(seed, wall_s):
    assert score.draw(seed).run().wall / 1e9 == pytest.approx(wall_s)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_ranks_regions_fill_its_time_in_steps_and_in_ticks(seed):
    program = score.draw(seed, ranks=48)
    run = program.run()
    np.testing.assert_allclose(run.values.sum(2).cumsum(0), run.ends)
    ticks = program.in_ticks(run, run.wall / 99.5)
    np.testing.assert_allclose(ticks.sum(0), run.values.sum(0))
    np.testing.assert_allclose(ticks[:90].sum(2), run.wall / 99.5)


@pytest.mark.parametrize("counts", [False, True])
@pytest.mark.parametrize("seed", SEEDS[:5])
def test_the_causes_are_all_that_is_uneven(seed, counts):
    program = score.draw(seed, ranks=48, counts=counts)
    load = program.load.copy()
    for cause in program.causes:
        load[:, :, cause.regions] -= cause.extra
    np.testing.assert_allclose(load, program.even, rtol=0.04 if counts else 1e-6, atol=1e-3)


@pytest.mark.parametrize("seed", [seed for seed in SEEDS if seed % 10 in (7, 9)])
def test_a_pipeline_fills_and_then_goes_at_its_slowest_stages_pace(seed):
    program = score.draw(seed, ranks=64)
    values = np.zeros_like(program.even)
    values[:, :, program.names.index("attention")] = 1
    values[:, :, program.names.index("backward")] = 2
    values[:, program.layout[-1, 0, 0]] *= 2
    filling = 3 * (len(program.layout) - 1) / program.batches
    assert program.run(values).wall == pytest.approx(program.steps * (filling + 6))


@pytest.mark.parametrize("change, missed", [
    ({}, ""),
    ({"region": None}, "no finding has its region"),
    ({"region": "ice"}, "no finding has its region"),
    ({"ranks": []}, "no finding has its ranks"),
    ({"ranks": list(range(16))}, "no finding has its ranks"),
    ({"ranks": [8, 9]}, "only a part is named"),
    ({"first_step": 0, "steps": 100}, "no finding has its steps"),
    ({"steps": 10}, "only a part is named")])
def test_a_cause_is_named_only_with_its_ranks_region_and_steps(change, missed):
    extra = np.zeros((100, 32, 1))
    extra[40:70, 8:16] = 1
    truth = SimpleNamespace(widest=1, column=["advect", "ice"].index,
                            program_steps=lambda first, count: slice(first, first + count))
    finding = {"kind": "overloaded", "ranks": list(range(8, 16)), "region": "advect", "first_step": 40, "steps": 30,
               "path": [], **change}
    assert Planted(truth, Cause("overload", "", [0], extra)).what_is_missed([finding]) == missed


@pytest.mark.parametrize("sentence, false", [
    ("No cause is large or clear enough to name.", []),
    ("All is well.", ["sentence without a rule"]),
    ("No cause is large or clear enough to name, though 12% is lost.", ["figure without a rule"])])
def test_what_no_rule_reads_is_false(sentence, false):
    marks = score.Marks()
    read_aloud(SimpleNamespace(report={"findings": []}, check=marks.check), sentence)
    assert [kind for kind, _ in marks.false] == false
