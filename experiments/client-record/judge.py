"""Holds what a trial's readers got against what its ranks recorded."""

import json
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from books import KNOWN_REGIONS, TALLY_NS, Book, Integers, known_totals

Json = dict[str, Any]
# The manual allows hosts' ticks to differ by 20 ms, and a ring keeps its own if they are within 40 ms.
CLOCKS_NS = 45_000_000
LOST_HOST_SECONDS = 3
# A rank notes its end first and then dies, and may wait for a core in between.
DYING_NS = 500_000_000


def objects(text: str) -> list[Json]:
    """Leaves out a last line that a kill has cut short."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def ranks_of(ranges: list[Json]) -> list[int]:
    return [part["first"] + place for part in ranges for place in range(part["count"])]


def steps_of(window: Json) -> range:
    return range(window["first_step"], window["first_step"] + window["steps"])


class Record:
    """All that one trial left, with the readers' answers about its trace."""

    def __init__(self, laggard: Path, folder: Path) -> None:
        self.laggard, self.folder = laggard, folder
        self.cut, self.end = folder.name.split("-")[1:3]
        self.failures: list[str] = []
        self.events = self.lines("events.jsonl")
        self.times = {event["event"]: event["time"] for event in self.events}
        self.books = [Book(folder / f"{rank}.book") for rank in range(self.events[0]["ranks"])]
        self.additions = [book.additions() for book in self.books]
        self.has_tallies = bool(self.books[0]["tallies"])
        self.reads = self.lines("reads.jsonl")
        self.followed = self.lines("follow-windows.out")
        self.followed_lists = self.lines("follow-slowest.out")
        self.info, = self.ask("info", "--json")
        self.windows = self.ask("windows", "--json")
        self.lists = {(line["first_step"], line["steps"], line["region"]): line
                      for line in self.ask("slowest", "--json")}
        self.pairs = [self.ask("windows", "--json", trace=path.name) for path in folder.glob("pair??.lag")]
        self.ask("report", "--json")
        self.ask("stragglers", "--json")
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            self.ask("export", "--out", f"{scratch}/values.npy")
            self.values = np.load(f"{scratch}/values.npy")
        self.regions = [region["name"] for region in self.info["regions"]]
        self.checked_values = 0

    def lines(self, name: str) -> list[Json]:
        return objects((self.folder / name).read_text()) if (self.folder / name).exists() else []

    def ask(self, command: str, *flags: str, trace: str = "final.lag") -> list[Json]:
        answer = subprocess.run([self.laggard, command, self.folder / trace, *flags], capture_output=True, text=True)
        if answer.returncode:
            self.failures.append(f"reader: {command} ended with {answer.returncode}: {answer.stderr}")
        return objects(answer.stdout)

    def tally(self, window: Json, side: str) -> Integers:
        counts = np.zeros(len(self.books), np.int64)
        for region in self.regions:
            line = self.lists.get((window["first_step"], window["steps"], region))
            if line and region.startswith(side):
                counts[line["ranks"]] += line["ns"]
        return counts


def check_order(record: Record) -> Iterator[str]:
    """Every reader saw each step once and in order, as the final trace has it, and none saw less than an earlier."""
    final = {step: window for window in record.windows for step in steps_of(window)}

    def changes(who: str, windows: list[Json]) -> Iterator[str]:
        for window in windows:
            keys = window.keys() if window["state"] == "saved" else ["state", "reason"]
            if any(final.get(step, {}).get(key) != window[key] for step in steps_of(window) for key in keys):
                yield f"changed: {who} got {window}, and the trace has {final.get(window['first_step'])}"

    for windows in [record.windows, record.followed, *record.pairs]:
        steps = [step for window in windows for step in steps_of(window)]
        if steps != list(range(len(steps))):
            yield "order: a step is skipped or repeated"
        who = "the follower" if windows is record.followed else "a pair of disks"
        if len(steps) != len(final) and (windows is not record.followed or "followed" in record.times):
            yield f"short: {who} has {len(steps)} steps of {len(final)}"
        yield from changes(who, windows)
    for line in record.followed_lists:
        if line != record.lists.get((line["first_step"], line["steps"], line["region"])):
            yield f"changed: the follower got the list {line}"
    seen = 0
    for read in record.reads:
        if read["status"] == 0:
            windows = [json.loads(line) for line in read["windows"]]
            yield from changes("a reader", windows)
            reach = steps_of(windows[-1]).stop if windows else 0
            if reach < seen:
                yield f"vanished: a reader got {reach} steps after another had {seen}"
            seen = max(seen, reach)
        elif read["status"] not in (1, -signal.SIGKILL, -signal.SIGTERM):
            yield f"reader: {read}"


