"""replay: arrays go through the whole pipeline, and come back within the bounds."""

import csv
from pathlib import Path

import numpy as np
import pytest


def timings(steps, ranks, regions):
    rng = np.random.default_rng([steps, ranks, regions])
    usual = 10 ** rng.uniform(4, 8, regions) * rng.lognormal(0, 0.2, (ranks, 1))
    values = usual * rng.lognormal(0, 0.02, (steps, ranks, regions))
    values[rng.random(values.shape) < 0.001] *= 3
    return values.astype(np.int64)


def require_faithful(laggard, trace, original):
    laggard("export", trace, "--format", "npy", "--out", "back.npy")
    back = np.load(laggard.folder / "back.npy")
    assert back.shape == original.shape
    error = np.abs(back - original)
    assert (error <= 0.02 * original.max(axis=(1, 2), keepdims=True)).all()
    assert (error <= 0.1 * original.max(axis=1, keepdims=True)).all()

    names = [region["name"] for region in laggard.json("info", trace)[0]["regions"]]
    lists = laggard.json("slowest", trace)
    assert len(lists) == len(original) * len(names)
    for entry in lists:
        column = original[entry["first_step"], :, names.index(entry["region"])]
        slowest = np.argsort(-column, kind="stable")[:10]
        assert (entry["ranks"], entry["ns"]) == (slowest.tolist(), column[slowest].tolist())


@pytest.mark.parametrize("shape", [(1, 1, 1), (70, 7, 3), (200, 100, 5), (5, 2051, 4), (3, 12, 1024)])
def test_values_come_back(laggard, tmp_path, shape):
    original = timings(*shape)
    np.save(tmp_path / "in.npy", original)
    laggard("replay", "in.npy", "--out", "t.lag")
    require_faithful(laggard, "t.lag", original)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["back.npy", "in.npy", "t.lag"]


def test_values_of_hours_beside_nanoseconds_fill_the_rings_many_times(laggard, tmp_path):
    original = timings(450, 20, 3)
    original[100:300, 3, 0] = 2**47 - 1
    original[:, :, 1] = 1
    np.save(tmp_path / "in.npy", original)
    laggard("replay", "in.npy", "--out", "t.lag", "--hosts", 3, "--uneven", "--tile-ranks", 4, "--fan-in", 2)
    require_faithful(laggard, "t.lag", original)


@pytest.mark.parametrize("dtype, order", [("<u4", "C"), (">i8", "F"), ("<i2", "F"), ("<f8", "C"), (">f4", "C")])
def test_every_layout_gives_the_same_values(laggard, tmp_path, dtype, order):
    original = timings(4, 13, 3) % 30_000
    stored = original / 1e9 if "f" in dtype else original
    np.save(tmp_path / "in.npy", stored.astype(dtype, order=order))
    laggard("replay", "in.npy", "--out", "t.lag")
    require_faithful(laggard, "t.lag", original)


def test_regions_keep_their_names_kinds_and_order(laggard, tmp_path):
    np.save(tmp_path / "in.npy", timings(2, 3, 5))
    laggard("replay", "--region-names", "z,y,x,w,v", "--wait-regions", "y,3-4", "in.npy", "--out", "t.lag")
    regions = laggard.json("info", "t.lag")[0]["regions"]
    assert [(region["name"], region["kind"]) for region in regions] == [
        ("z", "work"), ("y", "wait"), ("x", "work"), ("w", "wait"), ("v", "wait")]


def hosts_of(laggard, trace):
    rows = csv.DictReader(laggard("export", trace, "--format", "csv", "--steps", "0").stdout.splitlines())
    return [row["host"] for row in rows]


