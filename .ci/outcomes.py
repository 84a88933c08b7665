"""Reads what the jobs and their suites have left, writes each test's time, and prints the summary."""

import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from kinds import FOLDER, STAGES, Job, Receipt, log_of, receipt_of

TIMES = FOLDER / "times.tsv"
LAST_LINES = 25


@dataclass
class Outcome:
    name: str
    verdict: str  # passed, failed, skipped, or open for the script of an open bug that showed it.
    seconds: float
    output: str = ""
    processor_seconds: str = ""


def read_receipt(job: Job) -> Receipt | None:
    path = receipt_of(job.name)
    return Receipt(**json.loads(path.read_text())) if path.exists() else None


def read_junit(path: Path, prefix: str) -> list[Outcome]:
    outcomes = []
    for case in ElementTree.parse(path).iter("testcase"):
        name, group = case.get("name", ""), case.get("classname", "")
        faults = [*case.iter("failure"), *case.iter("error")]
        verdict = "failed" if faults else "passed" if case.find("skipped") is None else "skipped"
        output = "".join(part.text or "" for part in [*faults, *case.iter("system-out")])
        outcomes.append(Outcome(prefix + (name if group == name else f"{group}::{name}"), verdict,
                                float(case.get("time", 0)), output))
    return outcomes


def outcomes_of(job: Job) -> list[Outcome]:
    """The job's own outcome, and those of the tests inside it. A job that did not run to its end has failed."""
    output = log_of(job.name).read_text(errors="replace")
    if not (receipt := read_receipt(job)):
        return [Outcome(job.name, "failed", 0, f"{output}\nIt did not reach its end.")]
    verdict = "failed" if not receipt.passed else "open" if output.startswith("open ") else "passed"
    own = Outcome(job.name, verdict, receipt.ended - receipt.began, output, f"{receipt.processor_seconds:.1f}")
    files = sorted(job.results.glob("*.xml")) if job.results else []
    return [own, *(outcome for path in files for outcome in read_junit(path, f"{job.name}/"))]


def has_failed(job: Job) -> bool:
    """Whether it did not pass in the last run that had it."""
    return log_of(job.name).exists() and any(outcome.verdict == "failed" for outcome in outcomes_of(job))


def write_times(jobs: list[Job]) -> None:
    """Each job's lines are from the last run that had it."""
    outcomes = [outcome for job in jobs if log_of(job.name).exists() for outcome in outcomes_of(job)]
    TIMES.write_text("name\tverdict\tseconds\tprocessor seconds\n" + "".join(
        f"{it.name}\t{it.verdict}\t{it.seconds:.1f}\t{it.processor_seconds}\n" for it in outcomes))


def print_stages(jobs: list[Job]) -> None:
    for stage, kinds in STAGES.items():
        if receipts := [receipt for job in jobs if job.kind in kinds and (receipt := read_receipt(job))]:
            seconds = max(it.ended for it in receipts) - min(it.began for it in receipts)
            work = sum(it.processor_seconds for it in receipts)
            print(f"The {stage} took {seconds / 60:.1f} minutes, and {work / 60:.0f} minutes of processor time.")


def summarize(jobs: list[Job], seconds: float) -> bool:
    """Returns whether nothing failed."""
    outcomes = [outcome for job in jobs for outcome in outcomes_of(job)]
    failures = [outcome for outcome in outcomes if outcome.verdict == "failed"]
    for failure in failures:
        print(f"\n==== FAILED: {failure.name}", *failure.output.strip().splitlines()[-LAST_LINES:], sep="\n")
    print("", *(f"FAILED: {failure.name}" for failure in failures), sep="\n")
    print_stages(jobs)
    counts = Counter(outcome.verdict for outcome in outcomes)
    print(f"This took {seconds / 60:.1f} minutes. {TIMES} has each test's time, and {FOLDER / 'logs'} its output.")
    print(f"{counts['open']} open bugs showed, as expected, and {counts['skipped']} tests skipped themselves.")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    return not failures
