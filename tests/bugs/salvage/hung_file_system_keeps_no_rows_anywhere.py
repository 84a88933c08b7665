#!/usr/bin/python3
"""If the job's file system hangs at the end, no host keeps its rows anywhere, though each has a sound temporary folder.

WORK and RUN.JOB.rows lie beside the trace, so the hang that stops saving also stops the keeping of rows. A disk that
fails sends the rows to the temporary folder, but one that hangs is waited for until the batch job ends. When it is
back, the printed `close` has no rows, and every step since the last saved block is lost.

Promise: L8 (unsaved rows are kept after 15 s, and the printed `close` completes the trace).
Trigger: writes and syncs in the job's folder hang from before the program's end until after the job's. CONTROL=1 makes
them fail with EIO instead.
Cause: a host turned to its temporary folder only if the first disk failed, and had no time limit.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.kept import library, printed_close

STEPS = 400
HANG = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, "/shared-disk/")) return 0;
  for (int turn = 0; turn < 1500 && !access("/run/hangs", F_OK); ++turn) usleep(100000);
  return !access("/run/fails", F_OK) && (errno = EIO);
}
ssize_t pwrite(int fd, const void* from, size_t count, off_t at) {
  return fails(fd) ? -1 : syscall(SYS_pwrite64, fd, from, count, at);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
int fdatasync(int fd) { return fails(fd) ? -1 : syscall(SYS_fdatasync, fd); }
"""


def scenario(site):
    site.start_slurm()
    Path("shared-disk").mkdir()
    job = site.sbatch("-N3", f"COUNTS=$PWD/count LD_PRELOAD={library(site.folder, 'hang', HANG)} "
                             f"$L run --no-mpi --out shared-disk/t.lag -- srun ./stepper {STEPS} 25")
    need(until(lambda: site.whole_steps("count", 3) > 160, 40), "the job did not run")
    fault = Path("/run/fails" if CONTROL else "/run/hangs")
    fault.touch()
    need(site.job_ends(job, 100), "the job did not end")
    fault.unlink()
    until(lambda: not site.roles("host"), 5)
    said = Path("job.out").read_text()
    print(said)
    if command := printed_close(said):
        print(site.sh(command)[1])
    saved = max(map(site.saved, Path("shared-disk").glob("t*.lag")), default=0)
    kept = [file for place in ("/run", ".") for file in Path(place).glob("*/*.rows/n*")]
    return saved == STEPS, (
        f"expected {STEPS} steps from `run` or its `close`; came {saved}, and the rows of {len(kept)} hosts")


main(scenario, hosts=3)