def test_hosts_and_clock_are_never_invented(laggard, tmp_path):
    np.save(tmp_path / "in.npy", timings(3, 4, 1))
    (tmp_path / "hosts").write_text("# Dealt in turn\r\nb\r\na\r\nb\r\na\r\n")
    for name, flags, hosts in [("none.lag", [], [""] * 4),
                               ("count.lag", ["--hosts", 2], ["sim0", "sim0", "sim1", "sim1"]),
                               ("file.lag", ["--host-file", "hosts"], ["b", "a", "b", "a"])]:
        laggard("replay", "in.npy", "--out", name, *flags)
        assert hosts_of(laggard, name) == hosts
    assert not laggard.json("windows", "none.lag")[0].get("end_unix_ms")
    laggard("export", "file.lag", "--format", "csv", "--out", "file.csv")
    laggard("replay", "file.csv", "--out", "again.lag")
    assert hosts_of(laggard, "again.lag") == ["b", "a", "b", "a"]


@pytest.mark.parametrize("text, hosts", [
    ("n[08-09,11]\n", "n08 n08 n09 n09 n11 n11"),
    ("r[1-2]n[1-2]", "r1n1 r1n1 r1n2 r1n2 r2n1 r2n2"),
    ("a\nb\n", "a a a b b b"),
    ("a,b,a,b,c*2\n", "a b a b c c"),
    ("\ufeff# Open MPI\r\na slots=4 max_slots=8  # Large, and new\r\n\r\nb\tslots=4\r\nc slots=4\r\n", "a a a a b b"),
    ("a.lab:1\nb.lab:5\n", "a.lab b.lab b.lab b.lab b.lab b.lab"),
    (" 5: a\n 0: b\n 1: b\n 2: a\n 4: c\n 3: a\n", "b b a a c a"),
    ("".join(f"rank {rank}=n{rank % 2} slot=0:1,2\n" for rank in range(6)), "n0 n1 n0 n1 n0 n1"),
])
def test_host_files_of_slurm_and_mpi_are_read(laggard, tmp_path, text, hosts):
    np.save(tmp_path / "in.npy", timings(2, 6, 1))
    (tmp_path / "hosts").write_bytes(text.encode())
    laggard("replay", "in.npy", "--out", "t.lag", "--host-file", "hosts")
    assert hosts_of(laggard, "t.lag") == hosts.split()


@pytest.mark.parametrize("text, complaint", [
    ("a slots=2\nb slots=2\n", "places for 4 ranks"), ("a\na\nb\n", "places for 3 ranks"), ("", "places for 0 ranks"),
    ("n[1-7]", "places for 7 ranks"), ("a\nn[3-1]", "line 2"), ("n[1-2", "brackets"), ("a b\n", "line 1"),
    ("0: a\n0: b\n", "rank 1"), ("n[0-999999999]", "too many"),
])
def test_a_host_file_that_does_not_fit_is_refused(laggard, tmp_path, text, complaint):
    np.save(tmp_path / "in.npy", timings(2, 6, 1))
    (tmp_path / "hosts").write_text(text)
    assert complaint in laggard("replay", "in.npy", "--out", "t.lag", "--host-file", "hosts", status=1).stderr


def test_many_hosts_keep_their_ranks_without_an_agent_each(laggard, tmp_path):
    np.save(tmp_path / "in.npy", timings(2, 600, 1))
    hosts = [f"node{rank % 250}" for rank in range(600)]
    (tmp_path / "hosts").write_text("\n".join(hosts))
    laggard("replay", "in.npy", "--out", "t.lag", "--host-file", "hosts", "--verify")
    assert hosts_of(laggard, "t.lag") == hosts


def test_an_exported_array_is_read_as_nanoseconds(laggard, tmp_path):
    original = timings(5, 6, 2) % 90_000
    np.save(tmp_path / "in.npy", original)
    laggard("replay", "in.npy", "--out", "first.lag")
    laggard("export", "first.lag", "--format", "npy", "--out", "out.npy")
    assert "as nanoseconds" in laggard("replay", "out.npy", "--out", "t.lag").stderr
    require_faithful(laggard, "t.lag", original)


