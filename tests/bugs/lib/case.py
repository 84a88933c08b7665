"""What every script needs: the program under test, a folder, namespaces, and the three ways to end.

The other modules of this package add programs and clusters to this.
"""

import atexit
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import traceback

from lib.internal_errors import internal_errors_in

CONTROL = os.environ.get("CONTROL") == "1"
LAGGARD = os.path.abspath(sys.argv[1])
BUILD = os.path.dirname(LAGGARD)
SOURCE = os.path.dirname(BUILD)
RECORDER = [f"-I{SOURCE}/include", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-llaggard"]
RIGHT, BUG, SET_UP_FAILED = 0, 1, 2


class SetUpFailed(Exception):
    """The script could not get as far as its question."""


def give_up(why):
    print("set-up failed:", why, flush=True)
    sys.exit(SET_UP_FAILED)


def verdict(right, expected, came):
    print(f"expected {expected}; came {came}")
    sys.exit(RIGHT if right else BUG)


def judge(ask):
    """`ask` returns whether all is right, and a line about it. Returns the exit status."""
    try:
        right, line = ask()
    except Exception as error:
        traceback.print_exc()
        print("set-up failed:", error, flush=True)
        return SET_UP_FAILED
    print(line, flush=True)
    return RIGHT if right else BUG


def print_internal_errors(folder):
    """run.py fails a script that prints one."""
    print(internal_errors_in(folder), end="", flush=True)


def new_folder():
    """It goes when the script ends, unless KEEP is set."""
    folder = tempfile.mkdtemp(prefix="laggard-case-")
    if os.environ.get("KEEP"):
        atexit.register(print, "kept", folder, file=sys.stderr)
    else:
        atexit.register(shutil.rmtree, folder, ignore_errors=True)
    atexit.register(print_internal_errors, folder)
    return folder


def judge_in_namespaces(ask, *more):
    """Runs the script again with a network, mounts, IPC and processes of its own, so that nothing outlives it or
    is reached outside. There `ask` gets a new folder. `more` are further words for unshare."""
    if folder := os.environ.get("CASE_FOLDER"):
        status = judge(lambda: ask(folder))
        os._exit(status and status + 10)  # unshare's own failure is 1.
    command = ["unshare", "--net", "--mount", "--ipc", "--pid", "--mount-proc", "--fork", "--kill-child", *more,
               sys.executable, os.path.abspath(sys.argv[0]), LAGGARD, *sys.argv[2:]]
    status = subprocess.run(command, env={**os.environ, "CASE_FOLDER": new_folder()}).returncode
    sys.exit({0: RIGHT, BUG + 10: BUG}.get(status, SET_UP_FAILED))


def until(holds, seconds, pause=0.1):
    """Its last answer. The script must judge that, or what it waited for."""
    deadline = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < deadline:
        time.sleep(pause)
    if not answer:
        lines = [str(frame.lineno) for frame in traceback.extract_stack() if "/lib/" not in frame.filename]
        print(f"a wait of {seconds:.0f} s ran out, in line {' > '.join(lines)}", flush=True)
    return answer


def require(holds, seconds, what):
    """A wait that the rest of the script depends on."""
    if not (answer := until(holds, seconds)):
        raise SetUpFailed(f"timed out waiting for {what}")
    return answer


def records(path):
    """Each record's offset, manifest bytes and body bytes."""
    data, offset, found = open(path, "rb").read(), 0, []
    while data[offset:offset + 6] == b"LAGREC":
        manifest, body = struct.unpack_from("<II", data, offset + 16)
        found.append((offset, manifest, body))
        offset += 56 + manifest + body
    return found
