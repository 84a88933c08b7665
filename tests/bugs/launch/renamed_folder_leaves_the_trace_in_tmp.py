#!/usr/bin/python3
"""A script renames its output folder once its launch is over. The trace is then in neither folder, but only among the
node's temporary files, and the printed `close` names folders that do not exist.

Promise: docs/running.md, if the command removes the folder around WORK, "the tracer makes both again".
Trigger: `mv out done` follows `srun`. CONTROL=1 waits for the trace in between.
Cause: only a store that has yet to write makes the folder again. If the run's end is on the stores by then,
TraceWriter::write_file finds no folder, and takes that for a failed disk.
"""
from pathlib import Path

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, main, need

STEPS, CASES = 30, 6


def scenario(site):
    site.start_slurm()
    Path("script").write_text(f"srun ./stepper {STEPS} 100\n"
                              + "until [ -e out/t.lag ]; do sleep 0.1; done\n" * CONTROL + "mv out done\n")
    for case in range(CASES):
        site.must("rm -rf out done job.out; mkdir out")
        job = site.sbatch("-N3 --ntasks-per-node=2", "$L run --out out/t.lag -- bash -e script")
        need(site.job_ends(job), "the job did not end")
        said = what_run_said("job.out")
        if max(site.saved("out/t.lag"), site.saved("done/t.lag")) < STEPS:
            print(said)
            for line in said and Path("job.out").read_text().splitlines():
                if line.startswith("  laggard close"):
                    print(site.sh(line.replace("laggard", "$L", 1))[1])
            return False, f"expected a trace in `out` or `done`; job {case + 1} left none"
    return True, f"expected a trace in `out` or `done`; all {CASES} jobs left one"


main(scenario, hosts=3)
