"""Situations that `report` and `stragglers` once got wrong, or still do, with savings worked out by hand."""

import subprocess

import numpy as np
import pytest
from under_test import BUILD, SANITIZED, SOURCE

STILL_OPEN = pytest.mark.xfail(reason="journal/bugs/estimates_that_miss.md")


def noisy(ms, share=0.01):
    return ms * np.exp(share * np.random.default_rng(1).normal(size=ms.shape))


def wall_ns(work, every=1):
    """Of milliseconds by step, rank and region, if all ranks meet every so many steps."""
    return 1e6 * work.sum(2).reshape(-1, every, work.shape[1]).sum(1).max(1).sum()


def trace(laggard, work, *flags, every=1, host_ranks=8):
    steps, ranks, regions = work.shape
    spans, waits = work.sum(2).reshape(-1, every, ranks).sum(1), np.zeros((steps, ranks, 1))
    waits[every - 1::every, :, 0] = spans.max(1, keepdims=True) - spans + 0.1
    np.save(laggard.folder / "t.npy", np.concatenate([work, waits], 2))
    (laggard.folder / "hosts").write_text("".join(f"host{rank // host_ranks}\n" for rank in range(ranks)))
    (laggard.folder / "t.lag").unlink(missing_ok=True)
    laggard("replay", "t.npy", "--out", "t.lag", "--time-unit", "ms", "--wait-regions", regions, "--host-file", "hosts",
            "--region-names", ",".join(f"r{region}" for region in range(regions + 1)), *flags)
    return "t.lag"


def report(laggard, *arguments, **options):
    return laggard.json("report", trace(laggard, *arguments, **options))[0]


# After the blind trials' false findings.

def test_load_that_circles_the_globe_is_tied_to_no_hosts(laggard):
    step, rank = np.ogrid[:480, :96]
    day = np.maximum(np.cos(2 * np.pi * (rank % 24 / 24 - step / 144)), 0)
    work = noisy(np.stack([40 + 0 * day, 20 + 120 * day], 2))
    told = report(laggard, work, host_ranks=24)
    first = told["findings"][0]
    assert first["path"] and first["region"] == "r1" and first["ranks"] == []
    assert first["lost_ns"] == pytest.approx(wall_ns(work) - 1e6 * work.sum(2).mean(1).sum(), rel=0.2)
    assert told["remedies"]["saved_ns"] > first["lost_ns"] / 2


def test_input_that_turns_slow_for_all_is_one_slowdown(laggard):
    work = np.full((400, 8, 2), [100.0, 10])
    fast = wall_ns(noisy(work, 0.05))
    work[150:, :, 1] = np.random.default_rng(2).uniform(250, 450, (250, 8))
    work = noisy(work, 0.05)
    first = report(laggard, work)["findings"][0]
    assert (first["kind"], first["region"], first["first_step"]) == ("slowdown", "r1", 150)
    assert first["lost_ns"] == pytest.approx(wall_ns(work) - fast, rel=0.2)


def two_groups(ocean, other):
    work = np.zeros((400, len(ocean) + len(other), 2))
    work[:, :len(ocean), 0], work[:, len(ocean):, 1] = ocean, other
    return noisy(work)


def test_a_slow_group_that_is_met_every_twenty_steps_is_priced(laggard):
    work = two_groups([100] * 48, [160] * 16)
    first = report(laggard, work, every=20)["findings"][0]
    assert (first["kind"], first["ranks"]) == ("slow_group", [*range(48, 64)])
    assert first["lost_ns"] == pytest.approx(400 * 60e6, rel=0.2)


def test_polar_ice_ranks_that_hold_up_the_ocean_are_priced(laggard):
    work = two_groups([100] * 48, [230] * 3 + [20] * 10 + [230] * 3)
    first = report(laggard, work)["findings"][0]
    assert first["ranks"] == [48, 49, 50, 61, 62, 63]
    assert first["lost_ns"] == pytest.approx(400 * 130e6, rel=0.2)


def test_work_that_rises_with_the_place_on_a_host_is_dealt_out(laggard):
    work = noisy(np.broadcast_to(20.0 + 40 * (np.arange(32) % 8)[:, None], (200, 32, 1)))
    findings = report(laggard, work)["findings"]
    dealt_ns = sum(finding["dealt_out_ns"] or finding["lost_ns"] for finding in findings)
    assert dealt_ns == pytest.approx(200 * 140e6, rel=0.2)


