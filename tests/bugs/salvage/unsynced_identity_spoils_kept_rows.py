#!/usr/bin/python3
"""Kept rows' `identity` is never synced. If a host's power cut empties it, `close --rows` refuses all the synced
rings.

Trigger: two hosts keep their rows, since the stores are paused, and the job is killed. The power cut of one host is
modelled: a preloaded library notes each file that is synced, and that host's file is emptied unless it was, as
delayed allocation leaves them. CONTROL=1 empties nothing.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, REMOTE_SHELL, main, need, processes, send, until

NOTER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  struct stat facts;
  int notes = open(NOTES, O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (!fstat(fd, &facts)) dprintf(notes, "%lu\n", facts.st_ino);
  close(notes);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int) __attribute__((alias("fsync")));
"""


def scenario(site):
    Path("noter.c").write_text(f'#define NOTES "{site.folder}/synced"\n' + NOTER)
    site.must("cc -shared -fPIC noter.c -o noter.so")
    Path("rsh").write_text(REMOTE_SHELL.replace("HOME=/", f"HOME=/ LD_PRELOAD={site.folder}/noter.so"))
    site.start(
        "LD_PRELOAD=$PWD/noter.so $L run --run tide --work-dir W --out t.lag -- "
        "mpiexec.mpich -hosts n0:2,n1:2 -n 4 $PWD/stepper 200 40"
    )
    need(until(lambda: list(Path().glob("W/store*/runs/tide.log")), 30), "the run did not start")

    def both_have_kept():
        send(site.roles("store"), signal.SIGSTOP)
        return len(list(Path().glob("tide.*.rows/n?"))) == 2

    need(until(both_have_kept, 60), "the hosts kept no rows")
    tracer = [pid for pid, (_, words) in processes().items() if Path(words[0]).name == "laggard"]
    send(tracer, signal.SIGSTOP)
    send(tracer, signal.SIGKILL)
    time.sleep(1)
    rows, synced = next(Path().glob("tide.*.rows")), Path("synced").read_text().split()
    need(synced, "no syncs were seen")
    unsynced = [file for file in rows.glob("n1*") if str(file.stat().st_ino) not in synced]
    print("never synced:", [file.name for file in unsynced])
    for file in [] if CONTROL else unsynced:
        file.write_text("")
    for segment in Path().glob("W/store*/segments/*"):
        segment.unlink()
    folders = " ".join(f"--data {runs.parent}" for runs in Path().glob("W/store*/runs"))
    print(site.sh(f"$L close tide {folders} --rows {rows} --out whole.lag")[1])
    saved = site.saved("whole.lag")
    return saved == 200, f"expected 200 saved steps; came {saved}"


main(scenario, hosts=2)
