"""The Python package, against the command line's answers."""

import io
import multiprocessing
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest


@pytest.mark.parametrize("key", [
    np.s_[:], np.s_[3], np.s_[-1, -1, -1], np.s_[2:5, 70:170:7], np.s_[:, ::-1, 1:], np.s_[:, [300, 2, 2, 90]],
    np.s_[..., 0], np.s_[4:4], np.s_[:, []], np.s_[:, :, []], np.s_[5:99, np.arange(333) % 2 == 0], np.s_[:, :, [2, 2]],
])
def test_slices_work_as_in_numpy(package, laggard, samples, key):
    laggard("export", samples / "levels.lag", "--out", "all.npy")
    got, expected = package.open(samples / "levels.lag")[key], np.load(laggard.folder / "all.npy")[key]
    assert got.shape == expected.shape and (got == expected).all()


def test_values_and_errors_match_the_export(package, laggard, samples):
    trace = package.open(samples / "gaps.lag")
    rows = pd.read_csv(io.StringIO(laggard("export", samples / "gaps.lag", "--ranks", "7", "--regions", "halo").stdout))
    np.testing.assert_array_equal(trace[:, 7, "halo"], rows["ns"])
    np.testing.assert_array_equal(trace.errors(ranks=7, regions=["halo"])[:, 0], rows["error_ns"])
    assert trace.windows()["first_step"].tolist() == rows["first_step"].tolist()
    assert trace.windows()["reason"].dropna().tolist() == rows["gap"].dropna().tolist()
    assert trace.info == laggard.json("info", samples / "gaps.lag")[0]
    assert trace.hosts[7:9] == ["host0", "host1"] and trace.ended and not trace.refresh()


@pytest.mark.parametrize("total", [False, True])
def test_lists_match_the_command_line(package, laggard, samples, total):
    frame = package.open(samples / "widened.lag").slowest(slice(2, 12), range(5, 20), total=total)
    lists = laggard.json("slowest", samples / "widened.lag", "--steps", "2-11", "--ranks", "5-19", *["--total"] * total)
    assert frame[["first_step", "steps", "rank", "ns"]].values.tolist() == [
        [entry["first_step"], entry["steps"], *pair] for entry in lists for pair in zip(entry["ranks"], entry["ns"])]


def test_summaries_count_each_step_once_and_show_gaps(package, samples):
    truth = np.fromfile(samples / "widened.truth", np.int64).reshape(-1, 3, 25)
    ice = package.open(samples / "widened.lag").summary(regions="ice")
    assert ice["steps"].tolist() == [1] * 10 + [8, 8, 1]
    assert ice["sum_ns"].sum() == truth[:, 2].sum()
    assert ice["load_balance"][0] == pytest.approx(truth[0, 2].mean() / truth[0, 2].max())
    assert ice["slowest_rank"][0] == truth[0, 2].argmax()
    total = package.open(samples / "gaps.lag").summary(total=True)
    assert total.loc[total["load_balance"].isna(), "first_step"].tolist() == [0, 3, 12, 512]


@pytest.mark.parametrize("kind", ["gaps", "widened", "coupled"])
def test_windows_match_the_command_line(package, laggard, samples, kind):
    def known(window):
        return {name: value for name, value in window.items() if value is not None}

    frame = package.open(samples / f"{kind}.lag").windows().astype(object)
    rows = frame.where(frame.notna(), None).to_dict("records")
    assert list(map(known, rows)) == list(map(known, laggard.json("windows", samples / f"{kind}.lag")))


def test_a_group_selects_ranks_and_has_its_own_figures(package, samples):
    trace = package.open(samples / "coupled.lag")
    assert trace.groups["ice"].tolist() == list(range(20, 40))
    ice = trace.values(slice(4), regions="solve", group="ice")
    assert (ice == trace[:4, 20:40, "solve"]).all()
    summary = trace.summary(slice(4), "solve", group="ice")
    assert summary["mean_ns"].tolist() == pytest.approx(ice.mean(axis=1))
    assert summary["slowest_rank"].tolist() == (20 + ice.argmax(axis=1)).tolist()
    assert trace.interference(group="ice").values.tolist() == [[8, 2, [20], 5000, 0]]
    with pytest.raises(KeyError, match="ocean"):
        trace.slowest(group="land")


def test_inclusive_times_follow_the_tree_of_regions(package, samples):
    trace = package.open(samples / "coupled.lag")
    own = trace[:4]
    assert (trace.values(slice(4), regions="step", inclusive=True) == own.sum(axis=2)).all()
    assert (trace.values(slice(4), inclusive=True)[..., 2] == own[..., 1] + own[..., 2]).all()
    tree = trace.region_tree(slice(4))
    assert tree["parent"].tolist() == [None, "solve", "step"]
    assert tree["inclusive_mean_ns"]["step"] == pytest.approx(trace.summary(slice(4))["mean_ns"].sum())
    assert trace.summary(0)["kind"].tolist() == ["work", "wait", "work"]


def test_empty_frames_keep_their_columns(package, samples):
    empty, full = package.open(samples / "empty.lag"), package.open(samples / "plain.lag")
    for name in ("windows", "slowest", "summary", "stragglers", "interference", "region_tree"):
        assert getattr(empty, name)().columns.tolist() == getattr(full, name)().columns.tolist()


