"""The command line, Python and the viewer give the same figures of seeded runs, and those are the true ones."""

import io
import json
import os
import re
import struct
from urllib.request import urlopen

import numpy as np
import pandas as pd
import pytest

from random_runs import Run

SEEDS = range(int(os.environ.get("FIRST_SEED", 0)), int(os.environ.get("END_SEED", 14)))


def viewer_of(laggard, trace):
    url = laggard.start("view", trace).stdout.readline().strip()
    return lambda question: json.load(urlopen(f"{url}api/{question}"))


def spans(frame):
    return [slice(first, first + steps) for first, steps in zip(frame["first_step"], frame["steps"])]


def require_true_values(run, trace):
    truth = run.ns[:, :, [run.names.index(name) for name in trace.regions if name in run.names]]
    named = [name for name in trace.regions if name in run.names]
    windows = trace.windows()
    assert windows["first_step"].iloc[-1] + windows["steps"].iloc[-1] == len(truth)
    for each_step, true in [(False, np.array([truth[of].sum(axis=0) for of in spans(windows)])), (True, truth)]:
        values, errors = (ask(regions=named, each_step=each_step) for ask in (trace.values, trace.errors))
        assert not (np.abs(values - true) > errors).any()
    assert trace.ends.tolist() == np.minimum(run.ends, trace.steps).tolist()
    is_absent = windows["first_step"].to_numpy()[:, None] >= trace.ends
    for ask in (trace.values, trace.errors):
        assert not np.nan_to_num(ask())[is_absent].any()
        assert not np.nan_to_num(ask(each_step=True))[np.arange(trace.steps)[:, None] >= trace.ends].any()
    summary = trace.summary(regions=named).dropna()
    for of, row in zip(spans(summary), summary.itertuples()):
        line = run.ns[of, :, run.names.index(row.region)].sum(axis=0)
        assert (row.sum_ns, row.max_ns, row.slowest_rank) == (line.sum(), line.max(), line.argmax())
        running = (np.clip(run.ends, of.start, of.stop) - of.start).sum() / (of.stop - of.start)
        assert row.mean_ns == pytest.approx(line.sum() / running) and row.mean_ns <= row.max_ns * (1 + 1e-9)


def require_same_in_python_and_commands(laggard, path, trace):
    def known(window):
        return {name: value for name, value in window.items() if value is not None}

    frame = trace.windows().astype(object)
    assert list(map(known, frame.where(frame.notna(), None).to_dict("records"))) == list(
        map(known, laggard.json("windows", path)))
    rows = pd.read_csv(io.StringIO(laggard("export", path, "--ranks", 1).stdout)).dropna(subset="ns")
    saved = (trace.windows()["state"] == "saved").to_numpy()
    np.testing.assert_array_equal(rows["ns"], trace[:, 1][saved].ravel())
    np.testing.assert_array_equal(rows["error_ns"], trace.errors(ranks=1)[saved].ravel())
    assert trace.slowest()[["first_step", "steps", "rank", "ns"]].values.tolist() == [
        [of["first_step"], of["steps"], *pair] for of in laggard.json("slowest", path)
        for pair in zip(of["ranks"], of["ns"]) if "error_ns" not in of]
    assert trace.report() == laggard.json("report", path)[0]


def require_same_in_viewer(ask, trace, random):
    assert ask("report") == trace.report()
    summary = trace.summary().dropna()
    for row in summary.iloc[random.integers(len(summary), size=20)].itertuples():
        step = ask(f"step?step={row.first_step + row.steps - 1}&region={trace.regions.index(row.region)}")
        assert (step["first_step"], step["steps"], step["exact"]) == (row.first_step, row.steps, True)
        assert (step["ranks"][0], step["ns"][0]) == (row.slowest_rank, row.max_ns)
        assert step["mean_ns"] == pytest.approx(row.mean_ns)
    for rank in {int(random.integers(trace.ranks)), int(trace.ends.argmin()), int(trace.ends.argmax())}:
        require_same_profile(ask, trace, rank)


