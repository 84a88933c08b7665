"""How long each job takes, and how much of a core it keeps busy."""

import functools
from dataclasses import dataclass

from kinds import COMPUTATION, SOURCE, Job, Kind
from outcomes import read_receipt

COSTS = SOURCE / ".ci" / "costs.tsv"
# However little a sleeper computes, it starts processes and writes to disks.
LEAST_LOAD_PERCENT = 12


@dataclass
class Cost:
    seconds: float
    load_percent: int  # Of one core.

    def claimed_load(self) -> int:
        return min(100, max(LEAST_LOAD_PERCENT, self.load_percent))


UNMEASURED = Cost(30, 40)
UNMEASURED_SUITE = Cost(120, 100)


@functools.cache
def measured_costs() -> dict[str, Cost]:
    rows = [line.split("\t") for line in COSTS.read_text().splitlines() if not line.startswith("#")]
    return {name: Cost(float(seconds), int(load)) for name, seconds, load in rows}


def cost_of(job: Job) -> Cost:
    return measured_costs().get(job.name, UNMEASURED_SUITE if job.kind is Kind.SUITE else UNMEASURED)


def new_cost_of(job: Job) -> Cost | None:
    """What the job's last run shows of its cost."""
    receipt = read_receipt(job)
    # A script that fails stops early or waits in vain. A suite goes on with its other tests.
    if not receipt or (not receipt.passed and job.kind not in (Kind.SUITE, Kind.SANITIZED)):
        return None
    seconds = receipt.ended - receipt.began
    # The order of computation matters most when the caches are empty, and a hit says nothing of that.
    if job.kind in COMPUTATION and job.name in measured_costs() and seconds < measured_costs()[job.name].seconds / 4:
        return None
    return Cost(seconds, round(100 * receipt.processor_seconds / seconds))


def save_costs(ran: list[Job], all_jobs: list[Job]) -> None:
    """Takes the costs of the jobs that ran, and drops those of jobs that no longer exist."""
    names = {job.name for job in all_jobs}
    costs = measured_costs() | {job.name: cost for job in ran if (cost := new_cost_of(job))}
    COSTS.write_text("# Job, seconds, and load in percent of a core. `.ci/run --save-costs` writes this.\n" + "".join(
        f"{name}\t{cost.seconds:.0f}\t{cost.load_percent}\n" for name, cost in sorted(costs.items()) if name in names))