# What the trace does not hold.

@STILL_OPEN
def test_a_saving_is_the_same_in_a_tight_budget(laggard):
    random = np.random.default_rng(3)
    work = noisy(np.full((512, 256, 2), [60.0, 40]), 0.1)
    work[:, :, 0] += 60 * (random.random((512, 256)) < 0.004)
    full = report(laggard, work)
    tight = report(laggard, work, "--budget", (laggard.folder / "t.lag").stat().st_size // 6)
    savings = [sum(finding["lost_ns"] for finding in told["findings"]) for told in (full, tight)]
    assert savings[1] == pytest.approx(savings[0], rel=0.1)


@STILL_OPEN
def test_noise_that_lingers_blames_no_rank(laggard):
    """Every rank is alike, and is now and then slower for a while."""
    random = np.random.default_rng(4)
    sizes = random.pareto(2, (4, 16)) * 0.05
    work = noisy(100 * (1 + np.repeat(sizes, 50, 0))[:, :, None])
    assert [finding["ranks"] for finding in report(laggard, work)["findings"] if finding["claim"]] == []


@STILL_OPEN
def test_the_saving_of_weights_is_close_for_load_in_a_small_spot(laggard):
    """Each of four ranks has 50 cells, and a spot of twelve dear ones wanders over the first two."""
    step, cell = np.ogrid[:400, :200]
    cells = 1 + 15 * (np.abs(cell - 50 - 35 * np.sin(step / 30)) < 6)

    def work(cuts):
        return noisy(np.add.reduceat(cells, cuts, 1)[:, :, None].astype(float))

    before = work([0, 50, 100, 150])
    weights = np.repeat(before.sum((0, 2)), 50).cumsum()
    saved_ns = wall_ns(before) - wall_ns(work(np.searchsorted(weights, weights[-1] * np.arange(4) / 4)))
    remedies = report(laggard, before)["remedies"]
    assert pytest.approx(saved_ns, rel=0.2) in (remedies["weights_ns"], remedies["spot_weights_ns"])


@pytest.mark.xfail(reason="journal/oracle-of-real-programs.md")
def test_the_saving_of_weights_is_close_for_a_cost_that_does_not_move_with_its_cells(laggard):
    """A rank that has any of the cells 60 to 99 pays for that material in all of its cells."""
    def work(cuts):
        firsts, ends = np.array(cuts), np.array([*cuts[1:], 200])
        ms = (ends - firsts) * np.where((firsts < 100) & (ends > 60), 2.5, 1)
        return noisy(np.tile(ms, (200, 1))[:, :, None])

    before = work([0, 50, 100, 150])
    weights = np.repeat(before.sum((0, 2)), 50).cumsum()
    saved_ns = wall_ns(before) - wall_ns(work(np.searchsorted(weights, weights[-1] * np.arange(4) / 4)))
    assert report(laggard, before)["remedies"]["weights_ns"] == pytest.approx(saved_ns, rel=0.2)


def test_an_idle_server_that_is_killed_last_makes_no_hang(laggard):
    [told] = laggard.json("report", SOURCE / "tests/bugs/lib/traces/ticks_with_late_server.lag")
    assert "standstill" not in [finding["kind"] for finding in told["findings"]]


def test_dealing_out_fills_the_lightest_rank_first(laggard):
    work = noisy(np.tile(np.array([100.0, 100, 50, 5])[:, None], (200, 1, 1)))
    told = report(laggard, work)
    saved_ns = sum(finding["dealt_out_ns"] or finding["lost_ns"] for finding in told["findings"])
    assert saved_ns == pytest.approx(wall_ns(work) - 1e6 * work.mean(1).sum(), rel=0.2)


@pytest.mark.xfail(reason="journal/load-goes-on-elsewhere.md")
def test_a_front_that_is_one_rank_wide_makes_no_stalls(laggard):
    step, rank = np.ogrid[:128, :128]
    assert laggard.json("stragglers", trace(laggard, noisy(20 + 80.0 * (step == rank))[:, :, None])) == []


@pytest.mark.xfail(reason="journal/bugs/turns_with_no_queue_go_unnamed.md")
@pytest.mark.parametrize("name", ["between_barriers", "at_a_lock_in_ticks"])
def test_turns_with_no_queue_are_named(laggard, name):
    [told] = laggard.json("report", SOURCE / f"tests/bugs/lib/traces/four_ranks_{name}.lag")
    assert "turns" in [finding["kind"] for finding in told["findings"]]


@pytest.mark.xfail(reason="journal/bugs/stall_after_a_set_up_goes_unnamed.md")
@pytest.mark.skipif(not (BUILD / "clocked_trace").exists(), reason="the benchmarks were not built")
def test_a_stall_of_one_tick_is_listed(laggard):
    work = np.full((200, 4), 310_000_000)
    work[100] = [0, 320_000_000, 0, 0]
    np.save(laggard.folder / "t.npy", np.stack([work, 320_000_000 - work], 2))
    subprocess.run([BUILD / "clocked_trace", "t.npy", "--out", "t.lag", "--region-names", "solve,wait",
                    "--wait-regions", "wait", "--tick-ns", "320000000"], cwd=laggard.folder, check=True)
    assert [stall["ranks"] for stall in laggard.json("stragglers", "t.lag")] == [[1]]


def test_a_stall_from_the_first_step_is_listed_in_a_short_run(laggard):
    work = noisy(np.full((100, 64, 2), [100.0, 50]))
    work[:30, 7, 0] *= 3
    assert [episode["ranks"] for episode in laggard.json("stragglers", trace(laggard, work))] == [[7]]


def stalls_in(laggard, work):
    findings = laggard.json("report", trace(laggard, work))[0]["findings"]
    assert "periodic_work" not in [of["kind"] for of in findings]
    return [of for of in findings if of["kind"] == "stalls"]


def test_stalls_of_two_sizes_are_two_findings_beside_a_noisy_region(laggard):
    work = noisy(np.full((160, 64, 3), [100.0, 50, 2]), np.array([0.15, 0.01, 0.01]))
    work[:, :, 1] += 40 * (np.random.default_rng(2).random((160, 64)) < 0.03)
    work[np.arange(5, 160, 19), np.arange(9) * 7, 2] += 400
    assert len({of["region"] for of in stalls_in(laggard, work)} - {None}) == 2


def test_a_daemon_on_whole_hosts_is_one_finding(laggard):
    work = noisy(np.full((160, 32, 2), [100.0, 50]))
    work[:, :, 0] += 60 * (np.arange(160)[:, None] % 8 == np.array([0, 0, 3, 6]).repeat(8))
    assert [of["period"] for of in stalls_in(laggard, work)] == [8]


def test_work_is_dealt_out_to_the_lightest_ranks_first(laggard):
    work = noisy(np.tile([[60.0, 20]] * 3 + [[20, 20]] * 4 + [[20, 2]], (200, 1, 1)))
    dealt_ns = report(laggard, work)["findings"][0]["dealt_out_ns"]
    assert dealt_ns == pytest.approx(wall_ns(work) - 1e6 * work.mean(1).sum(), rel=0.05)


def test_a_plain_spell_has_a_saving_for_dealing_it_out(laggard):
    work = noisy(np.full((50, 4, 1), 20.0))
    work[20:30, 2] += 40
    assert report(laggard, work)["findings"][0]["dealt_out_ns"] == pytest.approx(300e6, rel=0.1)


def test_a_few_stalls_on_a_constant_load_are_no_lasting_change(laggard):
    work = noisy(np.full((240, 8, 1), 20.0), 0.002)
    work[:, 3] *= np.where(np.arange(240) < 120, 1.21, 1.2)[:, None]
    work[[10, 40, 70, 100], 5] += 200
    assert report(laggard, work)["change"] is None


@STILL_OPEN
@pytest.mark.skipif(SANITIZED, reason="it codes a hundred million values")
def test_the_worst_stall_is_listed_where_steps_lost_their_lists(laggard):
    laggard("simulate", "--pattern", "noisy", "--ranks", 4096, "--steps", 640, "--seed", 65, "--budget", "1MB",
            "--out", "t.lag")
    assert (631, [2249]) in [(of["first_step"], of["ranks"]) for of in laggard.json("stragglers", "t.lag")]


@pytest.mark.xfail(reason="journal/causes-that-overlap.md")
def test_a_patch_that_moves_to_the_next_rank_is_no_overload_and_drift(laggard):
    step, rank = np.ogrid[:200, :4]
    work = noisy(20 + 40 * np.exp(-((rank - step / 200) / 0.5) ** 2))[:, :, None]
    assert [bool(of["path"]) for of in report(laggard, work)["findings"]] == [True]
