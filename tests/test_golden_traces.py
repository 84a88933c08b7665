"""Traces of each released format must give the same answers forever. traces/golden/README.md says what each holds."""

import hashlib
import json
import struct
from pathlib import Path

import pytest

GOLDEN = Path(__file__).parent / "traces" / "golden"
DIGESTS = json.loads((GOLDEN / "digests.json").read_text())
PROCESSES = json.loads((GOLDEN / "processes.json").read_text())
RECORDS_UNTIL_HANG = 4  # In hang-4.lag.


def as_stored(line, info, ranges):
    """A list with the absent ranks of those ranges at zero, as the digests have it. `slowest` leaves them out."""
    def ranks_in(some):
        return {rank for of in some for rank in range(of["first"], of["first"] + of["count"])}

    left = [of for some in info["departures"] if some["step"] <= line["first_step"] for of in some["ranks"]]
    if not left:
        return line
    absent = ranks_in(left) & ranks_in(ranges)
    assert absent.isdisjoint(line["ranks"]) and len(line["ranks"]) == min(10, len(ranks_in(ranges) - absent))
    entries = sorted([*zip(line["ranks"], line["ns"]), *((rank, 0) for rank in absent)],
                     key=lambda of: (-of[1], of[0]))[:10]
    return {**line, "ranks": [rank for rank, _ in entries], "ns": [ns for _, ns in entries]}


def counts_as_stored(laggard, trace, info):
    """The digests have the stored lists without their absent ranks. `slowest` gives those places to others."""
    for line in laggard.json("slowest", trace, "--counts"):
        stored = as_stored({**line, "ns": line["n"]}, info, [{"first": 0, "count": info["ranks"]}])["ranks"]
        if kept := [(rank, n) for rank, n in zip(line["ranks"], line["n"]) if rank in stored]:
            yield {**line, "ranks": [rank for rank, _ in kept], "n": [n for _, n in kept]}


def digests_of(laggard, trace):
    def digest(objects, *fields):
        return hashlib.sha256(json.dumps([[o.get(field) for field in fields] for o in objects]).encode()).hexdigest()

    info = laggard.json("info", trace)[0]
    lists = [as_stored(line, info, [{"first": 0, "count": info["ranks"]}])
             for line in laggard.json("slowest", trace) + laggard.json("slowest", trace, "--total")]
    windows = laggard.json("windows", trace)
    digests = {
        "values": hashlib.sha256(laggard("export", trace, "--format", "npy", text=False).stdout).hexdigest(),
        "lists": digest(lists, "first_step", "steps", "region", "ranks", "ns", "sum_ns"),
        "windows": digest(windows, "first_step", "steps", "reason", "region_error", "step_lists", "label"),
        "times": digest(windows, "end_unix_ms"),
        "run": digest(laggard.json("info", trace), "run", "state", "ranks", "hosts", "regions"),
    }
    if any(window.get("work_steps") and window["steps"] > 1 for window in windows):
        work = [region["name"] for region in laggard.json("info", trace)[0]["regions"] if region["kind"] == "work"]
        steps = laggard("export", trace, "--format", "npy", "--each-step", "--regions", ",".join(work), text=False)
        digests["work_steps"] = hashlib.sha256(steps.stdout).hexdigest()
    if any(window.get("step_error", 0) > window.get("window_error", 0) for window in windows):
        digests["step_errors"] = digest(windows, "step_error")
    if info["counts"]:
        counts = laggard("export", trace, "--format", "npy", "--counts", text=False)
        digests["counts"] = hashlib.sha256(counts.stdout).hexdigest()
        digests["count_lists"] = digest(counts_as_stored(laggard, trace, info),
                                        "first_step", "steps", "count", "ranks", "n", "sum")
    if info["format_version"] >= 4:
        digests["ends"] = digest(info["departures"] + info["deaths"] + info["tails"],
                                 "ranks", "step", "how", "earliest_ns", "latest_ns", "region", "sum_ns", "ns")
    return digests


@pytest.mark.parametrize("name", DIGESTS)
def test_a_golden_trace_reads_as_it_always_has(laggard, name):
    laggard("verify", GOLDEN / name, "--decode")
    assert digests_of(laggard, GOLDEN / name) == DIGESTS[name]


def without_times(text):
    """Since release 1.5, a CSV export whose ticks differ in length always has the columns of `--times`."""
    lines = [line.split(",") for line in text.split("\n")]
    if "wall_ns" not in lines[0]:
        return text
    first = lines[0].index("cut")
    return "\n".join(",".join(cells[:first] + cells[first + 3:]) for cells in lines)