def require_same_profile(ask, trace, rank):
    """A profile stops where the rank or its peers end, so several may be needed to cover the rank's life."""
    group = next((ranks for ranks in trace.groups.values() if rank in ranks and len(ranks) > 1), range(trace.ranks))
    ends = trace.ends[rank], max(trace.ends[peer] for peer in group if peer != rank)
    edges, first = np.append(trace.windows()["first_step"], trace.steps), 0
    while first < ends[0]:
        profile = ask(f"process?rank={rank}&steps={first}-{trace.steps - 1}")
        end = min(end for end in ends if end > first)
        steps = slice(first, int(max(edges[edges <= end].max(), edges[edges > first].min())))
        assert (profile["first_step"], profile["steps"]) == (first, steps.stop - first)
        values, errors = (np.nansum(of(steps, rank), axis=0) for of in (trace.values, trace.errors))
        for region in profile["regions"]:
            column = region["region"]
            assert (region["ns"], region["error_ns"]) == pytest.approx((values[column], errors[column]))
        first = steps.stop
    assert np.nansum(trace.values(ranks=rank)) == pytest.approx(np.nansum(trace.values(slice(0, first), rank)))


@pytest.mark.parametrize("seed", SEEDS)
def test_every_reader_gives_the_true_figures(laggard, package, seed):
    run = Run(seed)
    path = run.record(laggard)
    trace = package.open(path)
    if not run.in_ticks:
        require_true_values(run, trace)
    require_same_in_python_and_commands(laggard, path, trace)
    require_same_in_viewer(viewer_of(laggard, path), trace, np.random.default_rng(seed))


def records_of(data):
    """Where each record's header, manifest and body begin."""
    for found in re.finditer(b"LAGREC", data):
        manifest_bytes, body_bytes = struct.unpack_from("<II", data, found.start() + 16)
        yield [found.start() + 8, found.start() + 56] + [found.start() + 56 + manifest_bytes] * (body_bytes > 0)


def answers_about(trace, steps):
    names = sorted(set(trace.regions) & {"flow", "ice", "chemistry", "halo"})
    report = trace.report(steps)
    return {"hosts": trace.hosts, "groups": {name: ranks.tolist() for name, ranks in trace.groups.items()},
            "values": trace.values(steps, None, names).tobytes(), "errors": trace.errors(steps, None, names).tobytes(),
            "summary": trace.summary(steps, names).to_csv(), "lists": trace.slowest(steps, None, names).to_csv(),
            "report": [report[name] for name in ("imbalance_ns", "load_balance", "saved_steps")],
            "findings": [(of["kind"], of["ranks"], of["region"]) for of in report["findings"]]}


@pytest.mark.filterwarnings("ignore:.*(damaged|lost|stops)")
@pytest.mark.parametrize("seed", [0, 14, 21, 28, 35])
def test_damage_to_a_record_changes_no_answer_about_the_other_steps(laggard, package, seed):
    path = Run(seed).record(laggard)
    data, sound = path.read_bytes(), package.open(path)
    blocks = [slice(first, first + 16) for first in range(24, sound.steps - 16, 64)]
    expected = [answers_about(sound, steps) for steps in blocks]
    for at in (at for parts in records_of(data) for at in parts):
        damaged = laggard.folder / f"{at}.lag"
        damaged.write_bytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1:])
        trace, lost = package.open(damaged), 0
        for steps, answers in zip(blocks, expected):
            try:
                is_lost = (trace.windows(steps)["reason"] == "damaged").any() or trace.summary(steps).empty
            except package.Error:
                is_lost = True
            lost += is_lost
            assert is_lost or answers_about(trace, steps) == answers, (at, steps)
        assert lost <= 2, at  # The steps that are asked about may lie in two blocks.


@pytest.mark.parametrize("seed", [0, 42])
def test_an_export_replays_with_its_finished_ranks(laggard, package, seed):
    path = Run(seed).record(laggard)
    laggard("export", path, "--out", "t.csv")
    laggard("replay", "t.csv", "--out", "again.lag")
    first, again = package.open(path), package.open(laggard.folder / "again.lag")
    assert again.info["departures"] == first.info["departures"] != []
    assert again.report()["load_balance"] == pytest.approx(first.report()["load_balance"], abs=0.01)