@pytest.mark.parametrize("form", ["npy", "csv"])
def test_gaps_survive_an_export(laggard, tmp_path, form):
    seconds = timings(80, 3, 2) / 1e9
    seconds[[0, 10, 11, 79]] = np.nan
    np.save(tmp_path / "in.npy", seconds)
    laggard("replay", "in.npy", "--out", "first.lag")
    laggard("export", "first.lag", "--format", form, "--out", f"out.{form}")
    laggard("replay", f"out.{form}", "--out", "again.lag", "--verify")
    gaps = [window for window in laggard.json("windows", "again.lag") if window["state"] == "gap"]
    # An array has one plane for a gap, however long.
    lengths = [1, 2, 1] if form == "csv" else [1, 1, 1]
    assert [(gap["steps"], gap["reason"]) for gap in gaps] == [(steps, "not_in_input") for steps in lengths]


def test_the_run_takes_the_given_name(laggard, tmp_path):
    np.save(tmp_path / "in.npy", timings(1, 1, 1))
    laggard("replay", "in.npy", "--out", "t.lag", "--run", "spring")
    assert laggard.json("info", "t.lag")[0]["run"] == "spring"


def with_value(value, dtype, order="C"):
    array = np.ones((3, 4, 5), dtype, order)
    array[2, 1, 3] = value
    return array


@pytest.mark.parametrize("array, complaint", [
    (with_value(-1, np.int64), "step 2, rank 1, region 3 is negative"),
    (with_value(-1e-3, np.float32, "F"), "step 2, rank 1, region 3 is negative"),
    (with_value(np.nan, np.float64), "step 2, rank 1, region 3 is not finite"),
    (with_value(np.inf, np.float64), "step 2, rank 1, region 3 is not finite"),
    (with_value(2**47, np.uint64), "step 2, rank 1, region 3 passes the limit"),
    (with_value(5e6 + 0.5, np.float64), "--time-unit"),
    (np.ones((3, 4)), "shape (3, 4)"),
    (np.ones((3, 0, 5)), "holds no values"),
    (np.ones((1, 1, 1025)), "1024 regions"),
    (np.ones((1, 1, 1), complex), "type c16"),
    (np.ones((1, 1, 1), [("a", "i4")]), "no plain numbers"),
])
def test_a_bad_array_is_refused_with_its_place(laggard, tmp_path, array, complaint):
    np.save(tmp_path / "in.npy", array)
    assert complaint in laggard("replay", "in.npy", "--out", "t.lag", status=1).stderr
    assert [path.name for path in tmp_path.iterdir()] == ["in.npy"]


@pytest.mark.parametrize("kept, complaint", [(0, "empty"), (20, "inside its header"), (-9, "step 2, rank 3, region 3")])
def test_a_cut_off_file_is_refused(laggard, tmp_path, kept, complaint):
    path = tmp_path / "in.npy"
    np.save(path, np.ones((3, 4, 5)))
    path.write_bytes(path.read_bytes()[:kept])
    assert complaint in laggard("replay", "in.npy", "--out", "t.lag", status=1).stderr


@pytest.mark.parametrize("flags, complaint", [
    (["--wait-regions", "5"], "within 0-4"),
    (["--wait-regions", "3-1"], "within 0-4"),
    (["--region-names", "a,b"], "has 5 regions"),
    (["--region-names", "a,b,c,d,a"], "two regions"),
    (["--hosts", "5"], "cannot fill"),
    (["--rank-range", "0-1"], "running cluster"),
    (["--budget", "10"], "budget"),
])
def test_flags_that_do_not_fit_the_file_are_refused(laggard, tmp_path, flags, complaint):
    np.save(tmp_path / "in.npy", np.ones((3, 4, 5)))
    assert complaint in laggard("replay", "in.npy", "--out", "t.lag", *flags, status=1).stderr


def test_nothing_is_overwritten(laggard, tmp_path):
    np.save(tmp_path / "in.npy", np.ones((1, 1, 1)))
    before = (tmp_path / "in.npy").read_bytes()
    assert "exists" in laggard("replay", "in.npy", "--out", "in.npy", status=1).stderr
    assert (tmp_path / "in.npy").read_bytes() == before


