"""Seeded properties of the figures, on runs of equal ranks that end apart, from full detail to the tightest budget."""
import json

import numpy as np
import pytest

STEPS, RANKS, REGIONS, CELLS = 400, 24, 6, 50_000
BUDGETS = ["1GB", "60kB", "30kB", "14kB", "8kB"]

pytestmark = pytest.mark.parametrize("seed, budget", list(enumerate(BUDGETS)))


def replay(laggard, seed, out, *flags):
    """Returns the step before which each rank finishes. The last region is a wait."""
    rng = np.random.default_rng(seed)
    ends = rng.permuted(np.repeat([STEPS, *rng.integers(STEPS // 3, STEPS, 2)], RANKS // 3))
    ns = rng.normal(1e7, 3e5, (STEPS, RANKS, REGIONS)).astype(np.int64)
    lines = ["first_step,steps,rank,region,kind,ns,cells,finished"]
    for (step, rank, region), time in np.ndenumerate(ns):
        values = f"{time},{CELLS}," if step < ends[rank] else "0,,1"
        lines.append(f"{step},1,{rank},r{region},{'wait' if region == REGIONS - 1 else 'work'},{values}")
    (laggard.folder / "in.csv").write_text("\n".join(lines))
    laggard("replay", "in.csv", "--out", out, *flags)
    return ends


def sums(package, path):
    return package.open(path).summary().groupby("region", observed=True)["sum_ns"].sum().to_dict()


def test_neither_a_count_nor_the_budget_changes_any_time(laggard, package, seed, budget):
    replay(laggard, seed, "plain.lag")
    replay(laggard, seed, "counted.lag", "--count-columns", "cells", "--budget", budget)
    assert sums(package, laggard.folder / "counted.lag") == sums(package, laggard.folder / "plain.lag")
    assert laggard.json("diff", "plain.lag", "counted.lag")[0]["verdict"] == "same"


def test_an_export_replays_to_the_same_figures(laggard, package, seed, budget):
    ends = replay(laggard, seed, "t.lag", "--budget", budget)
    laggard("export", "t.lag", "--out", "t.csv")
    laggard("replay", "t.csv", "--out", "again.lag")
    again = np.full(RANKS, STEPS)
    for some in laggard.json("info", "again.lag")[0]["departures"]:
        for ranks in some["ranks"]:
            again[ranks["first"]:][:ranks["count"]] = some["step"]
    assert again.tolist() == ends.tolist()
    assert sums(package, laggard.folder / "again.lag") == pytest.approx(sums(package, laggard.folder / "t.lag"), 0.02)


def test_equal_ranks_get_equal_weights_and_speeds(laggard, seed, budget):
    replay(laggard, seed, "t.lag", "--count-columns", "cells", "--budget", budget)
    for name in ("t.weights", "t.costs"):
        laggard("export", "t.lag", "--out", name)
    assert np.loadtxt(laggard.folder / "t.weights").tolist() == pytest.approx([1000] * RANKS, 0.06)
    speeds = [of for group in json.loads((laggard.folder / "t.costs").read_text())["groups"] for of in group["speeds"]]
    assert speeds == pytest.approx([1] * RANKS, 0.06)


def test_the_command_line_and_python_agree_on_counts(laggard, package, seed, budget):
    ends = replay(laggard, seed, "t.lag", "--count-columns", "cells", "--budget", budget)
    listed = {(of["first_step"], of["steps"]): of["sum"] for of in laggard.json("slowest", "t.lag", "--counts")}
    frame = package.open(laggard.folder / "t.lag").count_summary()
    assert [listed[of] for of in zip(frame["first_step"], frame["steps"])] == frame["sum_n"].tolist()
    assert frame["sum_n"].sum() == CELLS * ends.sum()
    assert frame["balance"].max() <= 1 + 1e-12
