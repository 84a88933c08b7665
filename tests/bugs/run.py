#!/usr/bin/python3
"""Runs the scripts in these folders side by side. Each shows one bug on the real programs, and exits 0 without it.

    run.py                  all of them
    run.py ends NAME        a folder's, and one more
    run.py --control        each without its trigger, so that all must pass

    run.py --open           those of open.txt, until each has shown its bug

Those in open.txt are expected to fail. It needs root; see README.md.
"""

import argparse
import os
import queue
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.internal_errors import MARK as INTERNAL_ERROR

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1]
PREVIOUS_RELEASE = SOURCE / "build-previous/build/laggard"
CORES = sorted(os.sched_getaffinity(0))
LONGEST_SECONDS = 900
SHOWS_ITS_BUG = 1
# A bug that shows in a third of its runs misses this many in a row once in 3,000 times.
MOST_TRIES = 20
TIMES_REAL_PROGRAMS = re.compile(r"\b(lib\.programs|lib\.sleepers|run_for_real|run_unmodified|stopped_run|start_mpi_job"
                                 r"|MPI_PROGRAM|UNEVEN_PROGRAM)\b")


def name_of(script):
    return f"{script.parent.name}/{script.stem}"


def all_scripts():
    return [path for path in sorted(HERE.glob("*/*.py")) if path.parent.name != "lib"]


def cores_of(script):
    """`own` if it times real programs, which load would spoil, and else `shared`. See README.md."""
    text = script.read_text()
    if declared := re.search(r"^# cores: (own|shared)\b", text, re.MULTILINE):
        return declared[1]
    return "own" if TIMES_REAL_PROGRAMS.search(text) else "shared"


def open_bugs():
    """For each one's script, whether every run shows the bug."""
    rows = [line.split() for line in (HERE / "open.txt").read_text().splitlines() if line and line[0] != "#"]
    return {name: rest != ["sometimes"] for name, *rest in rows}


def verdict_of(status, output, may_show, must_show):
    if status == 0:
        return "FAILED" if must_show or INTERNAL_ERROR in output else "passed"
    showed_bug = status == SHOWS_ITS_BUG and "Traceback (most" not in output
    return "open" if showed_bug and may_show else "FAILED"


def play(script, args, free_cores, is_last_try=False):
    log = args.logs / f"{script.parent.name}.{script.stem}.log"
    variables = {"LAGGARD_PREVIOUS": str(PREVIOUS_RELEASE), **os.environ, "PYTHONDONTWRITEBYTECODE": "1",
                 "CONTROL": str(int(args.control))}
    cores, began = free_cores.get(), time.monotonic()
    with log.open("w") as out, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        command = ["timeout", "-k", "10", str(LONGEST_SECONDS), "taskset", "-c", cores, script, args.laggard]
        status = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=variables,
                                cwd=folder).returncode
    free_cores.put(cores)
    output = log.read_text(errors="replace")
    expected = {} if args.control else open_bugs()
    verdict = verdict_of(status, output, name_of(script) in expected, is_last_try or expected.get(name_of(script)))
    if status == 0 and verdict == "FAILED":
        output += "\nIts bug did not show. If that is mended, take it off open.txt and docs/known-issues.md."
    said = output.strip().splitlines()[-(15 if verdict == "FAILED" else 1):]
    print(f"{verdict:7} {name_of(script)} ({time.monotonic() - began:.0f} s): "
          + "\n        ".join(line[:240] for line in said), flush=True)
    return verdict


def play_until_it_shows(script, args, free_cores):
    verdicts = (play(script, args, free_cores, is_last_try=left == 0) for left in reversed(range(MOST_TRIES)))
    return next(verdict for verdict in verdicts if verdict != "passed")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("only", nargs="*", metavar="FOLDER or NAME")
    parser.add_argument("--laggard", type=os.path.abspath, default=os.environ.get("LAGGARD", f"{SOURCE}/build/laggard"))
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--control", action="store_true", help="leave each trigger out")
    mode.add_argument("--open", action="store_true", help=f"fail an open script that passes {MOST_TRIES} times")
    parser.add_argument("--list", action="store_true", help="only print each script's name, and the cores it needs")
    parser.add_argument("--jobs", type=int, default=max(1, len(CORES) // 3),
                        help="scripts at once; each gets cores of its own, since load spoils traces of real programs")
    parser.add_argument("--logs", type=Path, help="a folder for each script's output")
    args = parser.parse_intermixed_args()
    if unknown := set(args.only) - {word for path in all_scripts() for word in (path.parent.name, path.stem)}:
        parser.error(f"no such folder or script: {', '.join(unknown)}")
    if missing := set(open_bugs()) - set(map(name_of, all_scripts())):
        parser.error(f"open.txt names no script with: {', '.join(missing)}")
    return args


def main():
    args = parse_arguments()
    scripts = [path for path in all_scripts() if not args.only or {path.parent.name, path.stem} & set(args.only)]
    scripts = [path for path in scripts if not args.open or name_of(path) in open_bugs()]
    if args.list:
        return print(*(f"{name_of(path)} {cores_of(path)}" for path in scripts), sep="\n")
    args.logs = args.logs or Path(tempfile.mkdtemp(prefix="laggard-bugs-"))
    args.logs.mkdir(parents=True, exist_ok=True)
    free_cores, share = queue.Queue(), max(1, len(CORES) // args.jobs)
    for job in range(args.jobs):
        free_cores.put(",".join(str(CORES[(job * share + i) % len(CORES)]) for i in range(share)))
    each = play_until_it_shows if args.open else play
    with ThreadPoolExecutor(args.jobs) as pool:
        verdicts = Counter(pool.map(lambda script: each(script, args, free_cores), scripts))
    print(f"{verdicts['open']} open bugs showed, as expected. Logs are in {args.logs}.")
    print(f"bugs: {verdicts['passed']} passed, {verdicts['FAILED']} failed")
    sys.exit(verdicts["FAILED"] > 0)


if __name__ == "__main__":
    main()