def test_mistakes_raise(package, samples, tmp_path):
    trace = package.open(samples / "plain.lag")
    for key in (np.s_[70], np.s_[0, 40], np.s_[0, [1, 40]], np.s_[0, 0, 3], np.s_[::2], np.s_[0, 1.5]):
        with pytest.raises(IndexError):
            trace[key]
    with pytest.raises(KeyError, match="advection"):
        trace[0, 0, "advection"]
    with pytest.raises(package.Error, match="not a Laggard trace"):
        package.open(samples / "plain.truth")
    (tmp_path / "cut.lag").write_bytes((samples / "plain.lag").read_bytes()[:-1])
    with pytest.warns(UserWarning, match="cut off"):
        assert package.open(tmp_path / "cut.lag").steps == 70


def test_the_manuals_first_example_works_for_a_stall_in_the_first_steps(package, laggard, monkeypatch):
    ns = np.full((40, 12, 2), 1e7)
    ns[2, 7, 1] *= 5
    np.save(laggard.folder / "t.npy", ns / 1e9)
    laggard("replay", "t.npy", "--out", "run.lag")
    manual = (Path(__file__).parents[1] / "docs" / "python.md").read_text()
    monkeypatch.chdir(laggard.folder)
    names = {}
    exec(manual.split("```python")[1].split("```")[0], names)
    assert names["trace"][names["around"], 7, 1].round(-6).tolist() == [1e7, 1e7, 5e7, 1e7, 1e7, 1e7, 1e7]


def test_a_forked_child_can_read(package, samples):
    trace = package.open(samples / "levels.lag")
    total = trace[:].sum()
    child = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(int(trace[:].sum() != total)))
    child.start()
    child.join()
    assert child.exitcode == 0


def test_stragglers_and_the_report_match_the_command_line(package, laggard):
    laggard("simulate", "--pattern", "straggler", "--ranks", 50, "--steps", 130, "--out", "t.lag")
    trace = package.open(laggard.folder / "t.lag")
    absent = {"period": 0, "ongoing": False, "may_be_tracer": False}
    assert trace.stragglers().to_dict("records") == [absent | line for line in laggard.json("stragglers", "t.lag")]
    assert 110 in trace.stragglers(slice(100, None))["first_step"].tolist()
    assert trace.report() == laggard.json("report", "t.lag")[0]


def test_times_patches_and_weights_match_the_command_line(package, laggard, samples):
    path = samples / "levels.lag"
    trace = package.open(path, grid=(9, 37))
    np.testing.assert_array_equal(trace["2s-5s", "1-2x36", 0], trace[2:5, [73, 110], 0])
    assert trace["0:03", "7"].shape == (1, 1, len(trace.regions))
    laggard("export", path, "--steps", "2s-", "--grid", "9x37", "--ranks", "1-2x0-", "--out", "w.weights")
    weights = trace.weights("2s-", "1-2x0-")
    assert weights.tolist() == np.loadtxt(laggard.folder / "w.weights", int).tolist()
    work = [region["kind"] == "work" for region in trace.info["regions"]]
    assert trace.weights(regions=[*np.flatnonzero(work), *[work.index(True)] * 9]).tolist() == trace.weights().tolist()
    sums = np.nansum(trace[2:, 37:111][:, :, work], (0, 2))
    np.testing.assert_allclose(weights, 1000 * sums / sums.mean(), atol=1)
    with pytest.raises(package.Error, match="333 ranks"):
        package.open(path, grid=(10, 10))


@pytest.mark.parametrize("kind", ["widened", "gaps", "coupled"])
def test_each_step_has_a_plane_with_honest_errors(package, laggard, samples, kind):
    trace = package.open(samples / f"{kind}.lag")
    values, errors = trace.values(each_step=True), trace.errors(each_step=True)
    laggard("export", samples / f"{kind}.lag", "--each-step", "--out", "steps.npy")
    np.testing.assert_array_equal(np.load(laggard.folder / "steps.npy"), values)
    rows = pd.read_csv(io.StringIO(laggard("export", samples / f"{kind}.lag", "--each-step", "--steps", "5-10",
                                           "--ranks", "7", "--regions", "0").stdout))
    np.testing.assert_array_equal(rows[["first_step", "ns", "error_ns"]].T,
                                  [range(5, 11), values[5:11, 7, 0], errors[5:11, 7, 0]])
    np.testing.assert_array_equal(trace.values(6, 7, each_step=True), values[6, 7])

    windows = trace.windows()
    saved = np.repeat(windows["state"] == "saved", windows["steps"]).to_numpy()
    assert len(values) == trace.steps and np.isnan(values[~saved]).all()
    truth = np.fromfile(samples / f"{kind}.truth", np.int64).reshape(-1, *values.shape[:0:-1]).transpose(0, 2, 1)
    saved = np.flatnonzero(saved)
    assert (np.abs(values[saved] - truth[saved]) <= errors[saved]).all()
    assert ((errors[:5] == 0).sum(axis=1) >= 10).any()


@pytest.mark.parametrize("key", [np.s_["100000"], np.s_[:, "100000"]])
def test_absent_steps_and_ranks_in_text_are_index_errors(package, samples, key):
    with pytest.raises(IndexError):
        package.open(samples / "levels.lag")[key]
