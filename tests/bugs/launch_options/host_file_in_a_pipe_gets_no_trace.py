#!/usr/bin/python3
"""`mpiexec -f <(list the hosts)` runs, but gets no trace.

Promise: MPICH's hosts are reached by a second mpiexec, with the first one's hosts (docs/sites.md).
Trigger: plain use of bash's process substitution for the host file. CONTROL=1 gives a plain file.
Cause: the second mpiexec is given the same /dev/fd/63, which it does not have, and which can be read only once.
"""
from lib.launcher import CONTROL, main, need


def scenario(site):
    site.must(r"printf 'n0\nn1\n' > nodes")
    hosts = "nodes" if CONTROL else "<(sort -u nodes)"
    status, said = site.sh(f"COUNTS=$PWD/count $L run --out t.lag -- mpiexec.mpich -f {hosts} -n 2 ./stepper 20 10")
    print(said)
    need(status == 0 and site.whole_steps("count", 2) == 20, "the program did not run")
    saved = site.saved("t.lag")
    return saved == 20, f"expected 20 saved steps; came {saved}"


main(scenario, hosts=2)
