#!/usr/bin/python3
"""A Kokkos tool that a launcher's option names takes the place of ours, and the two variables for it disagree.

Trigger: `--kokkos` with `srun --export=ALL,KOKKOS_TOOLS_LIBS=X`, `mpirun -x` or `-genv`. Kokkos 4 does not start if
KOKKOS_PROFILE_LIBRARY then says something else. CONTROL=1 sets the variable before `run`.
"""
from pathlib import Path

from lib.launcher import BUILD, CONTROL, main, need


def scenario(site):
    site.start_slurm()
    Path("show").write_text('echo "tools: $KOKKOS_TOOLS_LIBS $KOKKOS_PROFILE_LIBRARY"\n')
    came = []
    for job, launcher, option in [("salloc -N1", "srun", "--export=ALL,KOKKOS_TOOLS_LIBS=x.so,A=1"),
                                  ("", "mpirun.openmpi -n 1", "-x KOKKOS_PROFILE_LIBRARY=x.so"),
                                  ("", "mpirun.mpich -n 1", "-genv KOKKOS_TOOLS_LIBS x.so")]:
        before, option = ("KOKKOS_TOOLS_LIBS=x.so", "") if CONTROL else ("", option)
        status, said = site.sh(f"{before} {job} $L run --kokkos -- {launcher} {option} sh show")
        need(status == 0, said)
        came += [line.split()[1:] for line in said.splitlines() if line.startswith("tools:")]
    both = f"x.so;{BUILD}/liblaggard_kokkos.so"
    return came == [[both, both]] * 3, f"expected {both} in both variables; came {came}"


main(scenario, hosts=1)
