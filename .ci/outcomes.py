"""Reads what CTest and the suites have left, writes each test's time, and prints the summary."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from kinds import FOLDER, Job, log_of, processor_time_of

JUNIT = FOLDER / "jobs.xml"
TIMES = FOLDER / "times.tsv"
LAST_LINES = 25


@dataclass
class Outcome:
    name: str
    verdict: str  # passed, failed, skipped, or open for the script of an open bug that showed it.
    seconds: float
    output: str = ""
    processor_seconds: str = ""


def read_junit(path: Path, prefix: str = "") -> list[Outcome]:
    outcomes = []
    for case in ElementTree.parse(path).iter("testcase"):
        name, group = case.get("name", ""), case.get("classname", "")
        faults = [*case.iter("failure"), *case.iter("error")]
        verdict = "failed" if faults else "passed" if case.find("skipped") is None else "skipped"
        output = "".join(part.text or "" for part in [*faults, *case.iter("system-out")])
        outcomes.append(Outcome(prefix + (name if group == name else f"{group}::{name}"), verdict,
                                float(case.get("time", 0)), output))
    return outcomes


def outcomes_of(job: Job, own: Outcome | None) -> list[Outcome]:
    """The job's own outcome, and those of the tests inside it. A job that did not run has failed."""
    if own is None or own.verdict == "skipped" or not log_of(job.name).exists():
        return [Outcome(job.name, "failed", 0, f"It did not run. It needs: {', '.join(job.needs)}")]
    own.output = log_of(job.name).read_text(errors="replace")
    if processor_time_of(job.name).exists():
        own.processor_seconds = processor_time_of(job.name).read_text()
    if own.verdict == "passed" and own.output.startswith("open "):
        own.verdict = "open"
    files = sorted(job.results.glob("*.xml")) if job.results else []
    return [own, *(outcome for path in files for outcome in read_junit(path, f"{job.name}/"))]


def read_outcomes(jobs: list[Job]) -> list[Outcome]:
    own = {outcome.name: outcome for outcome in read_junit(JUNIT)}
    return [outcome for job in jobs for outcome in outcomes_of(job, own.get(job.name))]


def summarize(outcomes: list[Outcome], seconds: float) -> bool:
    """Returns whether nothing failed."""
    TIMES.write_text("name\tverdict\tseconds\tprocessor seconds\n" + "".join(
        f"{it.name}\t{it.verdict}\t{it.seconds:.1f}\t{it.processor_seconds}\n" for it in outcomes))
    failures = [outcome for outcome in outcomes if outcome.verdict == "failed"]
    for failure in failures:
        print(f"\n==== FAILED: {failure.name}", *failure.output.strip().splitlines()[-LAST_LINES:], sep="\n")
    print("", *(f"FAILED: {failure.name}" for failure in failures), sep="\n")
    counts = Counter(outcome.verdict for outcome in outcomes)
    print(f"This took {seconds / 60:.1f} minutes. {TIMES} has each test's time, and {FOLDER / 'logs'} its output.")
    print(f"{counts['open']} open bugs showed, as expected, and {counts['skipped']} tests skipped themselves.")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    return not failures