@pytest.mark.parametrize("unit, ns", [("ns", 1), ("us", 10**3), ("ms", 10**6), ("s", 10**9), ("m", 60 * 10**9)])
def test_timedeltas_bring_their_unit(laggard, unit, ns):
    np.save(laggard.folder / "in.npy", np.full((2, 2, 1), 7, f"timedelta64[{unit}]"))
    laggard("replay", "in.npy", "--out", "t.lag")
    assert laggard.json("slowest", "t.lag")[0]["ns"] == [7 * ns] * 2


def test_totals_with_a_column_for_each_timer_name_the_slow_ranks(laggard, tmp_path):
    work = np.where(np.arange(128) // 32 == 2, 1.17, 1) * np.random.default_rng(1).normal(10, 0.1, (2, 128))
    total = work.sum(0).max() + 1
    (tmp_path / "cpu.csv").write_text("Rank,VELO,PRES,MPI_Wait,Total (s)\n" + "".join(
        f"{rank:5},{a:10.3E},{b:10.3E},{total - a - b:10.3E},{total:10.3E}\n" for rank, (a, b) in enumerate(work.T)))
    laggard("replay", "cpu.csv", "--out", "t.lag")
    regions = laggard.json("info", "t.lag")[0]["regions"]
    assert [region["name"] for region in regions] == ["VELO", "PRES", "MPI_Wait"]
    assert [region["kind"] for region in regions] == ["work", "work", "wait"]
    assert laggard.json("report", "t.lag")[0]["findings"][0]["ranks"] == list(range(64, 96))


def test_undecided_time_is_neither_work_nor_waiting_and_stays_so_in_an_export(laggard, tmp_path):
    rows = [f"{step},{rank},{region},{kind},{ms}" for step in range(40) for rank in range(4)
            for region, kind, ms in (("solve", "work", 60), ("rest", "undecided", 20), ("halo", "wait", 30))]
    (tmp_path / "in.csv").write_text("\n".join(["step,rank,region,kind,time_ms", *rows]))
    laggard("replay", "in.csv", "--out", "t.lag")
    laggard("export", "t.lag", "--out", "back.csv")
    laggard("replay", "back.csv", "--out", "back.lag")
    for trace in ("t.lag", "back.lag"):
        assert [region["kind"] for region in laggard.json("info", trace)[0]["regions"]] == ["work", "undecided", "wait"]
    assert {line["sum_ns"] for line in laggard.json("slowest", "t.lag", "--total")} == {4 * 60_000_000}
    parts = {of["part"]: (of["ns"], of["most_ns"]) for of in laggard.json("report", "t.lag")[0]["account"]}
    assert parts["undecided"][0] == pytest.approx(0.8e9, rel=1e-3)
    assert parts["work"] == pytest.approx((2.4e9, 3.2e9), rel=1e-3)
    assert parts["communication"] == pytest.approx((1.2e9, 2e9), rel=1e-3)


def test_a_steady_run_whose_ticks_grew_replays_with_all_its_time_and_no_slowdown(laggard, tmp_path):
    trace = Path(__file__).parent / "traces/golden/ticks-ends-3.lag"
    assert len({window["wall_ns"] for window in laggard.json("windows", trace)[1:-1] if "wall_ns" in window}) > 1
    laggard("export", trace, "--ranks", "0-1", "--out", "t.csv")
    laggard("replay", "t.csv", "--out", "t.lag")
    assert "slowdown" not in [finding["kind"] for finding in laggard.json("report", "t.lag")[0]["findings"]]
    rows = csv.DictReader((tmp_path / "t.csv").read_text().splitlines())
    assert sum(line["sum_ns"] for line in laggard.json("slowest", "t.lag")) == sum(int(row["ns"] or 0) for row in rows)
