"""Runs the decoder that docs/spec/codec-format.md and codec-stepwise.md print, so that the pages stay exact."""

import collections
import io
import re
import types

import numpy as np
import pytest

from test_summary_format import first_sections, require
from under_test import SOURCE

GOLDEN = SOURCE / "tests/traces/golden"


@pytest.fixture(autouse=True)
def floats_stay_floats():
    """The page's rule for mixed operations is that of NumPy 2."""
    np._set_promotion_state("weak")
    yield
    np._set_promotion_state("legacy")


def share(ns, ppm):
    exact = ns * ppm // 10**6
    return exact - (exact >> 40)


def page_for(laggard, trace, **given):
    """Supplies what the page leaves to its prose, for a trace of one block."""
    info, windows = laggard.json("info", trace)[0], laggard.json("windows", trace)
    regions, region_error = info["regions"], windows[0]["region_error"]
    tally = collections.defaultdict(list)
    for line in laggard.json("slowest", trace) + laggard.json("slowest", trace, "--total"):
        pairs = list(zip(line["ranks"], line["ns"]))
        tally[line["first_step"]].append(types.SimpleNamespace(sum=line["sum_ns"], list=pairs))

    def tolerance(w, r):
        maxima = [one.list[0][1] for one in tally[w][:-1]]
        return min(share(max(maxima), 20_000), share(maxima[r], round(region_error * 10**6)))

    page = dict(given, ranks=info["ranks"], R=len(regions), W=len(windows), region_bound=True, tally=tally,
                waits={r for r, region in enumerate(regions) if region["kind"] == "wait"}, tolerance=tolerance,
                np=np, F=np.float32, Fields=types.SimpleNamespace, Counter=collections.Counter, require=require)
    text = "".join((SOURCE / f"docs/spec/codec-{name}.md").read_text() for name in ("format", "waits", "stepwise"))
    for listing in re.findall(r"```python\n(.*?)```", text, re.S):
        exec(listing, page)
    return page