def turns_in_windows(record: Record, breaches: list[str]) -> Iterator[tuple[int, Integers, Integers]]:
    """For each saved window that cuts no turn: its place, and each rank's turns before it and up to its end."""
    recorded = np.array([len(times) for times in record.additions])
    sums = {side: np.zeros_like(recorded) for side in ("before", "after")}
    was_clean = True
    for place, window in enumerate(record.windows):
        if not record.has_tallies:
            if window["state"] == "saved":
                yield place, np.minimum(recorded, window["first_step"]), np.minimum(recorded, steps_of(window).stop)
            continue
        if window["state"] == "gap":
            uneven = range(record.books[-1]["stepless_from"], record.books[-1]["stepless_until"] + 1)
            is_uneven = window["first_step"] in uneven and len(record.info["cuts"]) == 1
            if window["reason"] != "process_died" or is_uneven:
                return
            # The step that a death cuts short is one turn of each rank that was left.
            sums = {side: np.minimum(ns + TALLY_NS * window["steps"], recorded * TALLY_NS) for side, ns in sums.items()}
            continue
        first = sums["after"] // TALLY_NS
        sums = {side: ns + record.tally(window, side) for side, ns in sums.items()}
        last = sums["after"] // TALLY_NS
        is_clean = bool((sums["before"] == sums["after"]).all() and not (sums["after"] % TALLY_NS).any())
        if was_clean and is_clean and (last <= recorded).all():
            yield place, first, last
        was_clean = is_clean
        if [other.get("cut") for other in record.windows[place:place + 2]] == ["clock", "clock"]:
            end_ns = window["end_unix_ms"] * 10**6
            for rank, times in enumerate(record.additions):
                least, most = (times[:, 1] < end_ns - CLOCKS_NS).sum(), (times[:, 0] < end_ns + CLOCKS_NS).sum()
                if not least <= last[rank] <= most:
                    breaches.append(f"shifted: by tick {window['first_step']} rank {rank} has {last[rank]} turns, "
                                    f"and had made {least} to {most}")
    # What a rank did after its last step is in the tails.
    tails_ns = sum(tail["sum_ns"] for tail in record.info["tails"] if tail["region"].startswith("after"))
    lacking_ns = recorded * TALLY_NS - sums["after"]
    is_whole = record.has_tallies and all(book.fate() != "lost" for book in record.books)
    if is_whole and (lacking_ns.min() < 0 or lacking_ns.sum() > tails_ns):
        breaches.append(f"total: the ranks made {recorded} turns, and the trace has {sums['after'] / TALLY_NS}")


def check_values(record: Record) -> Iterator[str]:
    totals = [known_totals(rank, len(times)) for rank, times in enumerate(record.additions)]
    breaches: list[str] = []
    for place, first, last in turns_in_windows(record, breaches):
        window = record.windows[place]
        key = window["first_step"], window["steps"]
        truth = np.array([own[end] - own[begin] for own, begin, end in zip(totals, first, last)])
        largest = max(truth.max(), *record.lists[(*key, "solve")]["ns"], 0)
        for region in range(KNOWN_REGIONS):
            real, line = truth[:, region], record.lists[(*key, f"known{region}")]
            got = record.values[place, :, record.regions.index(f"known{region}")]
            bound = min(0.02 * largest, (window["region_error"] or np.inf) * max(real.max(), 1))
            record.checked_values += len(real)
            if not (abs(got - real) <= bound).all():
                yield f"bound: window {key}, region {region} is off by {abs(got - real).max()}, over {bound}"
            if line["sum_ns"] != real.sum():
                yield f"sum: window {key}, region {region} has {line['sum_ns']}, not {real.sum()}"
            slowest = [(rank, real[rank]) for rank in np.argsort(-real, kind="stable")[:10] if real[rank]]
            if [(rank, ns) for rank, ns in zip(line["ranks"], line["ns"]) if ns] != slowest:
                yield f"list: window {key}, region {region}"
    yield from breaches


def check_gaps(record: Record) -> Iterator[str]:
    """Only a death's own step and the steps after a host's loss are gaps, and no step is left out."""
    cut_short = {book["turns"] for book in record.books if book.fate() == "died"}
    lost = [book["turns"] for book in record.books if book.fate() == "lost"]
    last_ms, deaths = 0, 0
    for place, window in enumerate(record.windows):
        steps = set(steps_of(window))
        if window["state"] == "saved":
            last_ms = window["end_unix_ms"]
            if not record.has_tallies and (steps & cut_short or max(steps) > min(lost, default=max(steps))):
                yield f"partial: window {window['first_step']} lacks a rank's row"
            continue
        if not np.isnan(record.values[place]).all():
            yield f"invented: the gap at {window['first_step']} has values"
        if window["reason"] == "process_died":
            deaths += len(steps)
            is_due = deaths <= len(cut_short) if record.has_tallies else steps <= cut_short
            is_due = is_due and record.cut != "ticks"
        elif record.cut == "small" and record.times.keys() & {"fault", "outage"}:
            is_due = window["reason"] in ("ring_full", "missing")
        else:
            is_due = last_ms / 1000 > record.times.get("lost", np.inf) - LOST_HOST_SECONDS
        if window["reason"] == "process_died" and any(
                record.books[rank].fate() != "died" for rank in ranks_of(window["missing_ranks"])):
            yield f"named dead: {window}"
        if not is_due:
            yield f"needless gap: {window}"
    most = max(len(times) for times in record.additions)
    if not record.has_tallies and "power" not in record.times:
        least = max((book["turns"] for book in record.books if book.fate() != "lost"), default=0)
        if not least <= sum(window["steps"] for window in record.windows) <= most:
            yield f"length: {most} steps were recorded, and the trace ends with {record.windows[-1:]}"


