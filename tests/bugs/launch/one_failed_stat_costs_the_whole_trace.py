#!/usr/bin/python3
"""One `stat` of the secret fails with ESTALE as a host starts. That host's tracer exits at once, and the whole job has
no trace.

`read_secret` means to try 20 times, because "a shared disk may fail for a moment", and does so if `open` fails.

Promises: L7 (processes of the tracer are started again), T3.
Trigger: a single failed call on one of three hosts. CONTROL=1 leaves it out.
Cause: `read_secret` tried again only after an `Error`, and a failed `stat` threw `filesystem_error`.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.kept import library

STEPS = 300
STALE_ONCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int stat(const char* path, struct stat* facts) {
  char host[64] = "";
  gethostname(host, sizeof host);
  if (strstr(path, "/secret") && !strcmp(host, "n1") && !unlink("/run/stale")) return errno = ESTALE, -1;
  return fstatat(AT_FDCWD, path, facts, 0);
}
"""


def scenario(site):
    site.start_slurm()
    if not CONTROL:
        Path("/run/stale").touch()
    job = site.sbatch("-N3", f"LD_PRELOAD={library(site.folder, 'stale', STALE_ONCE)} "
                             f"$L run --no-mpi --out t.lag -- srun ./stepper {STEPS} 100")
    need(site.job_ends(job, 100), "the job did not end")
    print(Path("job.out").read_text())
    saved = site.saved("t.lag")
    return saved == STEPS, f"expected {STEPS} saved steps; came {saved}"


main(scenario, hosts=3)
