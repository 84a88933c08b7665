"""What `report` and `export` make of counts, and of frequent short stalls."""
import json
import re

import numpy as np
import pytest

STEPS, RANKS, CELLS = 100, 128, 200_000
HEAVY, SLOW = range(16, 24), range(64, 72)  # Two of sixteen hosts.


def trace(laggard, work_ns, transfer_ns=1e6, **counts):
    """`work_ns` is by step and rank. A barrier follows it."""
    work_ns = work_ns * np.random.default_rng(1).normal(1, 0.01, (STEPS, RANKS))
    wait_ns = work_ns.max(1, keepdims=True) - work_ns + transfer_ns
    np.save(laggard.folder / "t.npy", np.stack([work_ns, wait_ns], 2).astype(np.int64))
    flags = []
    for name, units in counts.items():
        np.save(laggard.folder / f"{name}.npy", np.rint(units * np.ones((STEPS, RANKS))).astype(np.int64))
        flags += ["--counts", f"{name.replace('_', ' ')}={name}.npy"]
    laggard("replay", "t.npy", "--out", "t.lag", "--region-names", "solve,halo", "--wait-regions", "halo",
            "--hosts", 16, *flags)
    return "t.lag"


def findings(laggard, *values, **counts):
    return laggard.json("report", trace(laggard, *values, **counts))[0]["findings"]


def times(factor, ranks):
    return np.where(np.isin(np.arange(RANKS), ranks), factor, 1.0)


def natures(found):
    return [(of["ranks"], of["nature"]) for of in found if of["nature"]]


def test_ranks_with_nothing_give_no_ratio(laggard):
    atoms = 40_000 * np.isin(np.arange(RANKS), HEAVY)
    first = findings(laggard, 4e5 + 1000 * atoms, atoms=atoms)[0]
    assert first["nature"] == "more_work" and first["per_unit"]["times"] is None
    assert re.search(r"had more atoms, and each further one took (1\.0\d us|9[5-9]\d ns)", first["text"])


def test_time_that_follows_widely_varying_counts_is_no_daemon(laggard):
    tokens = 20_000 * np.where(np.random.default_rng(2).random((STEPS, RANKS)) < 0.004, 3, 1)
    [found] = findings(laggard, 1000 * tokens, tokens=tokens)
    assert (found["title"], found["nature"]) == ("Bursts of work", "more_work") and "daemon" not in found["text"]


def test_stalls_beside_counts_that_do_not_change_are_still_stalls(laggard):
    stalls = np.where(np.random.default_rng(2).random((STEPS, RANKS)) < 0.004, 3, 1)
    [found] = findings(laggard, 100 * CELLS * stalls, cells=CELLS)
    assert (found["title"], found["nature"]) == ("Stalls", None)


def test_a_rank_that_is_slower_for_each_unit_is_not_called_overloaded(laggard):
    assert [of["title"] for of in findings(laggard, 190 * CELLS * times(1.5, [7]), cells=CELLS)] == ["Slower"]


