"""info, windows, slowest, export and verify on traces whose true values are known."""

import csv
import io
import json
import resource

import numpy as np
import pytest

KINDS = ["plain", "widened", "gaps", "levels", "names", "coupled"]


def truth_of(laggard, trace):
    """By step, rank and region."""
    info = laggard.json("info", trace)[0]
    values = np.fromfile(trace.with_suffix(".truth"), np.int64)
    return values.reshape(-1, len(info["regions"]), info["ranks"]).transpose(0, 2, 1)


def grid_of(truth, record):
    return truth[record["first_step"]:record["first_step"] + record["steps"]].sum(axis=0)


def export_npy(laggard, trace, *selection):
    laggard("export", trace, "--out", "values.npy", *selection)
    return np.load(laggard.folder / "values.npy")


@pytest.mark.parametrize("kind", KINDS)
def test_npy_has_a_plane_within_the_bounds_for_each_window(laggard, samples, kind):
    trace = samples / f"{kind}.lag"
    truth, windows, planes = truth_of(laggard, trace), laggard.json("windows", trace), export_npy(laggard, trace)
    assert planes.shape == (len(windows), *truth.shape[1:])
    for window, plane in zip(windows, planes):
        if window["state"] == "gap":
            assert window["reason"] and np.isnan(plane).all()
            continue
        grid = grid_of(truth, window)
        error = np.abs(plane - grid).max(axis=0)
        assert (error <= 0.02 * grid.max()).all()
        assert (error <= (window["region_error"] or 1) * grid.max(axis=0)).all()


@pytest.mark.parametrize("kind", KINDS)
def test_every_list_is_there_once_and_exact(laggard, samples, kind):
    trace = samples / f"{kind}.lag"
    truth, regions = truth_of(laggard, trace), laggard.json("info", trace)[0]["regions"]
    names = [region["name"] for region in regions]
    work = [region["kind"] == "work" for region in regions]
    spans = []
    for window in laggard.json("windows", trace):
        if window["state"] == "saved":
            spans.append((window["first_step"], window["steps"]))
            if window["steps"] > 1 and window["step_lists"]:
                spans += [(window["first_step"] + i, 1) for i in range(window["steps"])]

    lists = laggard.json("slowest", trace) + laggard.json("slowest", trace, "--total")
    expected = [(*span, name) for span in spans for name in names] + [(*span, None) for span in spans]
    assert [(entry["first_step"], entry["steps"], entry["region"]) for entry in lists] == expected
    for entry in lists:
        grid = grid_of(truth, entry)
        column = grid[:, work].sum(axis=1) if entry["region"] is None else grid[:, names.index(entry["region"])]
        ranks = np.argsort(-column, kind="stable")[:10]
        assert (entry["ranks"], entry["ns"], entry["sum_ns"]) == (ranks.tolist(), column[ranks].tolist(), column.sum())


def test_gaps_are_shown_with_their_causes(laggard, samples):
    gaps = [w for w in laggard.json("windows", samples / "gaps.lag") if w["state"] == "gap"]
    assert [(w["first_step"], w["steps"], w["reason"]) for w in gaps] == [
        (0, 1, "missing"), (3, 2, "missing"), (12, 500, "process_died"), (512, 30, "budget")]
    for command in ("windows", "slowest"):
        assert "gap: a process died (ranks 4-5)" in laggard(command, samples / "gaps.lag").stdout
    info = laggard.json("info", samples / "gaps.lag")[0]
    assert (info["state"], info["saved_steps"], info["gap_steps"]) == ("interrupted", 9, 533)