def check_lives(record: Record) -> Iterator[str]:
    """Each end is told once, truly and in its place, and a rank is zero after it."""
    fates = [book.fate() for book in record.books]
    start_ns = min(book["opened_ns"] for book in record.books)
    saved = [(place, window) for place, window in enumerate(record.windows) if window["state"] == "saved"]
    departures = [(rank, entry) for entry in record.info["departures"] for rank in ranks_of(entry["ranks"])]
    deaths = [(rank, entry) for entry in record.info["deaths"] for rank in ranks_of(entry["ranks"])]
    if len(dict(departures)) < len(departures) or len(dict(deaths)) < len(deaths):
        yield "twice: a rank has two ends"
    for rank, entry in departures:
        if entry["how"] != fates[rank]:
            yield f"fate: rank {rank} {fates[rank]}, and the trace has {entry}"
        if not record.has_tallies and entry["step"] != record.books[rank]["turns"]:
            yield f"departure: rank {rank} ended {record.books[rank]['turns']} steps, and the trace has {entry}"
        if any(record.values[place, rank].any() for place, window in saved if window["first_step"] >= entry["step"]):
            yield f"outlives: rank {rank} has values after {entry}"
    for rank, entry in deaths:
        at_ns = record.books[rank]["ended_ns"] - start_ns
        if fates[rank] != "died":
            yield f"fate: rank {rank} {fates[rank]}, and the trace has the death {entry}"
        elif not entry["earliest_ns"] - DYING_NS <= at_ns <= (entry["latest_ns"] or at_ns) + CLOCKS_NS:
            yield f"death's time: rank {rank} died at {at_ns}, and the trace has {entry}"
        elif entry["region"] != "solve":
            yield f"death's place: rank {rank} died in solve, and the trace has {entry}"
    for entry in record.info.get("whereabouts") or []:
        fate = {"dead": "died", "finished": "finished"}.get(entry["state"])
        if fate and any(fates[rank] != fate or (fate == "died" and entry["region"] != "solve")
                        for rank in ranks_of(entry["ranks"])):
            yield f"whereabouts: {entry}"
    for rank, book in enumerate(record.books):
        if record.has_tallies:
            is_past = bool(saved) and saved[-1][1]["end_unix_ms"] * 10**6 > book["ended_ns"] + 3 * 10**9
        else:
            is_past = bool(saved) and saved[-1][1]["first_step"] > len(record.additions[rank])
        if fates[rank] != "lost" and is_past and rank not in dict(departures):
            yield f"untold end: rank {rank} {fates[rank]} after {book['turns']} turns"
        if fates[rank] == "died" and (is_past or "power" not in record.times) and rank not in dict(deaths):
            yield f"untold death: rank {rank} died after {book['turns']} turns"
    if (record.info["state"] == "finished") != (set(fates) == {"finished"}):
        yield f"state: {record.info['state']}, where the ranks {set(fates)}"


def check_timed(record: Record) -> Iterator[str]:
    """A rank is nearly always in `solve`, so that region fills each tick of its life and no more."""
    for place, window in enumerate(record.windows[1:-1], 1):
        if [other.get("cut") for other in record.windows[place - 1:place + 2]] == ["clock"] * 3:
            end_ns, line = window["end_unix_ms"] * 10**6, record.lists[window["first_step"], window["steps"], "solve"]
            for rank, ns in zip(line["ranks"], line["ns"]):
                lived_ns = min(record.books[rank]["ended_ns"] or end_ns, end_ns) - (end_ns - window["wall_ns"])
                if ns > max(lived_ns, 0) + CLOCKS_NS:
                    yield f"overfull: rank {rank} has {ns} in tick {window['first_step']}, and lived {lived_ns} of it"


def check_crash(record: Record) -> Iterator[str]:
    """The steps just before a crash are saved singly."""
    saved = [window for window in record.windows if window["state"] == "saved"]
    if record.end in ("crash", "hung", "cancel") and saved and saved[-1]["steps"] > 1:
        yield f"wide crash: the last window has {saved[-1]['steps']} steps"


def breaches_of(record: Record) -> list[str]:
    """The first breach of each kind, with their count."""
    found = [event["text"] for event in record.events if event["event"] == "breach"] + record.failures
    if (record.folder / "final.lag").stat().st_size > record.events[0]["budget"]:
        found.append("budget: the trace is over it")
    if not record.has_tallies and any(window.get("cut") == "clock" for window in record.windows):
        return [*found, f"ticks: equal steps were cut by the clock: {record.info['cuts']}"]
    for check in (check_order, check_values, check_gaps, check_lives, check_timed, check_crash):
        found += check(record)
    kinds: dict[str, list[str]] = {}
    for breach in found:
        kinds.setdefault(breach.split(":")[0], []).append(breach)
    return [f"{alike[0]} (1 of {len(alike)})" for alike in kinds.values()]
