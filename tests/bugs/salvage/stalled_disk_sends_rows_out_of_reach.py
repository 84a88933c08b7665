#!/usr/bin/python3
"""If the job's file system stalls for 40 s at the end, `run` no longer waits for the rows, and its trace lacks them.

The hosts leave before the disk is back, with their rows only in their own temporary folders. So the printed `close`
finds none either.

Promise: L8 (a batch job waits until 55 s for the hosts, and completes the trace from their files).
Trigger: each host has a temporary folder of its own. With CONTROL=1 they share one.
Cause: a host whose shared disk stood still said that its rows were kept once its own temporary folder had them.
"""
import time
from pathlib import Path

from lib.kept import library, printed_close
from lib.launcher import CONTROL, main, need, until

STEPS = 400
HANG = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shared-disk/"))
    while (!access("/run/hangs", F_OK)) usleep(100000);
  return syscall(SYS_fdatasync, fd);
}
"""


def scenario(site):
    for folder in ("shared-disk", "tmp"):
        Path(folder).mkdir()
    for host in [] if CONTROL else site.hosts:
        site.must(f"$RSH {host} mount -t tmpfs tmpfs $PWD/tmp")
    site.start_slurm()
    job = site.sbatch("-N3", f"TMPDIR=$PWD/tmp COUNTS=$PWD/count LD_PRELOAD={library(site.folder, 'hang', HANG)} "
                             f"$L run --no-mpi --out shared-disk/t.lag -- srun ./stepper {STEPS} 25")
    need(until(lambda: site.whole_steps("count", 3) > 160, 40), "the job did not run")
    Path("/run/hangs").touch()
    need(until(lambda: site.whole_steps("count", 3) >= STEPS - 1, 40), "the ranks did not finish")
    time.sleep(40)
    Path("/run/hangs").unlink()
    need(site.job_ends(job, 40), "the job did not end")
    said = Path("job.out").read_text()
    saved = site.saved("shared-disk/t.lag")
    print(said, printed_close(said) and site.sh(printed_close(said)))
    return saved == STEPS, f"expected {STEPS} steps in the trace of `run`; came {saved}"


main(scenario, hosts=3)
