"""Counts, from a program or a file to every reader."""

import csv
import io
import json

import numpy as np
import pytest
from applications import MPIRUN, PROGRAMS, RECORDER, Trace, build
from under_test import BUILD, SOURCE, unsanitized


def save_run(folder, steps=100, ranks=90):
    random = np.random.default_rng(1)
    cells = np.repeat(random.integers(5000, 9000, (steps // 20, ranks)), 20, axis=0)
    sent = random.integers(0, 2**40, (steps, ranks))
    np.save(folder / "in.npy", (cells[:, :, None] * [190, 35] * random.normal(1, 0.02, (steps, ranks, 2))).astype(int))
    np.save(folder / "cells.npy", cells.astype(">u2", order="F"))
    np.save(folder / "sent.npy", sent.astype(float))
    return np.stack([cells, sent], axis=2)


BOTH = ["--counts", "cells=cells.npy", "--counts", "bytes, sent=sent.npy", "--tile-ranks", 32]


@pytest.mark.parametrize("budget", ["1GB", "15kB", "6kB"])
def test_replayed_counts_come_back_within_their_own_bounds(laggard, tmp_path, budget):
    truth = save_run(tmp_path)
    laggard("replay", "in.npy", *BOTH, "--budget", budget, "--out", "t.lag", "--verify")
    names = laggard.json("info", "t.lag")[0]["counts"]
    assert names == ["cells", "bytes, sent"]

    def true_sums(line):
        return truth[line["first_step"]:][:line["steps"]].sum(axis=0)

    sums = np.array([true_sums(window) for window in laggard.json("windows", "t.lag")])
    assert (len(sums) == len(truth)) == (budget == "1GB")
    laggard("export", "t.lag", "--counts", "--out", "back.npy")
    back = np.load(tmp_path / "back.npy")
    assert (abs(back - sums) <= 0.02 * sums.max(axis=1, keepdims=True)).all()

    lists = laggard.json("slowest", "t.lag", "--counts")
    assert len(lists) >= 2 * len(sums)
    for line in lists:
        column = true_sums(line)[:, names.index(line["count"])]
        largest = np.argsort(-column, kind="stable")[:10]
        assert (line["ranks"], line["n"], line["sum"]) == (largest.tolist(), column[largest].tolist(), column.sum())

    some = ["export", "t.lag", "--counts", "--ranks", "30-40"]
    rows = list(csv.DictReader(io.StringIO(laggard(*some).stdout)))
    assert [int(row["n"]) for row in rows] == back[:, 30:41].ravel().tolist()
    assert all(abs(int(row["n"]) - true) <= int(row["error"]) for row, true in zip(rows, sums[:, 30:41].ravel()))
    lines = map(json.loads, laggard(*some, "--format", "jsonl").stdout.splitlines())
    assert [(line["count"], line["n"]) for line in lines] == [(row["count"], int(row["n"])) for row in rows]


@pytest.mark.parametrize("budget", ["1GB", "15kB", "6kB"])
def test_python_has_counts_with_their_errors_lists_and_sums(package, laggard, tmp_path, budget):
    truth = save_run(tmp_path)
    laggard("replay", "in.npy", *BOTH, "--budget", budget, "--region-names", "advect,ice", "--out", "t.lag")
    trace = package.open(tmp_path / "t.lag")
    assert trace.counts == ["cells", "bytes, sent"]
    values, errors = trace.count_values(), trace.count_errors()
    sums = np.add.reduceat(truth, trace.windows()["first_step"].to_numpy())
    assert (abs(values - sums) <= errors).all() and (errors <= 0.02 * sums.max(axis=1, keepdims=True)).all()
    assert (trace.count_values(-1, [70, 3], "bytes, sent") == values[-1, [70, 3], 1]).all()
    assert (trace.count_errors(counts=[1, "cells"]) == errors[..., ::-1]).all()

    lists = laggard.json("slowest", "t.lag", "--counts", "--steps", "5-69", "--ranks", "10-59")
    assert trace.largest("5-69", "10-59").drop(columns="place").values.tolist() == [
        [of["first_step"], of["steps"], of["count"], *pair] for of in lists for pair in zip(of["ranks"], of["n"])]
    summary = trace.count_summary(counts="cells")
    cells = np.add.reduceat(truth[..., 0], summary["first_step"].to_numpy())
    assert summary["sum_n"].tolist() == cells.sum(axis=1).tolist()
    assert summary["largest_rank"].tolist() == cells.argmax(axis=1).tolist()
    assert summary["balance"].tolist() == pytest.approx(cells.mean(axis=1) / cells.max(axis=1))

    names = {"trace": trace, "np": np}
    exec((SOURCE / "docs/python.md").read_text().split("```python")[-1].split("```")[0], names)
    assert names["ns_a_cell"] == pytest.approx([190] * 90, rel=0.08)


def test_python_marks_the_gaps_of_counts_and_leaves_out_absent_ranks(package, laggard, tmp_path):
    rows = ["1,1,,,,missing,," if step == 1 else f"{step},1,{rank},task,0,,1," if (step, rank) == (3, 1)
            else f"{step},1,{rank},task,5000,,,{10 + rank}" for step in range(4) for rank in range(2)]
    (tmp_path / "in.csv").write_text("\n".join(["first_step,steps,rank,region,ns,gap,finished,cells", *rows]))
    laggard("replay", "in.csv", "--count-columns", "cells", "--out", "t.lag")
    trace = package.open(tmp_path / "t.lag")
    np.testing.assert_array_equal(trace.count_values(counts=0), [[10, 11], [np.nan] * 2, [10, 11], [10, 0]])
    np.testing.assert_array_equal(trace.count_summary()["mean_n"], [10.5, np.nan, 10.5, 10])
    assert trace.largest()["rank"].tolist() == [1, 0, 1, 0, 0]
    with pytest.raises(KeyError, match="no count 'task'"):
        trace.count_values(counts="task")
    with pytest.raises(IndexError, match="1 counts"):
        trace.largest(counts=1)


def test_python_gives_empty_answers_for_a_trace_without_counts(package, samples):
    trace = package.open(samples / "gaps.lag")
    assert trace.counts == [] and trace.count_values().shape == (*trace[:].shape[:2], 0)
    assert trace.largest().shape == (0, 6) and trace.count_summary().shape == (0, 8)


def test_the_check_notices_one_wrong_cell(laggard, tmp_path):
    cells = save_run(tmp_path, steps=20)[:, :, 0]
    laggard("replay", "in.npy", *BOTH, "--out", "t.lag")
    cells[7, cells[7].argmin()] += 1
    np.save(tmp_path / "cells.npy", cells)
    assert "a sum within steps" in laggard("replay", "in.npy", *BOTH, "--check", "t.lag", status=1).stderr


@pytest.mark.parametrize("cells, choices, complaint", [
    (np.ones((3, 2)), ["a=c.npy"], "must be (2, 3)"),
    (np.full((2, 3), 1.5), ["a=c.npy"], "step 0, rank 0 is no whole number"),
    (np.full((2, 3), -1), ["a=c.npy"], "negative"),
    (np.full((2, 3), 2**47), ["a=c.npy"], "the limit is"),
    (np.array([[1] * 3, [np.nan] * 3]), ["a=c.npy"], "no gap in the timings"),
    (np.ones((2, 3)), ["c.npy"], "NAME=FILE.npy"),
    (np.ones((2, 3)), ["=c.npy"], "1 to 255 bytes"),
    (np.ones((2, 3)), ["a=c.npy"] * 2, "two counts"),
    (np.ones((2, 3)), [f"{i}=c.npy" for i in range(17)], "the limit is 16"),
])
def test_bad_counts_are_refused(laggard, tmp_path, cells, choices, complaint):
    np.save(tmp_path / "in.npy", np.ones((2, 3, 1), int))
    np.save(tmp_path / "c.npy", cells)
    flags = [word for choice in choices for word in ("--counts", choice)]
    assert complaint in laggard("replay", "in.npy", *flags, "--out", "t.lag", status=1).stderr


@unsanitized
@pytest.mark.parametrize("language", ["C", "mpi", "mpi_f08"])
@pytest.mark.parametrize("mpi", MPIRUN)
def test_a_programs_cells_and_its_bytes_sent_are_exact(tmp_path, mpi, language):
    module = BUILD / "bindings" / "fortran"
    program = (build(tmp_path, f"mpicc.{mpi}", PROGRAMS / "sends.c", "-pthread", *RECORDER) if language == "C" else
               build(tmp_path, f"mpif90.{mpi}", PROGRAMS / "sends.F90", f"-DUSE_{language.upper()}", f"-I{module}",
                     module / "liblaggard_fortran.a", *RECORDER))
    trace = Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 2, program], ["--mpi", "--mpi-bytes"],
                  LAGGARD_WINDOWS="steps")
    lists = trace.read("slowest", "--counts", "--steps", "0-2")
    assert [(line["count"], line["n"]) for line in lists] == [("bytes sent", [88888, 44444]), ("cells", [501, 500])] * 3
    assert "work" in trace.kinds().values() and not {"cells", "bytes sent"} & set(trace.kinds())


def test_an_array_has_no_columns_of_counts(laggard, tmp_path):
    np.save(tmp_path / "in.npy", np.ones((2, 3, 1), int))
    assert "only for CSV" in laggard("replay", "in.npy", "--count-columns", "a", "--out", "t.lag", status=1).stderr


def test_an_export_replays_its_dead_ranks_as_dead(laggard, tmp_path):
    def marks(step, rank):
        return "0,0,,1,1" if rank == 1 and step > 3 else "0,0,,,1" if rank == 2 and step > 5 else "5000000,0,,,"

    rows = ["3,1,,,,,,,process_died,," if step == 3 else f"{step},1,{rank},,task,work,{marks(step, rank)}"
            for step in range(9) for rank in range(1 if step == 3 else 3)]
    text = "\n".join(["first_step,steps,rank,host,region,kind,ns,error_ns,gap,died,finished", *rows, ""])
    (tmp_path / "in.csv").write_text(text)
    laggard("replay", "in.csv", "--out", "t.lag", "--verify")
    assert laggard("export", "t.lag").stdout == text
    last = laggard("export", "t.lag", "--steps", 8, "--format", "jsonl").stdout.splitlines()
    assert [json.loads(line).get("absent") for line in last] == [None, "died", "finished"]
    weights = laggard("export", "t.lag", "--format", "weights").stdout.split()
    assert list(map(int, weights)) == pytest.approx([1000] * 3, abs=30)
