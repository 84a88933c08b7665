#!/usr/bin/python3
"""A few file calls of `close` fail in a row. It then writes a trace without the sealed rows, and exits with 0.

Promises: no window is lost silently (the brief).
Trigger: each call that opens, lists, looks at or reads a segment or a file of kept rows fails in turn, once or three
    times, with ESTALE or EIO. With CONTROL=1 none fails.
Cause: whatever could not be listed or read counted as absent.
"""
import itertools
import os
import shutil
import subprocess

from lib.by_hand import Job
from lib.faults import preloading
from lib.stores import CONTROL, LAGGARD, SetUpFailed, Stores, main, wait_until

STEPS = 200
FAULTS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static _Atomic int calls;
static int fails(const char* path) {
  if (!strstr(path, "segments")) return 0;
  const int late = calls++ - atoi(getenv("FIRST"));
  if (late < 0 || late >= atoi(getenv("TIMES"))) return 0;
  fclose(fopen("struck", "w"));
  return errno = atoi(getenv("ERROR"));
}
#define CALL(name, path, parameters, ...) \
  long name parameters { return fails(path) ? -1 : ((long (*) parameters)dlsym(RTLD_NEXT, #name))(__VA_ARGS__); }
static const char* path_of(int fd) {
  static __thread char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  memset(path, 0, sizeof path);
  return readlink(link, path, sizeof path - 1) > 0 ? path : "";
}
CALL(open, path, (const char* path, int flags, int mode), path, flags, mode)
CALL(openat, path, (int at, const char* path, int flags, int mode), at, path, flags, mode)
CALL(stat, path, (const char* path, void* to), path, to)
CALL(fstat, path_of(fd), (int fd, void* to), fd, to)
CALL(pread, path_of(fd), (int fd, void* to, size_t count, off_t at), fd, to, count, at)
"""


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS, pause_us=50000)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    job.await_ranks()
    wait_until(job.are_rows_on_stores, 30, "sealed rows")
    job.give_hosts_back()
    stores.stop()
    # Each segment has a single copy, on a store or among the kept rows.
    for index in range(3):
        shutil.copytree(f"cluster{index}", f"bare{index}", ignore=shutil.ignore_patterns("*tide@*"))
        shutil.copytree(f"cluster{index}/segments", "kept/segments", dirs_exist_ok=True)
    shutil.copytree("kept", "cluster0", dirs_exist_ok=True)
    commands = ["--data=cluster0", "--data=bare1"], ["--data=bare0", "--data=bare1", "--rows=kept/segments"]
    faulty, wrong, tries = preloading(FAULTS), [], 0
    for flags, error, times in itertools.product(commands, (116, 5), (0,) if CONTROL else (1, 3)):
        for first in itertools.count():
            tries += 1
            out, fault = f"{tries}.lag", {"FIRST": str(first), "TIMES": str(times), "ERROR": str(error)}
            done = subprocess.run([LAGGARD, "close", "tide", *flags, "--out", out], capture_output=True, text=True,
                                  env={**os.environ, **faulty, **fault}, timeout=60)
            is_told = done.returncode == 1 and "segments" in done.stderr
            if not is_told and (done.returncode != 0 or len(laggard.saved_steps(out)) != STEPS):
                wrong.append((flags, fault, done.returncode, done.stderr))
            if not os.path.exists("struck"):
                break
            os.remove("struck")
        if first < 10 and not CONTROL:
            raise SetUpFailed(f"only {first} calls were seen")
    print(*wrong, sep="\n")
    return not wrong, f"expected a whole trace or a failure that names the file, {tries} times; {len(wrong)} wrong"


main(case)
