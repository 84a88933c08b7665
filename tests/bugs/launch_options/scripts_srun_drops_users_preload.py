#!/usr/bin/python3
"""If a script or `timeout` calls `srun --export=ALL,LD_PRELOAD=LIB`, the ranks run without LIB, and nothing says
so.

Trigger: plain use: the usual way to give Darshan, an allocator or a GPU transport to the ranks alone.
CONTROL=1 puts srun itself after `--`.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    command = "srun --export=ALL,LD_PRELOAD=libm.so.6 printenv LD_PRELOAD"
    Path("launch.sh").write_text(command + "\n")
    ways = {"script": "bash launch.sh", "timeout": f"timeout 100 {command}"}
    lines = [f"$L run --out {name}.lag -- {command if CONTROL else way} > {name}" for name, way in ways.items()]
    need(site.job_ends(site.sbatch("-N2 -n2", "\n".join(["bash launch.sh > alone", *lines]))), "the job did not end")
    need(Path("alone").read_text().count("libm.so.6") == 2, Path("job.out").read_text())
    loaded = {
        (name, library): Path(name).read_text().count(library)
        for name in ways
        for library in ("libm.so.6", "liblaggard_mpi.so")
    }
    return set(loaded.values()) == {2}, f"expected it and ours in both ranks; came {loaded}"


main(scenario, hosts=2)
