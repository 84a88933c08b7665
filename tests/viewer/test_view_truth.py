"""Sets what the page claims against the true values: on every rung of the budget, in steps and in ticks,
with gaps, groups and damage. An estimate claims nothing. Any other figure must hold as it is printed."""

import json
import random
import re
import struct
from collections import Counter
from dataclasses import dataclass
from urllib.request import urlopen

import numpy as np
import pytest

from under_test import LAGGARD
from viewer_page import NS_OF_UNIT, records, serving

# Of the traces that write_rungs() in viewer_traces.cc makes.
RANKS = {"rungs": 200, "rungs_in_ticks": 200, "rungs_of_few": 8}
BLOCK_EDGES = [0, 64, 128, 192, 256, 320, 384, 512]
GAPS = [*range(20, 25), *range(208, 216)]
WORK_STEPS = range(256, 320)  # Their waits are summed over windows.
REGIONS = ["flow", "ice", "halo"]

TIME = r"[+−]?[\d.,]+ (?:ns|µs|ms|s|h)\b|0\b"
FLOAT = 3e-7  # Cells are single floats.


def parse(text):
    """The time, and half of its last digit."""
    number, _, unit = text.replace("−", "-").replace(",", "").partition(" ")
    size = NS_OF_UNIT[unit or "ns"]
    return float(number) * size, size * 10 ** -len(number.partition(".")[2]) / 2


def is_printed(text, ns, digits=3):
    shown, _ = parse(text)
    return abs(shown - ns) <= 0.5001 * 10 ** (np.floor(np.log10(max(abs(ns), 1))) + 1 - digits) + 1


def check_claim(text, ns, largest_ns=0):
    """Of "about 3 ms", "3.141 ms, exact" or "3.1 ms ±20 µs". Returns which it is."""
    about, value, exact, bound = re.search(
        rf"(about )?(?:mean )?({TIME})(?:(, exact)| ±({TIME}))?", text).groups()
    assert [bool(about), bool(exact), bool(bound)].count(True) == 1, text
    if exact:
        assert is_printed(value, ns, 4) or abs(parse(value)[0] - ns) <= FLOAT * largest_ns, (text, ns)
    if bound:
        assert abs(parse(value)[0] - ns) <= parse(bound)[0] + FLOAT * largest_ns, (text, ns)
    return "estimate" if about else "exact" if exact else "bounded"


def steps_in(text):
    first, last = re.search(r"(?:step|tick)s? (\d+)(?:–(\d+))?", text).groups()
    return range(int(first), int(last or first) + 1)


def lacking(text):
    return int((re.search(r"less (\d+) step", text) or [0, 0])[1])