def test_every_reader_gives_the_time_and_the_kind_of_each_window(laggard, samples):
    trace, ms = samples / "coupled.lag", 1_000_000
    windows = laggard.json("windows", trace, "--steps", "3-10")
    times = [(w.get("cut"), w["begin_ns"] // ms, w["wall_ns"] // ms) for w in windows]
    assert times == [("steps", 3000, 1000), ("clock", 4000, 100), ("clock", 4100, 100), (None, 4200, 200),
                     ("clock", 4400, 100), ("clock", 4500, 100), ("steps", 4600, 128_000)]
    assert {(s["cut"], s["begin_ns"]) for s in laggard.json("slowest", trace, "--steps", "5")} == {("clock", 4100 * ms)}
    rows = csv.DictReader(io.StringIO(laggard("export", trace, "--times", "--ranks", "0", "--regions", "0").stdout))
    assert [(r["cut"] or None, int(r["begin_ns"]) // ms, int(r["wall_ns"]) // ms) for r in rows][3:10] == times
    lines = laggard("export", trace, "--times", "--format", "jsonl", "--steps", "5-6").stdout.splitlines()
    assert {json.loads(line)["begin_ns"] for line in lines} == {4100 * ms, 4200 * ms}
    for command in ("info", "windows", "slowest"):
        assert "ticks of 100 ms in 4-9" in laggard(command, trace).stdout
    assert "0:04.100" in laggard("windows", trace).stdout and "0:04.100" in laggard("slowest", trace).stdout


def test_info_names_groups_departures_disputes_and_whereabouts(laggard, samples):
    text = laggard("info", samples / "coupled.lag").stdout
    for words in ("ocean: 40 ranks (0-19,40-59)", "ranks 36-39 finished after tick 8",
                  "rank 1 has been in solve for 90.0 s; ranks 0,2-19,40-59 wait in halo",
                  "solve  (inside step)  (cg.c:7)  (some ranks marked it as a wait)"):
        assert words in text


def test_a_group_has_lists_and_sums_of_its_own(laggard, samples):
    trace = samples / "coupled.lag"
    truth = truth_of(laggard, trace)
    for selection, columns in ((["--regions", "halo"], [1]), (["--total"], [0, 2])):
        lists = laggard.json("slowest", trace, "--group", "ice", *selection)
        assert len(lists) == 10
        for entry in lists:
            values = grid_of(truth, entry)[:, columns].sum(axis=1)
            assert len(entry["ranks"]) == 10 and set(entry["ranks"]) <= set(range(20, 40))
            assert np.abs(values[entry["ranks"]] - entry["ns"]).max() <= entry["error_ns"]
            assert np.abs(np.sort(values[20:40])[:-11:-1] - entry["ns"]).max() <= entry["error_ns"]
            assert abs(values[20:40].sum() - entry["sum_ns"]) <= 20 * entry["error_ns"]
    assert export_npy(laggard, trace, "--group", "ocean", "--ranks", "10-44").shape[1] == 15
    assert "no group 'land'" in laggard("slowest", trace, "--group", "land", status=1).stderr


def test_csv_and_json_lines_hold_the_selection_with_honest_errors(laggard, samples):
    trace, selection = samples / "gaps.lag", ["--steps", "2-8", "--ranks", "17-,3", "--regions", "ice,advect"]
    truth = truth_of(laggard, trace)
    lines = laggard("export", trace, "--format", "jsonl", *selection).stdout.splitlines()
    records = [json.loads(line) for line in lines]
    rows = csv.DictReader(io.StringIO(laggard("export", trace, *selection).stdout))
    assert [{k: v for k, v in row.items() if v} for row in rows] == [{k: str(v) for k, v in r.items()} for r in records]

    assert [r for r in records if "gap" in r] == [{"first_step": 3, "steps": 2, "gap": "missing"}]
    values = [r for r in records if "gap" not in r]
    assert [(r["first_step"], r["rank"], r["region"]) for r in values] == [
        (step, rank, region) for step in (2, 5, 6, 7, 8) for rank in (3, 17, 18, 19) for region in ("ice", "advect")]
    for r in values:
        assert abs(r["ns"] - truth[r["first_step"], r["rank"], {"advect": 0, "ice": 2}[r["region"]]]) <= r["error_ns"]
        assert r["host"] == f"host{r['rank'] // 8}"
    planes = export_npy(laggard, trace, *selection)
    assert planes[~np.isnan(planes)].tolist() == [r["ns"] for r in values]


def test_names_stay_text(laggard, samples):
    trace = samples / "names.lag"
    names = [region["name"] for region in laggard.json("info", trace)[0]["regions"]]
    assert names == ["=1+2", 'a,"b";@c', "line\nbreak\x1b[31m", "caf\\xe9", "café", "<i>"]
    rows = csv.DictReader(io.StringIO(laggard("export", trace, "--steps", "0").stdout))
    assert [row["region"] for row in rows][:3] == ["'=1+2", "a,\"b\";'@c", "line\\x0abreak\\x1b[31m"]
    for command in ("info", "slowest"):
        assert "line\\x0abreak\\x1b[31m" in laggard(command, trace).stdout
    for name in names:
        assert {entry["region"] for entry in laggard.json("slowest", trace, "--regions", name)} == {name}


def test_perfetto_slices_are_the_values_and_never_overlap(laggard, samples):
    timeline = json.loads(laggard("export", samples / "gaps.lag", "--format", "perfetto", "--ranks", "9").stdout)
    assert "laid out from durations" in timeline["otherData"]["timeline"]
    slices = [event for event in timeline["traceEvents"] if event["ph"] == "X"]
    own = [(round(s["ts"] * 1000), round(s["dur"] * 1000)) for s in slices if "cat" in s]
    values = export_npy(laggard, samples / "gaps.lag", "--ranks", "9")
    assert [ns for _, ns in own] == values[values > 0].tolist()
    assert all(start + ns <= later for (start, ns), (later, _) in zip(own, own[1:]))
    assert [s["name"] for s in slices if "cat" not in s][:3] == ["gap: missing", "step 1", "step 2"]


def test_a_run_without_steps_reads_as_empty(laggard, samples):
    trace = samples / "empty.lag"
    assert laggard.json("windows", trace) == laggard.json("slowest", trace) == []
    assert export_npy(laggard, trace).shape == (0, 3, 0)
    assert "0 saved" in laggard("info", trace).stdout


def test_export_replaces_nothing_and_leaves_nothing_when_it_fails(laggard, samples):
    kept = laggard.folder / "kept.csv"
    kept.write_text("mine")
    assert "exists already" in laggard("export", samples / "plain.lag", "--out", kept, status=1).stderr
    assert laggard("export", samples / "plain.lag", "--format", "npy", "--out", "/dev/null").stdout == ""
    small_disk = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))}
    assert laggard("export", samples / "plain.lag", "--out", "new.csv", status=None, **small_disk).returncode != 0
    assert list(laggard.folder.iterdir()) == [kept] and kept.read_text() == "mine"


def test_damage_is_named_and_the_other_block_stays_readable(laggard, samples):
    assert laggard.json("verify", samples / "plain.lag", "--decode")[0]["intact"]
    damaged = bytearray((samples / "plain.lag").read_bytes())
    second_block = damaged.rindex(b"LAGREC", 0, damaged.rindex(b"LAGREC"))
    damaged[second_block - 1] ^= 1
    (laggard.folder / "t.lag").write_bytes(damaged)

    assert "cannot read steps 0-63" in laggard("verify", "t.lag", status=1).stdout
    assert "cannot read steps 0-63" in laggard("export", "t.lag", "--out", "all.npy", status=1).stderr
    after = ["--steps", "64-"]
    assert laggard("export", "t.lag", *after).stdout == laggard("export", samples / "plain.lag", *after).stdout


@pytest.mark.parametrize("command", ["info", "windows", "slowest", "export", "report", "stragglers"])
def test_every_reader_names_a_cut_or_a_changed_manifest_and_fails(laggard, samples, command):
    intact = (samples / "plain.lag").read_bytes()
    end = intact.rindex(b"LAGREC")
    changed = [intact[:at] + bytes([intact[at] ^ 1]) + intact[at + 1:]
               for at in (intact.rindex(b"LAGREC", 0, end) + 60, end + 10, len(intact) - 1)]
    for damaged in (intact[:len(intact) // 2], intact[:end], *changed):
        (laggard.folder / "t.lag").write_bytes(damaged)
        assert "warning: t.lag" in laggard(command, "t.lag", status=1).stderr


@pytest.mark.parametrize("words, complaint", [
    (["--ranks", "40"], "within 0-39"),
    (["--steps", "70"], "has 70 steps"),
    (["--steps", "5..9"], "100-199"),
    (["--regions", "advection"], "no region 'advection'"),
    (["--format", "xls"], "csv, jsonl, npy, perfetto, weights or costs"),
])
def test_a_bad_selection_is_refused(laggard, samples, words, complaint):
    assert complaint in laggard("export", samples / "plain.lag", *words, status=1).stderr


def test_an_exported_csv_replays_to_the_same_values(laggard, samples):
    laggard("export", samples / "plain.lag", "--ranks", "0-6", "--steps", "5-9", "--out", "t.csv")
    laggard("replay", "t.csv", "--out", "t.lag")
    assert laggard.json("info", "t.lag")[0]["regions"] == laggard.json("info", samples / "plain.lag")[0]["regions"]
    assert [window["label"] for window in laggard.json("windows", "t.lag")] == [5, 6, 7, 8, 9]
    before = [int(row["ns"]) for row in csv.DictReader(io.StringIO((laggard.folder / "t.csv").read_text()))]
    assert export_npy(laggard, "t.lag").ravel().tolist() == before


def test_npy_is_the_same_through_a_pipe(laggard, samples):
    for kind, selection in [("gaps", ["--regions", "2,0"]), ("levels", ["--ranks", "3,70-250", "--steps", "2-6"])]:
        laggard("export", samples / f"{kind}.lag", "--out", f"{kind}.npy", *selection)
        piped = laggard("export", samples / f"{kind}.lag", "--format", "npy", *selection, text=False).stdout
        assert piped == (laggard.folder / f"{kind}.npy").read_bytes()


def test_info_gives_the_shape_of_a_selection(laggard, samples):
    trace, selection = samples / "plain.lag", ["--steps", "1-3", "--ranks", "0,2", "--regions", "1"]
    selected = laggard.json("info", trace, *selection)[0]["selected"]
    assert (selected["windows"], selected["ranks"], selected["regions"]) == export_npy(laggard, trace, *selection).shape