def decode(page, trace):
    """The values by step, rank and region, and each tile's levels."""
    sections, count, inner = first_sections(trace.read_bytes())[1:], -(-page["ranks"] // page["tile_ranks"]), []
    while sections:
        inner.append(sections[:count])
        sections, count = sections[count:], -(-count // page["fan_in"])
    centres = page["read_centres"](inner)
    values, levels = zip(*(page["read_tile"](tile, section, centres) for tile, section in enumerate(inner[0])))
    return np.concatenate(values, axis=2).transpose(1, 2, 0), levels


def exported(laggard, trace):
    return np.load(io.BytesIO(laggard("export", trace, "--format", "npy", text=False).stdout))


def test_the_page_decodes_a_golden_block_of_version_1(laggard):
    trace = GOLDEN / "tidewater.lag"
    values, _ = decode(page_for(laggard, trace, version=1, tile_ranks=256, fan_in=2), trace)
    assert np.array_equal(values, exported(laggard, trace))


def test_the_page_decodes_a_golden_block_in_the_wavelet_mode(laggard):
    trace = GOLDEN / "tidewater-2.lag"
    values, _ = decode(page_for(laggard, trace, version=2, tile_ranks=256, fan_in=2), trace)
    assert first_sections(trace.read_bytes())[1][0] == 0
    assert np.array_equal(values, exported(laggard, trace))


def test_the_page_decodes_a_golden_block_in_the_stepwise_mode(laggard):
    trace = GOLDEN / "stepwise-2.lag"
    page = page_for(laggard, trace, version=2, tile_ranks=1024, fan_in=16)
    values, (levels,) = decode(page, trace)
    assert np.array_equal(values, exported(laggard, trace))
    used = {name[0] for name in page["stream"].models}
    assert {"share", "present", "shift", "raised", "farther", "rest", "corrections"} <= used
    errors = abs(np.array(levels) - values.sum(axis=0).T).max(axis=1)
    assert all(errors <= [2.01 * sum(it.T) for it in page["facts"][:-1]])


def test_the_page_decodes_version_2_with_teams_ticks_and_light_ranks(laggard, tmp_path):
    random = np.random.default_rng(1)
    steps, ranks = 24, 200
    load = np.repeat(random.uniform(1, 2, (3, ranks)), 8, axis=0) * random.normal(1, 0.02, (steps, ranks))
    work = load * 5e7
    teams = np.repeat(work.reshape(steps, -1, 10).max(axis=2), 10, axis=1) - work
    smooth = 3e7 * (2 + np.sin(np.arange(ranks) / 20 + np.arange(steps)[:, None] // 8))
    light = np.where(np.arange(ranks) % 50 == 7, 9000 * (1 + 2 * (np.arange(steps)[:, None] == 5)), load * 4e5)
    rare = load * 7e5 * (np.arange(steps)[:, None] % 3 == 0) * (1 + (np.arange(ranks) % 9 == 0))
    rare[:, 150] *= 0.6  # Too little for a factor, so its level needs a correction.
    ticks = (load * 9e6 + random.uniform(0, 4e6, load.shape)) // 4e6 * 4e6
    truth = np.stack([work, teams, smooth, light, rare, ticks], axis=2).astype(np.int64)
    np.save(tmp_path / "in.npy", truth)
    laggard("replay", "in.npy", "--wait-regions", "1", "--tile-ranks", "120", "--out", "t.lag")

    page = page_for(laggard, "t.lag", version=2, tile_ranks=120, fan_in=16)
    values, levels = decode(page, tmp_path / "t.lag")
    assert np.array_equal(values, exported(laggard, "t.lag"))
    assert page["state"].tick == 4e6 and ("levels", "dense", 0) in page["stream"].models
    errors = abs(np.concatenate(levels, axis=1) - truth.sum(axis=0).T).max(axis=1)
    assert all(errors <= [1.01 * (3 if r == 1 else 1) * sum(page["facts"][r].T) for r in range(6)])


@pytest.mark.parametrize("mutual", [False, True])
def test_the_page_decodes_waits_for_shifts_links_and_other_tiles(laggard, tmp_path, mutual):
    random = np.random.default_rng(3)
    steps, ranks, tile = 36, 300, 150
    rank = np.arange(ranks)
    pairs = random.permuted(rank.reshape(-1, 30), axis=1).reshape(-1, 2)
    near = np.zeros(ranks, int)
    near[pairs] = pairs[:, ::-1]
    others = [rank + 1, rank - 1, near] if mutual else [rank + 1, rank + random.integers(-20, 20, ranks)]
    partners = np.array([rank, rank + tile, *others]) % ranks
    load = np.repeat(random.uniform(1, 2, (2, 3, ranks)), steps // 2, axis=0)
    work = load * random.normal(5e7, 7e5, load.shape)
    clock, waits = np.zeros((steps, ranks)), []
    for phase, awaited in enumerate([partners, partners, np.array([rank, rank - 1, rank + 1]) % ranks]):
        clock += work[:, phase]
        waits.append(clock[:, awaited].max(axis=1) - clock + 2e5)
        waits[-1][::5] *= phase < 2  # The third exchange is left out now and then.
        clock += waits[-1]
    waits.append(clock.max(axis=1, keepdims=True) - clock)
    np.save(tmp_path / "in.npy", np.dstack([work.transpose(0, 2, 1), *waits]).astype(np.int64))
    laggard("replay", "in.npy", "--wait-regions", "3-6", "--tile-ranks", tile, "--verify", "--out", "t.lag")

    page = page_for(laggard, "t.lag", version=2, tile_ranks=tile, fan_in=16)
    values, _ = decode(page, tmp_path / "t.lag")
    assert np.array_equal(values, exported(laggard, "t.lag"))
    used = {name for name, *_ in page["stream"].models}
    assert {"shift", "link", "rises on", "stride", "first stride", "moves"} <= used
