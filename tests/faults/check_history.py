#!/usr/bin/python3
"""Checks what readers saw of a live run against its final trace, and prints the breaches and the save times.

    check_history.py --laggard build/laggard --trace run.lag seen0.jsonl seen1.jsonl

A history has one JSON object a line, with `event` and `time` (Unix seconds). observer.py writes:

    windows       A reader's list of windows: the first `kept` of its previous answer, then `new`
    sample        The `digest` of what a command (`words`) printed
    refusal       A command that failed, with its `status`
    follow, followed, follow_end    A follower started, printed a `window`, or said that the run had ended

Whoever injects the faults may add:

    acknowledged  The root said that the steps before `end` were settled
    audit         The `windows` that the disks of two `stores` held after they lost power at `began`
    no_quorum     From `began`, at most one store could be used. Steps from `first_step` on had not been recorded then
    excuse        Gaps from `first_step` on may have one of the `reasons`, and name the `ranks` (null: any)

It needs only the standard library.
"""

import argparse
import bisect
import itertools
import json
import math
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from observer import digest, end_of, objects

REASONS = ["ring_full", "process_died", "missing", "budget", "too_many_regions", "not_in_input", "uncodable",
           "ring_version", "process_ended", "no_ring"]
WINDOW_ERROR = 0.02


class Trace:
    """A .lag file, read through the command line."""

    def __init__(self, laggard, path):
        self.laggard, self.path = laggard, path
        self.info = json.loads(self.ask("info", "--json"))
        self.windows = objects(self.ask("windows", "--json"))

    def ask(self, command, *words):
        return subprocess.run([self.laggard, command, self.path, *words], check=True, text=True,
                              stdout=subprocess.PIPE).stdout


def load(paths):
    """The events of several histories, in order of time. A line that a power loss cut short is left out."""
    lines = [line for path in paths for line in Path(path).read_text().split("\n")[:-1]]
    return sorted(map(json.loads, lines), key=lambda event: event["time"])


def of_kind(events, kind):
    return [event for event in events if event["event"] == kind]


def steps_of(window):
    return range(window["first_step"], window["first_step"] + window["steps"])


def missing_ranks(gap):
    return {rank for span in gap["missing_ranks"] for rank in range(span["first"], span["first"] + span["count"])}


def meanings(windows):
    """What each step is. Adjacent gaps merge as a run goes on, so a gap's step has only its cause."""
    return {step: window.get("reason") if window["state"] == "gap" else window
            for window in windows for step in steps_of(window)}


def views(events):
    """Yields (event, the step at which its news must start, that news, the end of its whole view)."""
    answers, followed = defaultdict(list), {}
    for event in events:
        if event["event"] == "windows":
            kept = answers[event["reader"]][:event["kept"]]
            answers[event["reader"]] = kept + event["new"]
            yield event, end_of(kept), event["new"], end_of(answers[event["reader"]])
        elif event["event"] == "follow":
            followed[event["reader"]] = 0
        elif event["event"] == "followed":
            start, followed[event["reader"]] = followed[event["reader"]], end_of([event["window"]])
            yield event, start, [event["window"]], followed[event["reader"]]
        elif event["event"] == "follow_end":
            yield event, followed[event["reader"]], [], followed[event["reader"]]


