"""The budget is a hard cap, and detail gives way in the documented order."""

import numpy as np
import pytest

RANKS = 2048
HOSTS = 8  # With the usual 64 agents, a sanitized test takes 8 GB.


def simulate(laggard, *flags, pattern="noisy", steps=256):
    laggard("simulate", "--pattern", pattern, "--ranks", RANKS, "--hosts", HOSTS, "--steps", steps, "--verify",
            "--out", "t.lag", *flags)
    windows = laggard.json("windows", "t.lag")
    assert sum(window["steps"] for window in windows) == steps
    return windows, (laggard.folder / "t.lag").stat().st_size


def is_full_detail(window):
    return window["state"] == "saved" and window["steps"] == 1 and window["region_error"] == 0.1


def test_a_sufficient_budget_gives_nothing_up(laggard):
    windows, _ = simulate(laggard, "--expected-steps", 43200)
    assert all(map(is_full_detail, windows))


# One incompressible window is over 5% of what 256 steps may take, so no choice of windows need come that near.
@pytest.mark.parametrize("pattern, steps", [("noisy", 256), ("incompressible", 512)])
def test_noise_widens_windows_and_keeps_each_steps_lists(laggard, pattern, steps):
    windows, size = simulate(laggard, "--budget", "140MB", "--expected-steps", 43200, pattern=pattern, steps=steps)
    assert 0.95 * 0.9 <= size / (140e6 * steps / 43200) <= 1
    assert all(window["state"] == "saved" and window["step_lists"] for window in windows)
    assert any(window["steps"] > 1 for window in windows)
    assert "--budget" in laggard("report", "t.lag").stdout


@pytest.mark.parametrize("budget, least_error, most_error", [("170kB", 0.02, 0.02), ("80kB", 0.021, 0.06)])
def test_waits_give_way_before_work(laggard, budget, least_error, most_error):
    random = np.random.default_rng(7)
    values = random.uniform([9e7, 4e7, 0, 0], [1e8, 5e7, 1e8, 5e7], (128, 1500, 4)).astype(np.int64)
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--wait-regions", "2,3", "--budget", budget, "--verify", "--out", "t.lag")
    windows = laggard.json("windows", "t.lag")
    assert len(windows) < 64 and all(window["work_steps"] and window["step_lists"] for window in windows)
    assert "waits are estimates" in laggard("windows", "t.lag").stdout
    laggard("export", "t.lag", "--each-step", "--out", "steps.npy")
    error = np.abs(np.load(laggard.folder / "steps.npy") - values)[:, :, :2]
    bounds = np.repeat([window.get("step_error", 0.02) for window in windows], [window["steps"] for window in windows])
    assert (error.max(axis=(1, 2)) <= bounds * values.max(axis=(1, 2))).all()
    assert least_error <= bounds.max() <= most_error


def test_windows_widen_past_a_block_before_any_gap(laggard):
    laggard("simulate", "--pattern", "noisy", "--ranks", 256, "--steps", 2000, "--budget", "30kB", "--verify",
            "--out", "t.lag")
    windows = laggard.json("windows", "t.lag")
    assert all(window["state"] == "saved" for window in windows) and windows[0]["steps"] > 64
    assert (laggard.folder / "t.lag").stat().st_size <= 30_000


def test_lists_go_before_any_gap(laggard):
    windows, size = simulate(laggard, "--budget", "100kB")
    assert size <= 100_000
    assert all(window["state"] == "saved" and window["step_lists"] == (window["steps"] == 1) for window in windows)
    assert len(windows) < 128


@pytest.mark.parametrize("budget", [7_000, 20_000, 300_000])
def test_the_cap_holds_for_a_run_ten_times_its_plan(laggard, budget):
    windows, size = simulate(laggard, "--budget", budget, "--expected-steps", 256, steps=2560)
    assert size <= budget
    assert {window["reason"] for window in windows if window["state"] == "gap"} <= {"budget"}


def test_the_cap_holds_at_a_hundred_steps_a_second(laggard):
    _, size = simulate(laggard, "--budget", "200kB", "--expected-seconds", 1, "--steps-per-second", 100, steps=500)
    assert size <= 200_000


