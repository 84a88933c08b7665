#!/usr/bin/python3
"""Of three chained Slurm jobs, the first hangs and is cancelled. Their campaign counts the hang as a restart's pause,
and does not open with it.

Promise: docs/campaigns.md. One cause in all three jobs is one finding, and the steps that were done again are counted.
Trigger: rank 1 of the first job never leaves `solve`. CONTROL=1 lets that job finish.
Cause: the pause began at a job's last saved step.
"""
import json
from pathlib import Path

from lib.launcher import CONTROL, main, need

# Rank 1 has twice the work. The times are stated, so that a busy machine does not change them.
PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

static void note(const char* what, const char* job) {
  struct timeval now;
  char name[40];
  gettimeofday(&now, NULL);
  snprintf(name, sizeof name, "%s%s", what, job);
  FILE* file = fopen(name, "w");
  fprintf(file, "%ld.%06ld", now.tv_sec, now.tv_usec);
  fclose(file);
}

int main(int argc, char** argv) {
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  const int is_heavy = laggard_rank() == 1;
  for (int step = atoi(argv[2]); step <= atoi(argv[3]); ++step) {
    usleep(50000);
    laggard_add(solve, is_heavy ? 48000000 : 24000000);
    laggard_add(halo, is_heavy ? 1000000 : 25000000);
    laggard_label(step);
    laggard_step();
    if (is_heavy && step == atoi(argv[2])) note("began", argv[1]);
  }
  if (argc > 4) {
    laggard_begin(is_heavy ? solve : halo);
    pause();
  }
  return 0;
}
"""
CANCEL = "--on-alert 'date +%s.%N > cancelled; scancel $SLURM_JOB_ID'"


def scenario(site):
    site.build("model", PROGRAM)
    site.start_slurm()
    jobs = []
    for number, (ranks, steps) in enumerate([(4, "0 59" if CONTROL else "0 59 hang"), (4, "40 99"), (6, "100 159")], 1):
        after = f"--dependency=afterany:{jobs[-1]}" if jobs else ""
        jobs.append(site.sbatch(f"-N2 -n{ranks} {after}", f"$L run --out {number}.lag {CANCEL if number == 1 else ''} "
                                f"-- srun ./model {number} {steps}", f"job{number}"))
    need(site.job_ends(jobs[-1], 200), "the jobs did not end")
    need(CONTROL or Path("cancelled").exists(), "no alert came")
    numbers = [json.loads(site.must(f"$L info --json {number}.lag"))["job"] for number in (1, 2, 3)]
    answer = json.loads(site.must("$L report --json 1.lag 2.lag 3.lag"))
    opening = site.must("$L report 1.lag 2.lag 3.lag").splitlines()[1]
    heavy = [(of["ranks"], [job["job"] for job in of["jobs"]]) for of in answer["findings"]
             if (of["kind"], of["region"]) == ("overloaded", "solve")]
    pause = answer["jobs"][1]["pause_ns"] / 1e9
    # A hang is told after ten seconds or more, and the ranks' last word may be a few seconds old.
    most = pause if CONTROL else float(Path("began2").read_text()) - float(Path("cancelled").read_text()) + 5
    came = numbers, heavy, answer["redone_steps"], opening.startswith("Job 1 ended while it hung"), pause <= most
    expected = jobs, [([1], [1, 2, 3])], 20, not CONTROL, True
    return came == expected, f"expected {expected}; came {came}, with a pause of {pause:.1f} s"


main(scenario, hosts=2)