@pytest.mark.parametrize("is_counted", [False, True])
def test_a_delay_that_passes_from_host_to_host_is_extra_work_only_if_the_counts_follow(laggard, is_counted):
    factors = np.where(np.arange(RANKS) // 8 == np.arange(STEPS)[:, None] * 16 // STEPS, 1.5, 1)
    first = findings(laggard, 190 * CELLS * factors, cells=CELLS * (factors if is_counted else 1))[0]
    assert first["path"] and ("extra work" in first["text"]) == is_counted
    assert ("The counts do not explain it" in first["text"]) != is_counted


def test_a_host_with_more_cells_is_not_called_slow(laggard):
    cells = CELLS * times(1.5, HEAVY)
    [found] = findings(laggard, 190 * cells, cells=cells, probes=np.arange(RANKS) % 7 + 1)
    assert (found["kind"], found["nature"]) == ("overloaded", "more_work")
    assert found["per_unit"] == pytest.approx({"count": "cells", "times": 1.5, "ns": 190, "peers_ns": 190}, rel=0.05)
    assert "times the cells, at the same" in found["text"]


def test_a_host_with_as_many_cells_is_slower(laggard):
    [found] = findings(laggard, 190 * CELLS * times(1.5, SLOW), cells=CELLS)
    assert (found["title"], found["nature"]) == ("Slow host", "slower")
    assert found["per_unit"] == pytest.approx({"count": "cells", "times": 1, "ns": 285, "peers_ns": 190}, rel=0.05)


@pytest.mark.parametrize("counts", [{}, {"bytes_sent": 1000}, {"probes": np.arange(RANKS) % 7 + 1}])
def test_counts_that_do_not_bear_on_the_work_tell_nothing(laggard, counts):
    assert [of["nature"] for of in findings(laggard, 38e6 * times(1.5, SLOW), **counts)] == [None]


@pytest.mark.parametrize("share", [1, 1 / 1.5])
def test_a_slow_host_is_told_from_a_heavy_one_also_if_it_has_less_work(laggard, share):
    cells = CELLS * times(1.5, HEAVY) * times(share, SLOW)
    found = findings(laggard, 190 * cells * times(1.5, SLOW), cells=cells)
    assert sorted(natures(found)) == [(list(HEAVY), "more_work"), (list(SLOW), "slower")]


def test_a_light_host_is_not_slow_for_its_fixed_costs(laggard):
    cells = CELLS * times(1.5, HEAVY) * times(0.3, SLOW)
    found = findings(laggard, 20e6 + 100 * cells, cells=cells, probes=100 * times(0.1, range(8)))
    assert natures(found) == [(list(HEAVY), "more_work")]


def test_load_that_moves_follows_its_cells(laggard):
    cells = CELLS * (1 + np.exp(-((np.arange(RANKS) - np.arange(STEPS)[:, None] - 10) / 8) ** 2))
    found = findings(laggard, 190 * cells, cells=cells)[0]
    assert (found["ranks"], found["nature"]) == ([], "more_work")
    assert found["per_unit"]["ns"] == pytest.approx(190, rel=0.05)


def test_the_exported_costs_are_the_programs(laggard):
    cells, particles = CELLS * np.random.default_rng(2).uniform(0.5, 1.5, (2, RANKS))
    work_ns = (10e6 + 190 * cells + 60 * particles) * times(2, SLOW)
    laggard("export", trace(laggard, work_ns, cells=cells, particles=particles, probes=np.arange(RANKS) % 7),
            "--out", "t.costs")
    [group] = json.loads((laggard.folder / "t.costs").read_text())["groups"]
    assert group["unit_ns"] == pytest.approx({"cells": 190, "particles": 60, "probes": 0}, rel=0.05)
    assert group["fixed_ns"] == pytest.approx(10e6, rel=0.15)
    assert group["speeds"] == pytest.approx(times(0.5, SLOW), rel=0.07)


def exported(laggard, *values, **counts):
    return json.loads(laggard("export", trace(laggard, *values, **counts), "--format", "costs").stdout)["groups"][0]


def test_compression_makes_no_rank_seem_fast(laggard):
    cells = CELLS * np.random.default_rng(2).uniform(0.5, 1.5, RANKS)
    cells[3] = 10 * CELLS
    assert max(exported(laggard, 190 * cells, cells=cells)["speeds"]) <= 1.01


def test_a_fast_host_keeps_its_speed(laggard):
    cells = CELLS * np.random.default_rng(2).uniform(0.8, 1.2, RANKS)
    speeds = times(1.25, range(8))
    assert exported(laggard, 190 * cells / speeds, cells=cells)["speeds"] == pytest.approx(speeds, rel=0.07)


@pytest.mark.parametrize("fast", [range(8), range(64)], ids=["one host", "half of the hosts"])
def test_hosts_that_were_given_work_by_their_speed_keep_it(laggard, fast):
    cells = CELLS * np.random.default_rng(2).uniform(0.97, 1.03, RANKS) * times(3, fast)
    speeds = exported(laggard, 190 * cells / times(3, fast), cells=cells)["speeds"]
    assert np.divide(speeds, np.median(speeds[64:])) == pytest.approx(times(3, fast), rel=0.12)


def test_a_balanced_host_among_equal_counts_is_slow_only_by_supposition(laggard):
    [found] = findings(laggard, 190 * CELLS, cells=CELLS * times(0.5, SLOW))
    assert (found["ranks"], found["doubtful"]) == (list(SLOW), True) and "if the cells take time" in found["text"]


def test_equal_cells_on_all_ranks_have_their_cost_marked_as_unsure(laggard):
    group = exported(laggard, 190 * CELLS, cells=CELLS, probes=np.arange(RANKS) % 7)
    assert group["unit_ns"] == pytest.approx({"cells": 190, "probes": 0}, rel=0.02)
    assert group["unsure_ns"] == pytest.approx({"cells": 190 * CELLS, "probes": 0}, rel=0.02)


def test_equal_cells_that_change_over_the_run_show_their_cost(laggard):
    cells = CELLS * np.linspace(1, 2, STEPS)[:, None]
    group = exported(laggard, 10e6 + 190 * cells, cells=cells, levels=3)
    assert group["unit_ns"] == pytest.approx({"cells": 190, "levels": 0}, rel=0.05)
    assert group["unsure_ns"] == {"cells": 0, "levels": 0}


def test_of_two_even_counts_neither_gets_a_cost(laggard):
    assert exported(laggard, 38e6, cells=CELLS, particles=5000)["unit_ns"] == {"cells": None, "particles": None}


def test_hosts_behind_a_far_heavier_rank_have_natures_and_true_ratios(laggard):
    cells = CELLS * times(3, [3]) * times(1.3, HEAVY) * times(0.55, SLOW)
    found = findings(laggard, 190 * cells * times(1 / 0.55, SLOW), cells=cells)
    assert natures(found) == [([3], "more_work"), (list(HEAVY), "more_work"), (list(SLOW), "slower")]
    least, most = map(float, re.search(r"had ([\d.]+) to ([\d.]+) times", found[-1]["text"]).groups())
    assert least <= 0.55 <= most <= 1.3 * least


def test_one_heavy_rank_shows_which_of_two_even_counts_costs_time(laggard):
    cells = CELLS * np.where(np.arange(STEPS)[:, None] < 50, times(1.4, [3]), 1)
    work_ns = 190 * cells * np.random.default_rng(4).normal(1, 0.05, RANKS)
    costs = exported(laggard, work_ns, cells=cells, particles=5000)["unit_ns"]
    assert costs == pytest.approx({"cells": 190, "particles": 0}, rel=0.05)


def test_more_bytes_that_take_no_time_are_no_finding(laggard):
    assert findings(laggard, 38e6, 1e4, bytes_sent=1000 * times(4, HEAVY)) == []


def test_costs_need_counts(laggard):
    assert "no counts" in laggard("export", trace(laggard, 38e6), "--format", "costs", status=1).stderr


def test_frequent_short_stalls_are_priced_as_stalls(laggard):
    wakes = (np.arange(STEPS)[:, None] + np.random.default_rng(3).integers(20, size=RANKS)) % 20 == 0
    [found] = findings(laggard, 100e6 + 16e6 * wakes)
    assert (found["kind"], found["period"]) == ("stalls", 20)
    assert found["lost_ns"] == pytest.approx(15e6 * STEPS, rel=0.15)


def test_a_heavy_host_in_the_slower_component_has_more_work(laggard):
    cells = CELLS * times(2, HEAVY) * np.ones((STEPS, 1))
    is_ocean = np.arange(RANKS) < 64
    work_ns = cells * np.where(is_ocean, 190, 100) * np.random.default_rng(1).normal(1, 0.01, (STEPS, RANKS))
    columns = [work_ns * is_ocean, work_ns * ~is_ocean, work_ns.max(1, keepdims=True) - work_ns + 1e6]
    np.save(laggard.folder / "t.npy", np.stack(columns, 2).astype(np.int64))
    np.save(laggard.folder / "cells.npy", cells.astype(np.int64))
    laggard("replay", "t.npy", "--out", "t.lag", "--region-names", "ocean,ice,couple", "--wait-regions", "couple",
            "--hosts", 16, "--counts", "cells=cells.npy")
    found = laggard.json("report", "t.lag")[0]["findings"]
    assert (found[0]["ranks"], found[0]["nature"]) == (list(HEAVY), "more_work") and found[1]["kind"] == "slow_group"


def test_damage_to_a_count_is_told_as_that(laggard):
    cells = np.random.default_rng(2).integers(1, CELLS, (STEPS, RANKS))
    whole = (laggard.folder / trace(laggard, 38e6, cells=cells)).read_bytes()
    # These counts are noise, so they fill most of each record.
    at = len(whole) // 2
    (laggard.folder / "bad.lag").write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1:])
    assert "cannot read the counts in steps 0-63" in laggard("verify", "bad.lag", status=1).stdout


