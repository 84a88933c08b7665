#!/usr/bin/python3
"""Two launches that begin together under one name are mixed, and two of PyTorch's without a name are refused.

Trigger: the second rank of each launch starts in the opposite order. With ports of their own, as torchrun gives them,
both must be traced. As two programs in each task of one step, they must not be mixed. A step whose tasks run one
program after another keeps its traces, and so does a program that starts two others at once.
CONTROL=1 gives each launch a name of its own.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

STEP = "SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={rank}"

# It records one step, and meanwhile runs its arguments.
DRIVER = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  laggard_add(laggard_region("drive", LAGGARD_WORK), 1000);
  int status = system(argv[1]);
  laggard_step();
  return status;
}
"""


def scenario(site):
    def traces(name, script):
        Path("script").write_text(script + "wait\n")
        print(site.must(f"$L run --out {name}.lag -- bash script"))
        return sorted(site.saved(path) for path in Path().glob(f"{name}*.lag"))

    def crossed(variables):
        return "".join(f"{f'LAGGARD_LAUNCH_NAME={steps}' * CONTROL} {variables.format(rank=rank, port=steps)} "
                       f"./stepper {steps} 40 & sleep 0.1\n" for rank, steps in [(0, 20), (0, 30), (1, 30), (1, 20)])

    site.build("driver", DRIVER)
    torch = "MASTER_PORT={port} RANK={rank} WORLD_SIZE=2"
    came = [traces("a", crossed(f"TORCHELASTIC_RUN_ID=job7 {torch}")), traces("b", crossed(torch)),
            traces("c", "".join(f"{STEP.format(rank=rank)} sh -c './stepper 20 {pause}; ./stepper 30 {pause}' &\n"
                                for rank, pause in enumerate([1, 30]))),
            traces("d", "".join(f"{STEP.format(rank=rank)} ./driver './stepper 20 30 & ./stepper 20 30; wait' &\n"
                                for rank in range(2))),
            traces("e", crossed(STEP))]
    return (came[:3] == [[20, 30]] * 3 and 1 in came[3] and came[4] in ([], [20, 30]),
            f"expected 20 and 30 steps three times, then 1, then 20 and 30 or no trace; came {came}")


main(scenario)