@dataclass
class Run:
    url: str
    values: np.ndarray  # By step, region and rank.
    unreadable: list  # Steps whose summary is damaged.
    torn: list  # Steps in which the last tile is.

    def series(self, region):
        return self.values[:, :2].sum(axis=1) if region is None else self.values[:, region]

    def members(self, group):
        ranks = self.values.shape[2]
        return {None: slice(0, ranks), 0: slice(0, ranks * 3 // 4), 1: slice(ranks * 3 // 4, ranks)}[group]

    def shown(self, region, group, show):
        series = self.series(region)
        return series - series[:, self.members(group)].mean(axis=1, keepdims=True) * (show == "over-mean")

    def saved(self, steps, decoded):
        return [step for step in steps if step not in {*GAPS, *self.unreadable, *(self.torn if decoded else [])}]


@pytest.fixture(scope="module", params=[*RANKS, "damaged"])
def run(request, samples, tmp_path_factory):
    name = request.param if request.param in RANKS else "rungs"
    trace, unreadable, torn = samples / f"{name}.lag", [], []
    if request.param == "damaged":
        data = bytearray(trace.read_bytes())
        data[records(data)[2].body] ^= 1
        data[records(data)[1].end - 3000] ^= 1
        trace, unreadable, torn = tmp_path_factory.mktemp("damaged") / "t.lag", range(64, 128), range(64)
        trace.write_bytes(data)
    values = np.fromfile(samples / f"{name}.truth", np.int64).reshape(-1, len(REGIONS), RANKS[name])
    with serving(LAGGARD, "view", trace) as viewer:
        yield Run(viewer.url, values.astype(float), unreadable, torn)


def check_cells(page, run, draw, truth):
    caption = page.text("#fidelity")
    bound = re.search(rf"within ±({TIME})", caption)
    kinds = Counter()
    for tooltip in page.tooltips("#heatmap", [(draw.random(), draw.random()) for _ in range(12)]):
        if place := re.search(r"^rank (\d+) on \w+, \w+ (\d+)", tooltip, re.M):
            rank, step = int(place[1]), int(place[2])
            if stall := re.match(r"Stall of .* in (\w+)\n.*\nTook (.*?)(?:, in (\d+) steps)?;", tooltip):
                check_claim(stall[2], run.values[step:step + int(stall[3] or 1), REGIONS.index(stall[1]), rank].sum())
                continue
            kind = check_claim(tooltip, truth[step, rank], run.values[step].max())
            kinds[kind] += 1
            assert {"exact": "exact", "bounded": "within", "estimate": "estimates"}[kind] in caption
            if kind == "bounded":
                shown, rounding = parse(re.search(TIME, tooltip)[0])
                assert abs(shown - truth[step, rank]) <= parse(bound[1])[0] + rounding
    return kinds


def check_columns(page, run, draw, own, group):
    for tooltip in page.tooltips("#timeline", [(draw.random(), 0.5) for _ in range(3)]):
        steps = run.saved(steps_in(tooltip), decoded=group is not None)
        assert ("Gap" in tooltip) == (not steps)
        if figures := re.search(rf"mean ({TIME}), slowest ({TIME})", tooltip):
            assert is_printed(figures[1], own[steps].mean()) and is_printed(figures[2], own[steps].max()), tooltip
        if size := re.match(rf"Imbalance ({TIME}) a step", tooltip):
            assert is_printed(size[1], (own[steps].max(axis=1) - own[steps].mean(axis=1)).mean()), tooltip


def check_regions(page, run, group):
    title, tag = page.text("#regions-title p"), page.text("#regions-title .tag")
    steps = run.saved(steps_in(title), decoded=group is not None)
    assert (tag == "unknown") == (not steps)
    if not steps:
        return
    assert lacking(title) == len(steps_in(title)) - len(steps)
    own = run.series(None)[steps, run.members(group)]
    imbalance, shown = (own.max(axis=1) - own.mean(axis=1)).sum(), page.text("#regions [data-key='null'] .value")
    assert tag == "estimated" or is_printed(shown, imbalance) or (tag == "at least" and parse(shown)[0] < imbalance)


def check_slowest(page, run, own, first_rank):
    if page.text("#step .tag") == "exact":
        sums = own[steps_in(page.text("#step h2"))].sum(axis=0)
        order = np.argsort(-sums, kind="stable")[:10]
        assert page.texts("#step button .name") == [f"rank {first_rank + rank}" for rank in order]
        assert page.titles("#step button") == [f"{sums[rank]:,.0f} ns" for rank in order]


def check_sums(page, run, rank):
    title = page.text("#profile h2")
    steps = run.saved(steps_in(title), decoded=True)
    assert lacking(title) == len(steps_in(title)) - len(steps)
    for name, text in zip(page.texts("#profile .name"), page.texts("#profile .below")):
        check_claim(text, run.values[steps, REGIONS.index(name), rank].sum())


def test_random_views_claim_only_what_holds(page, run):
    draw, kinds = random.Random(run.values.size + len(run.torn)), Counter()
    # One view in each block, reaching into its neighbours, and then one of everything.
    for start, end in [*zip(BLOCK_EDGES, BLOCK_EDGES[1:]), (0, BLOCK_EDGES[-1])]:
        step = draw.randrange(start, end)
        first, last = max(0, start - draw.randrange(9)), end - 1 + draw.randrange(9)
        region, group = draw.choice([None, 0, 1, 2]), draw.choice([None, None, 0, 1])
        show, members = draw.choice(["time", "time", "over-mean"]), run.members(group)
        own = run.series(region)[:, members]
        rank = members.start + draw.choice([own[step].argmax(), own[start:end].sum(axis=0).argmax(),
                                            draw.randrange(own.shape[1])])
        view = {"region": region, "group": group, "show": show, "steps": f"{first}-{last}", "step": step, "rank": rank}
        page.open(run.url + "#" + "&".join(f"{name}={value}" for name, value in view.items() if value is not None))

        if (selected := page.text("#selected")) and "Damaged" not in selected:
            kinds[check_claim(selected.partition(": ")[2], run.series(region)[step, rank])] += 1
        check_regions(page, run, group)
        check_slowest(page, run, own, members.start)
        check_sums(page, run, rank)
        check_columns(page, run, draw, own, group)
        kinds += check_cells(page, run, draw, run.shown(region, group, show))
    assert kinds["exact"] and kinds["estimate"] and (kinds["bounded"] or run.values.shape[2] <= 10)


def cells_of(url, **fields):
    """Each decoded cell's value, step, rank and bound, which is infinite for an estimate."""
    given = "&".join(f"{name}={value}" for name, value in fields.items() if value is not None)
    reply = urlopen(f"{url}api/picture?first_step=0&first_lane=0&source=tiles&{given}").read()
    [size] = struct.unpack_from("<I", reply)
    head = json.loads(reply[4:4 + size])
    assert head["columns"] == fields["columns"]
    cells = np.frombuffer(reply[4 + size:], "<f4,<u4,<u4").reshape(fields["columns"], -1)
    column, basis = np.indices(cells.shape)[0], cells["f2"] >> 24 & 3
    bound = np.choose(basis, [np.nan, np.inf, np.array(head["errors_ns"])[column], 0])
    parts = cells["f0"], column * fields["column_steps"] + cells["f1"], cells["f2"] & 0xFFFFFF, bound
    return [part[basis > 0] for part in parts]


@pytest.mark.parametrize("steps_each, ranks_each", [(1, 1), (4, 3)])
def test_every_cell_is_within_its_own_bound(run, steps_each, ranks_each):
    steps, _, ranks = run.values.shape
    for region in (None, 0, 1, 2):
        for group, show in [(None, "time"), (None, "over-mean"), (0, "time"), (1, "over-mean")]:
            ns, step, rank, bound = cells_of(run.url, region=region, group=group, show=show, rows=ranks,
                                             row_lanes=ranks_each, columns=steps // steps_each, column_steps=steps_each)
            error = abs(ns - run.shown(region, group, show)[step, rank])
            assert (error <= bound + FLOAT * run.series(region).max(axis=1)[step]).all(), (region, group, show)
            stored = (step < BLOCK_EDGES[2]) | (np.isin(step, WORK_STEPS) & (region != 2))
            assert np.isfinite(bound[stored]).all() and not np.isin(step, GAPS).any()
