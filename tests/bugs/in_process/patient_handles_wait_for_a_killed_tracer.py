#!/usr/bin/python3
"""A program with patient handles waits for ever once all of the tracer's processes have been killed.

Promise: R4, no failure needs handling.
Trigger: SIGKILL for all of them at one time, so that none starts another. The control kills none.
Cause: only a tracer that ended in good order told the rings that no more room would come.
"""
# cores: shared
import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

from lib.case import require
from lib.programs import CONTROL, LAGGARD, RECORDER, WORK, build, verdict

build(r"""
#include <laggard/laggard.h>
static int note(const char* name, const char* text) {
  FILE* file = fopen("note", "w");
  return fputs(text, file), fclose(file), rename("note", name);
}
int main(void) {
  const laggard_options options = {.size = 1, .patient = 1, .ring_bytes = laggard_ring_bytes(256, 1, 1000000000)};
  laggard_recorder* handle;
  if (laggard_recorder_open(&options, &handle) != LAGGARD_OK) return 1;
  laggard_recorder_region(handle, "solve", LAGGARD_WORK);
  for (int row = 0; row < 1000; ++row) {
    if (row == 300) for (note("rings", getenv("LAGGARD_RINGS")); access("go", F_OK) != 0;) usleep(1000);
    for (int pauses = 0; !laggard_recorder_has_room(handle); usleep(10000))
      if (++pauses == 8000) return note("end", "a wait for room that it gave up after 80 s");
    laggard_recorder_row(handle, (int64_t[]){5000000}, 1);
  }
  laggard_recorder_close(handle);
  return note("end", "that");
}""", *RECORDER, compiler="cc")


def signal_tracer(number):
    """Returns the processes that were there, which all have this script's folder for TMPDIR."""
    found = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if str((process / "exe").readlink()) == LAGGARD and \
                    f"TMPDIR={WORK}".encode() in (process / "environ").read_bytes().split(b"\0"):
                os.kill(int(process.name), number)
                found.add(process.name)
    return found


job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", "sh", "-c", "./app; true"], stdin=subprocess.DEVNULL,
                       start_new_session=True)
require(Path("rings").exists, 60, "the first rows")
if not CONTROL:
    require(lambda: signal_tracer(signal.SIGSTOP) == signal_tracer(signal.SIGSTOP), 30, "the tracer's stop")
    require(lambda: not signal_tracer(signal.SIGKILL), 30, "the tracer's end")
Path("go").touch()
require(Path("end").exists, 200, "the program's end")
job.wait(timeout=100)
shutil.rmtree(Path("rings").read_text(), ignore_errors=True)
verdict(Path("end").read_text() == "that", "the program to finish", Path("end").read_text())
