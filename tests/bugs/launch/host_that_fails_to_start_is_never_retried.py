#!/usr/bin/python3
"""If the shared folder is away on one host for the first seconds of a job, `laggard host` exits there and is never
started again. No step of the whole run is saved, however long it goes on, and no rows are kept. `run` advises checking
the ranks' variables.

Promise: T3, a failure shorter than the rings costs no data; L7; docs/spec/launch-protocol.md, "If both die on a busy
host, or on any while a launch lacks rings, the coordinator runs the launcher again".
Trigger: for the first 8 s, n2 does not show the new working folder, as with a late mount or NFS's cache of names. The
program does not use that folder, and runs for 45 s. CONTROL=1 hides it for 2 s.
Cause: `laggard host` gave up on the secret after 5 s, and the launcher was run again only for hosts that had had a
seat.
"""
import time

from lib.launcher import CONTROL, main, need, until
from lib.batch_jobs import what_run_said


def scenario(site):
    site.start_slurm()
    site.must("mkdir traces; ./rsh n2 mount -t tmpfs tmpfs $PWD/traces")
    job = site.sbatch("-N3 --ntasks-per-node=2",
                      "COUNTS=$PWD/count $L run --out traces/t.lag -- srun ./stepper 450 100")
    need(until(lambda: set(site.on("n2")) & set(site.roles("host")), 30), "the tracer did not start")
    time.sleep(2 if CONTROL else 8)
    site.must("./rsh n2 umount $PWD/traces")
    need(site.job_ends(job, 100) and site.whole_steps("count", 6) == 450, "the job did not run")
    print(what_run_said("job.out"))
    saved = site.saved("traces/t.lag")
    return saved == 450, f"expected 450 saved steps; came {saved}"


main(scenario, hosts=3)
