"""Counts and the time for each unit in the viewer, against the arrays that were replayed."""

import json
import re
import struct
from urllib.error import HTTPError
from urllib.request import urlopen

import numpy as np
import pytest

from viewer_page import duration, serving

STEPS, RANKS, HEAVY, SLOW, EMPTY, GAP = 100, 50, 7, 40, 20, 30
NONE, ESTIMATE, BOUNDED, EXACT = range(4)


def replay(laggard, *flags):
    """One rank has twice the cells, one takes twice as long for each, and one has none."""
    random = np.random.default_rng(1)
    cells = np.repeat(random.integers(5000, 6000, (STEPS // 20, RANKS)), 20, axis=0).astype(float)
    cells[:, HEAVY], cells[:, EMPTY], cells[GAP] = 12_345, 0, np.nan
    seconds = cells[:, :, None] * [200e-9, 50e-9] * random.uniform(0.99, 1.01, (STEPS, RANKS, 2))
    seconds[:, SLOW] *= 2
    np.save(laggard.folder / "in.npy", seconds)
    np.save(laggard.folder / "cells.npy", cells)
    np.save(laggard.folder / "sent.npy", cells * 1e6)
    laggard("replay", "in.npy", "--counts", "<b>bytes=sent.npy", "--counts", "cells=cells.npy", "--tile-ranks", 32,
            "--region-names", "advect,ice", *flags, "--out", "t.lag")
    return cells


@pytest.fixture(scope="module")
def counted(module_laggard):
    cells = replay(module_laggard)
    with serving(module_laggard, "view", module_laggard.folder / "t.lag") as viewer:
        yield viewer.url, cells


def picture(url, fields):
    """Each step's bound, and each cell's value and what that rests on."""
    whole = f"first_step=0&columns={STEPS}&column_steps=1&first_lane=0&rows={RANKS}&row_lanes=1"
    reply = urlopen(f"{url}api/picture?{whole}&{fields}").read()
    [size] = struct.unpack_from("<I", reply)
    words = np.frombuffer(reply[4 + size:], "<u4").reshape(STEPS, RANKS, 3)
    return np.array(json.loads(reply[4:4 + size])["errors_ns"]), words.view("<f4")[..., 0], words[..., 2] >> 24 & 3


def test_every_cell_of_a_count_is_as_sure_as_it_says(counted):
    url, cells = counted
    bounds, values, basis = picture(url, "show=count&count=1")
    assert (basis[GAP] == NONE).all() and (np.delete(basis, GAP, 0) >= BOUNDED).all()
    assert (basis == EXACT).sum() == 10 * (STEPS - 1) and (values == cells)[basis == EXACT].all()
    assert (abs(values - cells) <= bounds[:, None])[basis == BOUNDED].all() and bounds.max() <= 0.02 * 12_345
    for fields in ("show=count", "show=per-unit&count=2"):
        with pytest.raises(HTTPError, match="400"):
            picture(url, fields)


@pytest.mark.parametrize("budget", ["1GB", "6kB"])
def test_the_time_for_each_unit_tells_a_slow_rank_from_a_heavy_one(laggard, budget):
    cells = replay(laggard, "--budget", budget)
    widths = [of["steps"] for of in laggard.json("windows", "t.lag")]
    assert (max(widths) > 1) == (budget != "1GB")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        for region, ns in (("&region=0", 200), ("", 250)):
            _, values, basis = picture(viewer.url, f"show=per-unit&count=1{region}")
            assert (basis == np.where(cells > 0, ESTIMATE, NONE)).all()
            true_ns = np.where(np.arange(RANKS) == SLOW, 2 * ns, ns)
            assert (abs(values / true_ns - 1) < 0.15)[cells > 0].all()
        _, values, basis = picture(viewer.url, "show=count&count=1")
    assert (np.delete(values[:, HEAVY], GAP) == 12_345).all()
    assert ((basis[:, HEAVY] == ESTIMATE) == (np.repeat(widths, widths) > 1)).all()


def test_a_slow_rank_stands_out_beside_one_with_ten_times_the_count(laggard):
    cells = np.random.default_rng(1).integers(5000, 6000, (1, RANKS)).repeat(STEPS, 0)
    cells[:, HEAVY], cells[:, SLOW] = 55_000, 5000
    np.save(laggard.folder / "in.npy", (cells * np.where(np.arange(RANKS) == SLOW, 400e-9, 200e-9))[:, :, None])
    np.save(laggard.folder / "cells.npy", cells)
    laggard("replay", "in.npy", "--counts", "cells=cells.npy", "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        _, values, basis = picture(viewer.url, "show=per-unit&count=0")
    assert (basis == ESTIMATE).all() and (values.argmax(axis=1) == SLOW).all()


def test_a_menu_gives_the_keys_back_after_a_choice(page, counted):
    page.open(counted[0]).each("#count", "node.focus()")
    assert page.click("#count [value='count 1']").press("o").link()["order"] == "slowness"


def test_a_large_count_has_six_digits_and_is_not_called_exact(laggard, page):
    np.save(laggard.folder / "in.npy", np.ones((4, 2, 1)))
    np.save(laggard.folder / "flops.npy", np.full((4, 2), 123_456_000_000))
    laggard("replay", "in.npy", "--counts", "flops=flops.npy", "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        page.open(viewer.url + "#show=count&count=flops&step=3&rank=0")
        assert page.text("#selected") == "In step 3: flops = 123.456 billion, rounded"


def test_the_page_pictures_counts(page, counted, url):
    def row(rank):
        return 0.505, (rank + 0.5) / RANKS

    assert page.open(url).shown_text("#count") == ""
    assert "show=count" in page.open(url + "#show=count").text("#notice")

    page.open(counted[0] + f"#region=advect&show=count&count=cells&step=3&rank={HEAVY}")
    assert page.text("#heat-title") == "Count of cells" and page.text("#scale-high") == "12,345"
    assert page.text("#selected") == "In step 3: cells = 12,345, exact"
    shown, bound = re.match(r"cells = ([\d,]+) ±(\d+)", page.hover(*row(counted[1][50, :EMPTY].argmin()))).groups()
    assert abs(int(shown.replace(",", "")) - counted[1][50, :EMPTY].min()) <= int(bound) <= 250
    assert page.brightness(*row(HEAVY)) > page.brightness(*row(SLOW))

    assert page.click("#count [value='per-unit 1']").link().items() >= {"show": "per-unit", "count": "1"}.items()
    assert duration(page.hover(*row(SLOW))) == pytest.approx(400, rel=0.1)
    assert duration(page.hover(*row(HEAVY))) == pytest.approx(200, rel=0.1)
    assert page.brightness(*row(SLOW)) > page.brightness(*row(HEAVY))

    assert page.click("#count [value='count 0']").text("#selected").startswith("In step 3: <b>bytes = 12.3")
    assert "count" not in page.click("#show-time").link() and page.each("#count", "node.value") == [""]
