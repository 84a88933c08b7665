"""Fails one file call after another, in a command and all its children."""

import itertools
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.case import CONTROL, SetUpFailed
from lib.faults import preloading

EIO, ENOSPC, ESTALE = 5, 28, 116

# The processes count their calls on files under $FAULTY together, in the file $CALLS.
SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
long syscall(long, ...);
int snprintf(char*, size_t, const char*, ...);
static struct { _Atomic int calls; char struck[1020]; }* shared;
static char* faulty;
static int first, times, error;
__attribute__((constructor)) static void begin(void) {
  if (!getenv("CALLS")) return;
  const int fd = syscall(SYS_open, getenv("CALLS"), 2);
  faulty = strdup(getenv("FAULTY"));
  first = atoi(getenv("FIRST")), times = atoi(getenv("TIMES")), error = atoi(getenv("ERROR"));
  shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  syscall(SYS_close, fd);
}
static int fails(const char* call, int at, const char* name) {
  char link[64], folder[600] = "", path[1000];
  if (!shared || !name) return 0;
  snprintf(link, sizeof link, at < 0 ? "/proc/self/cwd" : "/proc/self/fd/%d", at);
  if (*name != '/') syscall(SYS_readlink, link, folder, sizeof folder - 1);
  snprintf(path, sizeof path, "%s/%s", folder, name);
  if (!strstr(path, faulty)) return 0;
  const int late = shared->calls++ - first;
  if (late < 0 || late >= times) return 0;
  if (late == 0) snprintf(shared->struck, sizeof shared->struck, "%s %s", call, path);
  return errno = error;
}
#define FAIL(name, result, at, path, parameters, ...) long name parameters { \
  return fails(#name, at, path) ? result : ((long (*) parameters)dlsym(RTLD_NEXT, #name))(__VA_ARGS__); }
#define BY_PATH(name, result) FAIL(name, result, -1, path, (const char* path, long a, long b), path, a, b)
#define AT(name) FAIL(name, -1, at, path, (int at, const char* path, long a, long b, long c), at, path, a, b, c)
#define BY_FD(name) FAIL(name, -1, fd, "", (int fd, long a, long b, long c), fd, a, b, c)
BY_PATH(open, -1) BY_PATH(stat, -1) BY_PATH(lstat, -1) BY_PATH(access, -1) BY_PATH(mkdir, -1) BY_PATH(rename, -1)
BY_PATH(link, -1) BY_PATH(unlink, -1) BY_PATH(remove, -1) BY_PATH(rmdir, -1) BY_PATH(opendir, 0) BY_PATH(fopen64, 0)
AT(openat) AT(statx) AT(renameat2) AT(linkat) AT(unlinkat)
BY_FD(fstat) BY_FD(pread) BY_FD(pwrite) BY_FD(fsync) BY_FD(fdatasync) BY_FD(ftruncate) BY_FD(flock)
"""


def fail_each_call(attempt, faults, at_once=1):
    """Calls attempt(folder, environment) with a new folder for each call and each (error, times) in `faults`. That
    returns what is wrong, if anything. Returns the verdict."""
    preloaded, numbers, wrong = preloading(SOURCE, FAULTY=os.getcwd()), itertools.count(), []

    def fail(first, error, times):
        folder = Path(f"try{len(os.listdir())}-{next(numbers)}").absolute()
        folder.mkdir()
        counter = folder / "calls"
        counter.write_bytes(bytes(1024))
        fault = {"FIRST": str(first), "ERROR": str(error), "TIMES": str(times)}
        flaw = attempt(folder, {**preloaded, **fault, "CALLS": str(counter)})
        calls, struck = struct.unpack("i1020s", counter.read_bytes())
        if flaw:
            wrong.append(flaw)
            print(fault, struck.rstrip(b"\0").decode(), flaw, flush=True)
        return calls

    calls = fail(0, 0, 0)
    if calls < 20:
        raise SetUpFailed(f"only {calls} calls were seen")
    tries = [] if CONTROL else [(first, *fault) for fault in faults for first in range(calls)]
    with ThreadPoolExecutor(at_once) as pool:
        list(pool.map(lambda fault: fail(*fault), tries))
    return not wrong, f"expected a whole trace, at once or at a second try, {len(tries)} times; {len(wrong)} wrong"
