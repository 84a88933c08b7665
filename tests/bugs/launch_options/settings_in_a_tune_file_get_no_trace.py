#!/usr/bin/python3
"""A job that reaches its hosts by a setting in `mpirun --tune FILE` runs, but gets no trace.

Promise: Open MPI's hosts are reached by a second mpirun, with the first one's hosts (docs/sites.md).
Trigger: plain use: the file names the remote shell. CONTROL=1 has the same `--mca` on the command line.
Cause: `reaching_hosts` in mpirun.cc passes `--mca` on to the second mpirun, but not `--tune` or `--am`.
"""
from lib.launcher import CONTROL, main, need


def scenario(site):
    site.must('echo "--mca plm_rsh_agent $RSH" > site.conf')
    settings = "$(cat site.conf)" if CONTROL else "--tune site.conf"
    status, said = site.sh("unset OMPI_MCA_plm_rsh_agent; $L run --out t.lag -- "
                           f"mpirun.openmpi {settings} -x COUNTS=$PWD/count -H n0,n1 -n 2 ./stepper 20 10")
    print(said)
    need(status == 0 and site.whole_steps("count", 2) == 20, "the program did not run")
    saved = site.saved("t.lag")
    return saved == 20, f"expected 20 saved steps; came {saved}"


main(scenario, hosts=2)
