#!/usr/bin/python3
"""`srun --export=ALL,LD_PRELOAD=LIB` runs the ranks without LIB under `run`, and nothing says so.

Trigger: plain use: the usual way to give Darshan or an allocator to the ranks alone. So do
`--export=LD_PRELOAD=LIB` and Open MPI's `--mca mca_base_env_list LD_PRELOAD=LIB`.
CONTROL=1 exports LD_PRELOAD in the script instead.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need

TOOL = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
__attribute__((constructor)) static void hello(void) {
  if (strcmp(program_invocation_short_name, "stepper") == 0) puts("the tool is loaded");
}
"""


def scenario(site):
    site.start_slurm()
    Path("tool.c").write_text(TOOL)
    site.must("cc -shared -fPIC tool.c -o libtool.so")
    setting, loaded = f"LD_PRELOAD={site.folder}/libtool.so", {}
    launchers = {
        "all": ("srun", f"--export=ALL,{setting}"),
        "list": ("srun", f"--export={setting}"),
        "mca": ("mpirun.openmpi", f"--mca mca_base_env_list {setting}"),
    }
    for name, (launcher, option) in launchers.items():
        command = f"{launcher} {'' if CONTROL else option} ./stepper 10 20"
        job = site.sbatch(
            "-N2 -n2",
            (f"export {setting}\n" if CONTROL else "")
            + f"{command} > {name}.alone\n$L run --out {name}.lag -- {command} > {name}.traced",
            name,
        )
        need(site.job_ends(job), "the job did not end")
        alone, traced = (Path(f"{name}.{how}").read_text().count("the tool is loaded") for how in ("alone", "traced"))
        need(alone == 2 and site.saved(f"{name}.lag") == 10, Path(f"{name}.out").read_text())
        loaded[name] = traced
    return set(loaded.values()) == {2}, f"expected the tool in both ranks, as without `run`; came {loaded}"


main(scenario, hosts=2)
