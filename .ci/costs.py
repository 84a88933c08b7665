"""How long each job takes, and how much of a core it keeps busy."""

import functools
from dataclasses import dataclass

from kinds import SOURCE, Job, Kind
from outcomes import Outcome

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


def save_costs(outcomes: list[Outcome]) -> None:
    costs = measured_costs() | {
        it.name: Cost(it.seconds, round(100 * float(it.processor_seconds) / it.seconds))
        for it in outcomes if it.processor_seconds and it.verdict != "failed"}
    COSTS.write_text("# Job, seconds, and load in percent of a core. `.ci/run --save-costs` writes this.\n" + "".join(
        f"{name}\t{cost.seconds:.0f}\t{cost.load_percent}\n" for name, cost in sorted(costs.items())))
