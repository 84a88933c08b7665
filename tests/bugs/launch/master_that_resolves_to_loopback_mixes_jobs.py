#!/usr/bin/python3
"""Two torchrun jobs run side by side, each with its master's full name. On hosts that resolve their own name to
127.0.1.1, as Debian's do, both are refused and get no trace.

Promise: L3; docs/running.md, ranks whose MASTER_ADDR names different hosts of the job are of different launches.
Trigger: that line in each host's /etc/hosts. CONTROL=1 has the host's real address there.
Cause: `Masters::host_of` finds no host for a loopback address, and `differ` is then false.
"""
import re
from pathlib import Path

from lib.batch_jobs import saved_steps, torchrun, what_run_said
from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    names = re.sub(r" (n\d)", r" \1.example.org \1", Path("hosts").read_text())
    for host in site.hosts:
        Path(f"hosts.{host}").write_text(names if CONTROL else re.sub(rf"\S+ {host}\.", f"127.0.1.1 {host}.", names))
        site.must(f"./rsh {host} mount --bind $PWD/hosts.{host} /etc/hosts")
    Path("worker").write_text("[ $RANK != $1 ] || sleep 2; exec ./stepper $2 100")
    Path("script").write_text("".join(
        f"srun -N1 -n1 -w n{2 * job + node} {torchrun()} --nnodes 2 --node-rank {node} --nproc-per-node 1 "
        f"--master-addr n{2 * job}.example.org --no-python sh worker {1 - job} {60 + 10 * job} &\n"
        for job in (0, 1) for node in (0, 1)) + "wait")
    need(site.job_ends(site.sbatch("-N4 --ntasks-per-node=1", "$L run --out t.lag -- bash script")), "the job hung")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return sorted(came.values()) == [60, 70], f"expected traces of 60 and 70 steps; came {came}"


main(scenario, hosts=4)