@pytest.mark.parametrize("block, options", [(64, ["--block-steps", 64]), (256, [])])
def test_full_detail_returns_when_the_noise_passes(laggard, block, options):
    values = np.full((4 * block, 512, 8), 20_000_000, np.uint32)
    values[:block] = np.random.default_rng(1).integers(50_000_000, size=values[:block].shape)
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--budget", f"{300 * block // 64}kB", *options, "--verify", "--out", "t.lag")
    windows = laggard.json("windows", "t.lag")
    assert windows[0]["steps"] > 1
    assert all(is_full_detail(window) for window in windows if window["first_step"] >= block)


def test_tighter_bounds_are_kept(laggard):
    values = np.random.default_rng(2).integers(1, 10**8, size=(20, 300, 3)) // [1, 10, 100]
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--window-error", "0.1%", "--region-error", "0.01", "--out", "t.lag")
    laggard("export", "t.lag", "--format", "npy", "--out", "out.npy")
    error = np.abs(np.load(laggard.folder / "out.npy") - values).max(axis=1)
    assert (error <= 0.001 * values.max(axis=(1, 2))[:, None]).all()
    assert (error <= 0.01 * values.max(axis=1)).all()


@pytest.mark.parametrize("flags", [["--budget", "1000"], ["--budget", "-1"], ["--budget", "1,5GB"],
                                   ["--budget", "50kB", "--expected-steps", "43200"], ["--window-error", "3%"]])
def test_impossible_settings_are_refused_at_the_start(laggard, flags):
    done = laggard("simulate", "--ranks", 8, "--steps", 8, "--out", "t.lag", *flags, status=None)
    assert done.returncode != 0 and flags[0].strip("-") in done.stderr
    assert not list(laggard.folder.iterdir())


def test_noise_in_small_regions_costs_only_their_bound(laggard):
    values = np.random.default_rng(3).integers(100_000, size=(64, 8192, 8))
    values[:, :, 0] = 500_000_000
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--budget", "40kB", "--verify", "--out", "t.lag")
    windows = laggard.json("windows", "t.lag")
    assert len(windows) == 64 and all((window["region_error"] or 1) > 0.25 for window in windows)
    [info] = laggard.json("info", "t.lag")
    assert (info["region_error"] or np.inf) == max(window["region_error"] or np.inf for window in windows)
    assert info["asked_region_error"] == 0.1 and "10% of each region's" not in laggard("info", "t.lag").stdout


def test_quiet_regions_keep_their_bound_while_noisy_ones_give_way(laggard):
    random = np.random.default_rng(4)
    values = random.integers(100_000, size=(256, 1024, 6))
    values[:, :, 0] = random.integers(400_000_000, 500_000_000, size=(256, 1024))
    values[:, :, 4:] = np.arange(1024)[:, None] // 128 * 10_000 + values[:, :, 4:] // 100
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--budget", "90kB", "--out", "t.lag")
    assert 0.95 * 0.9 <= (laggard.folder / "t.lag").stat().st_size / 90e3 <= 1
    laggard("export", "t.lag", "--out", "out.npy")
    windows = laggard.json("windows", "t.lag")
    assert len({window["steps"] for window in windows}) > 1
    for window, plane in zip(windows, np.load(laggard.folder / "out.npy"), strict=True):
        truth = values[window["first_step"]:][:window["steps"]].sum(axis=0)
        bounds = np.array([bound or 1 for bound in window["region_errors"].values()])
        assert (bounds[4:] == 0.1).all() and bounds.max() == (window["region_error"] or 1) > 0.25
        assert (np.abs(plane - truth) <= np.minimum(bounds * truth.max(axis=0), 0.02 * truth.max())).all()


def test_single_steps_follow_their_sums_inside_widened_windows(laggard):
    random = np.random.default_rng(5)
    values = random.uniform(1e8, 2e8, (1, 600, 2)) * random.uniform(1, 3, (64, 1, 2))
    values = (values * random.normal(1, 0.04, values.shape)).astype(np.int64)
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--budget", "12kB", "--out", "t.lag")
    assert len(laggard.json("windows", "t.lag")) < 32
    assert "--each-step" in laggard("export", "t.lag", "--out", "windows.npy").stderr
    laggard("export", "t.lag", "--each-step", "--out", "steps.npy")
    assert np.std(np.load(laggard.folder / "steps.npy") / values) < 0.05


@pytest.mark.parametrize("budget, step_lists", [("20kB", True), ("6500", False)])
def test_a_step_in_which_some_ranks_write_reads_as_such_in_a_wide_window(laggard, budget, step_lists):
    random = np.random.default_rng(6)
    values = np.zeros((64, 1200, 2), np.int64)
    values[:, :, 0] = random.normal(1e8, 4e6, (64, 1200))
    for first in range(0, 1200, 96):
        values[random.integers(8)::8, first:first + 96, 1] = random.integers(5e7, 6e7, 1200)[first:first + 96]
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--budget", budget, "--verify", "--out", "t.lag")
    widened = [window for window in laggard.json("windows", "t.lag") if window["steps"] > 1]
    assert sum(window["steps"] for window in widened) > 32
    assert {window["step_lists"] for window in widened} == {step_lists}
    laggard("export", "t.lag", "--each-step", "--out", "steps.npy")
    assert np.abs(np.load(laggard.folder / "steps.npy") - values)[:, :, 1].max() < 1e7