@pytest.mark.parametrize("slack", [0, 0.05])
def test_counts_that_a_balancer_traded_for_each_other_are_fitted_together(laggard, slack):
    rng = np.random.default_rng(2)
    particles = rng.uniform(0, 1e6, RANKS)
    cells = (CELLS - particles / 10) * rng.uniform(1 - slack, 1 + slack, RANKS)
    path = trace(laggard, 200 * cells + 20 * particles, cells=cells, particles=particles)
    laggard("export", path, "--out", "t.costs")
    [model] = json.loads((laggard.folder / "t.costs").read_text())["groups"]
    assert model["unit_ns"] == pytest.approx({"cells": 200, "particles": 20}, rel=0.15)
    assert model["speeds"] == pytest.approx([1] * RANKS, abs=0.05)


def test_load_that_its_cells_explain_only_in_part_says_how_far(laggard):
    """The added regions have meshes of their own, whose cells are not counted."""
    laggard("simulate", "--pattern", "tidewater", "--ranks", 2048, "--regions", 100, "--steps", 128, "--seed", 73,
            "--out", "t.lag")
    found = laggard.json("report", "t.lag", "--search-steps", 16)[0]["findings"]
    [moving] = [of for of in found if of["title"] == "Moving load"]
    assert 25 < int(re.search(r"The cells probably explain (\d+)% of it", moving["text"])[1]) < 55
    assert "noisy" not in " ".join(of["text"] for of in found)