class Frontier:
    """How many steps were known to be settled at each time."""

    def __init__(self, timed_ends):
        timed_ends = sorted(timed_ends)
        self.times = [time for time, _ in timed_ends]
        self.ends = list(itertools.accumulate((end for _, end in timed_ends), max))

    def before(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.ends[index - 1] if index else 0

    def passed(self, step):
        """When `step` was first known to be settled, or None."""
        index = bisect.bisect_right(self.ends, step)
        return self.times[index] if index < len(self.times) else None


def seen(events):
    return Frontier((event["time"], end) for event, _, _, end in views(events))


def promised(events):
    """Seen by a reader, or acknowledged by a root."""
    acknowledged = [(event["time"], event["end"]) for event in of_kind(events, "acknowledged")]
    return Frontier(acknowledged + [(event["time"], end) for event, _, _, end in views(events)])


def check_order(who, start, windows):
    for window in windows:
        if window["first_step"] != start or window["steps"] < 1:
            yield f"order: {who} has {window['steps']} step(s) at {window['first_step']} where step {start} is due"
        if window["state"] != "saved" and (window["state"] != "gap" or window.get("reason") not in REASONS):
            yield f"unmarked: {who} has a window that is neither saved nor a gap with a cause: {window}"
        start = end_of([window])


def check_same(who, shown, final):
    for step, meaning in shown.items():
        if step not in final:
            yield f"vanished: {who} had step {step}, which the final trace lacks"
            return
        if meaning != final[step]:
            yield f"changed: {who} had step {step} as {meaning}, and the final trace has {final[step]}"
            return


def check_views(events, trace, skew_seconds):
    final, frontier = meanings(trace.windows), seen(events)
    for event, start, news, end in views(events):
        who = f"{event['reader']} at {event['time']:.3f}"
        yield from check_order(who, start, news)
        yield from check_same(who, meanings(news), final)
        if event["event"] == "windows" and end < (earlier := frontier.before(event["began"] - skew_seconds)):
            yield f"vanished: {who} got {end} steps after a reader had seen {earlier}"
        if event["event"] == "follow_end" and end != end_of(trace.windows):
            yield f"ended early: {who} stopped following at step {end} of {end_of(trace.windows)}"


def check_samples(events, trace):
    digests = defaultdict(set)
    for event in of_kind(events, "sample"):
        digests[tuple(event["words"])].add(event["digest"])
    for words, got in digests.items():
        if got != {digest(trace.ask(*words))}:
            yield f"changed: `{' '.join(words)}` gave a reader another answer than the final trace gives"


def check_refusals(events):
    for event in of_kind(events, "refusal"):
        if event["status"] != 1 or not event["message"]:
            yield f"reader failed: {event}"


def check_two_copies(events, trace):
    frontier, final = promised(events), meanings(trace.windows)
    if (end := frontier.before(math.inf)) > end_of(trace.windows):
        yield f"vanished: {end} steps were acknowledged or seen, and the final trace has {end_of(trace.windows)}"
    for audit in of_kind(events, "audit"):
        who, due = f"stores {audit['stores']} at {audit['began']:.3f}", frontier.before(audit["began"])
        if end_of(audit["windows"]) < due:
            yield f"one copy: {who} held {end_of(audit['windows'])} of the {due} saved steps"
        yield from check_same(who, {step: it for step, it in meanings(audit["windows"]).items() if step < due}, final)
    for outage in of_kind(events, "no_quorum"):
        if frontier.before(outage["time"]) > outage["first_step"]:
            yield f"one copy: step {outage['first_step']} counted as saved while two stores were out"
        for read in of_kind(events, "windows"):
            if outage["began"] < read["began"] and read["time"] < outage["time"]:
                yield f"one copy: {read['reader']} was answered at {read['time']:.3f}, while two stores were out"


def check_gaps(events, trace):
    def excuses(excuse, gap):
        return (gap["first_step"] >= excuse["first_step"] and gap["reason"] in excuse["reasons"]
                and (excuse["ranks"] is None or set() < missing_ranks(gap) <= set(excuse["ranks"])))

    for window in trace.windows:
        if window["state"] == "gap" and not any(excuses(excuse, window) for excuse in of_kind(events, "excuse")):
            yield f"needless gap: {window}"


def check_limits(trace):
    if trace.info["bytes"] > trace.info["budget_bytes"]:
        yield f"over budget: {trace.info['bytes']} of {trace.info['budget_bytes']} bytes"
    for window in trace.windows:
        if window["state"] == "saved" and window["window_error"] > WINDOW_ERROR:
            yield f"bound: {window}"


def breaches(events, trace, skew_seconds=0):
    """Each broken promise, as "kind: details"."""
    return [*check_order("the final trace", 0, trace.windows), *check_views(events, trace, skew_seconds),
            *check_samples(events, trace), *check_refusals(events), *check_two_copies(events, trace),
            *check_gaps(events, trace), *check_limits(trace)]


def save_times(events, trace):
    """The times from a block's last row to a reader, and the longest times in which readers got nothing new."""
    frontier = seen(events)
    advances = [frontier.times[i] for i, end in enumerate(frontier.ends) if end > (frontier.ends[i - 1] if i else 0)]
    pauses = sorted(((later - time, time) for time, later in zip(advances, advances[1:])), reverse=True)[:10]
    # A follower prints a block's windows in one burst, so the last of a burst is the last of a block.
    arrivals = [(frontier.passed(window["first_step"]), window["end_unix_ms"] / 1000) for window in trace.windows
                if window["state"] == "saved" and frontier.passed(window["first_step"])]
    delays = sorted(time - recorded for (time, recorded), (later, _) in zip(arrivals, arrivals[1:] + [(math.inf, 0)])
                    if later - time > 0.02)
    shares = {"median": 0.5, "p90": 0.9, "p99": 0.99, "worst": 1} if delays else {}
    return {"last_row_to_reader_seconds": {name: round(delays[math.ceil(share * len(delays)) - 1], 3)
                                           for name, share in shares.items()},
            "longest_pauses": [{"seconds": round(length, 2), "from": round(time, 1),
                                "at_step": frontier.before(time + 1e-6)} for length, time in pauses]}


def figures(events, trace):
    counts = {kind: len(of_kind(events, kind)) for kind in ["windows", "sample", "followed", "refusal", "audit"]}
    return {**{key: trace.info[key] for key in ["state", "ranks", "steps", "saved_steps", "widened_steps", "bytes"]},
            "gaps": [window for window in trace.windows if window["state"] == "gap"], "events": counts,
            **save_times(events, trace)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("histories", nargs="+", type=Path)
    parser.add_argument("--laggard", default="build/laggard", help="the program")
    parser.add_argument("--trace", type=Path, required=True, help="the run's final .lag file")
    parser.add_argument("--allow-gaps", nargs="+", default=[], choices=REASONS, metavar="REASON")
    parser.add_argument("--clock-skew", type=float, default=0, help="seconds by which the observers' clocks may differ")
    args = parser.parse_args()
    events = load(args.histories)
    if not any(news for _, _, news, _ in views(events)):
        sys.exit("no reader in these histories saw any window")
    events.append({"event": "excuse", "time": 0, "first_step": 0, "reasons": args.allow_gaps, "ranks": None})
    trace = Trace(args.laggard, args.trace)
    found = breaches(events, trace, args.clock_skew)
    print(json.dumps({**figures(events, trace), "breaches": found[:100]}, indent=1))
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    main()