def processes_of(laggard, trace):
    """What release 1.3 said of who ran, and what rests on that. Later releases may add keys."""
    def read(*words):
        return laggard(words[0], trace, *words[1:], status=None).stdout

    def digest(text):
        return hashlib.sha256(text.encode()).hexdigest()

    def lists_of(group):
        lists = [as_stored(json.loads(line), info, group["ranks"])
                 for line in read("slowest", "--group", group["name"], "--json").splitlines()]
        return digest(json.dumps([[line["first_step"], line["region"], line["ns"], line["sum_ns"]] for line in lists]))

    info = json.loads(read("info", "--json"))
    return {
        "groups": [[group["name"], group["ranks"], lists_of(group)] for group in info["groups"]],
        "departures": [[left.get(key) for key in ("ranks", "step", "how", "earliest_step")]
                       for left in info["departures"]],
        "whereabouts": [[some[key] for key in ("ranks", "state", "region")] for some in info["whereabouts"]],
        "csv": digest(without_times(read("export", "--format", "csv"))),
    }


def offset_of(record, data):
    offset = 0
    for _ in range(record):
        offset += 56 + sum(struct.unpack_from("<II", data, offset + 16))
    return offset


def with_a_damaged_manifest(trace, record, folder):
    data = bytearray(trace.read_bytes())
    data[offset_of(record, data) + 60] ^= 1
    (folder / trace.name).write_bytes(data)
    return folder / trace.name


@pytest.mark.parametrize("case", PROCESSES)
def test_ranks_end_and_are_grouped_as_they_always_were(laggard, tmp_path, case):
    name, _, record = case.partition(" without record ")
    trace = with_a_damaged_manifest(GOLDEN / name, int(record), tmp_path) if record else GOLDEN / name
    assert processes_of(laggard, trace) == PROCESSES[case]


@pytest.mark.parametrize("name", ["ticks-2.lag", "ticks-3.lag"])
def test_an_earlier_releases_sampled_times_are_not_called_exact(laggard, name):
    lists = [line for line in laggard.json("slowest", GOLDEN / name) if line["sum_ns"] > 0]
    assert all(line.get("error_ns") for line in lists if line["region"] == "PairLJCut::compute")
    assert not any(line.get("error_ns") for line in lists if line["region"].startswith("MPI_"))
    assert laggard.json("info", GOLDEN / name)[0]["unstated_sampling_errors"]
    assert "estimates from samples" in " ".join(laggard("report", GOLDEN / name).stdout.split())


@pytest.mark.parametrize("name", ["lives-4.lag", "lives-1.4.1.lag"])
def test_format_4_has_the_times_counts_and_labels_that_its_program_gave(laggard, name):
    """See golden/known_ranks.c. A death makes its step a gap."""
    trace, ends = GOLDEN / name, {1: 0, 3: 64, 5: 100, 7: 120, 9: 150}
    working = {step: [rank for rank in range(12) if step < ends.get(rank, 200)]
               for step in range(201) if step not in (120, 150)}
    assert {line["first_step"]: line["sum_ns"] for line in laggard.json("slowest", trace, "--regions", "work")} == {
        step: sum(5_000_000 + 1000 * rank + step for rank in ranks) for step, ranks in working.items()}
    assert {line["first_step"]: line["sum"] for line in laggard.json("slowest", trace, "--counts")
            if line["count"] == "cells"} == {
        step: sum(1000 * (rank + 1) + step for rank in ranks) for step, ranks in working.items()}
    assert [window["label"] for window in laggard.json("windows", trace, "--steps", "70-71")] == [570, 571]


@pytest.mark.parametrize("name", ["lives-4.lag", "lives-1.4.1.lag"])
def test_format_4_has_the_ends_and_tails_that_its_program_gave(laggard, name):
    [info] = laggard.json("info", GOLDEN / name)
    assert [(left["ranks"][0]["first"], left["step"], left["how"]) for left in info["departures"]] == [
        (1, 1, "finished"), (3, 65, "finished"), (5, 101, "finished"), (7, 120, "died"), (9, 150, "died")]
    assert [(tail["ranks"], tail["ns"]) for tail in info["tails"] if tail["region"] == "output"] == [([7], [7_000_007])]


def test_format_4_has_a_note_while_its_run_hangs(laggard):
    data = (GOLDEN / "hang-4.lag").read_bytes()
    (laggard.folder / "t.lag").write_bytes(data[:offset_of(RECORDS_UNTIL_HANG, data)])
    [info] = laggard.json("info", "t.lag", status=1)
    assert {tail["region"]: sorted(tail["ranks"]) for tail in info["hang_note"]} == {"work": [2], "barrier": [0, 1, 3]}
