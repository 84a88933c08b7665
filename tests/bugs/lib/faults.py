"""Faulty disks and links for the scripts on stores."""

import contextlib
import glob
import json
import os
import socket
import subprocess
import threading
import time

from lib.case import SetUpFailed

# A read of BAD_FILE fails with EIO if it touches a sector that has a file `bad.OFFSET`. A write there removes that.
BAD_SECTORS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int touches_bad(int fd, off_t offset, size_t count, int mends) {
  char link[64], path[4096] = "", bad[32];
  int found = 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, getenv("BAD_FILE"))) return 0;
  for (off_t sector = offset / 512 * 512; sector < offset + count; sector += 512) {
    snprintf(bad, sizeof bad, "bad.%ld", sector);
    found |= !(mends ? unlink(bad) : access(bad, F_OK));
  }
  return found;
}
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  if (touches_bad(fd, offset, count, 0)) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pwrite(int fd, const void* from, size_t count, off_t offset) {
  touches_bad(fd, offset, count, 1);
  return syscall(SYS_pwrite64, fd, from, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""

# A process that reads kept rows makes the file `paused` in $CASE, and sleeps for 15 s, in the middle of saving them.
HELD_UP_SALVAGE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int reads;
static void note_read(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, ".rows/") || ++reads != 12) return;
  close(openat(open(getenv("CASE"), O_RDONLY), "paused", O_CREAT | O_WRONLY, 0600));
  sleep(15);
}
ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  return note_read(fd), syscall(SYS_pread64, fd, bytes, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def preloading(source, **variables):
    """An environment in which that C code stands in for the C library's."""
    open("disk.c", "w").write(source)
    if subprocess.run(["cc", "-shared", "-fPIC", "disk.c", "-o", "disk.so"]).returncode:
        raise SetUpFailed("cc failed")
    return {**os.environ, "LD_PRELOAD": os.path.abspath("disk.so"), **variables}


def hold_up_reading_of_kept_rows():
    """In the middle of salvage, in all that is started from now on."""
    os.environ.update(preloading(HELD_UP_SALVAGE, CASE=os.getcwd()))


def spoil_sector(file, offset, reads_as_zeros):
    if reads_as_zeros:
        with open(file, "r+b") as spoilt:
            spoilt.seek(offset)
            spoilt.write(bytes(512))
    else:
        open(f"bad.{offset}", "w").close()


def has_bad_sectors():
    return bool(glob.glob("bad.*"))


def thin_link_to(address, answers_per_second, questions_per_second=1e12, chunk=2048):
    """Returns the address of a proxy on loopback that passes bytes on at those rates."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, rate):
        with contextlib.suppress(OSError):
            while data := source.recv(chunk):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.socket()
            if far.connect_ex(("127.0.0.1", int(address.split(":")[1]))):
                near.close()
                continue
            for ends in ((near, far, questions_per_second), (far, near, answers_per_second)):
                ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return "%s:%d" % listener.getsockname()


def write_view(stores, *first_stores):
    """A cluster file with other addresses for those."""
    cluster = {"secret_file": stores.file + ".secret", "stores": [*first_stores, *stores.addresses[len(first_stores):]]}
    with open("view.json", "w") as file:
        json.dump(cluster, file)
    return os.path.abspath("view.json")
