#!/usr/bin/python3
"""Times every block's save while others use the same stores, and optionally while nodes fail.

    bench/slowest_saves.py --blocks 100 --steps-per-second 10 --readers 10 --other-runs 3 [--fail] [--slow]

Each reader asks the live run for its report again and again, once a second. Each other run has
4,096 ranks. With --fail, the root, another aggregator and a store take turns to be paused for six
seconds, from just before a block's last row: a pause is noticed later than a crash. With --slow, aggregator 1
has a quarter of one core for all its tiles, as on a slow machine.
"""

import argparse
import itertools
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil

from save_times import save_times
from whole_run import count_steps

BLOCK_STEPS = 64
START_SECONDS = 10
# The rings' memory is taken before the first step. A late start would count as lag, and as slow blocks.
RINGS_A_SECOND = 1000
PAUSE_SECONDS = 6


def find_role(run: psutil.Process, role: str, index: int) -> psutil.Process:
    return next(process for process in run.children()
                if (words := process.cmdline())[1] == role and words[words.index("--index") + 1] == str(index))


def pause_one(laggard: str, run: psutil.Process, cluster: Path, turn: int, at: float) -> None:
    time.sleep(max(0, at - 2 - time.time()))
    status = json.loads(subprocess.run([laggard, "status", "--cluster", cluster, "--json"], capture_output=True).stdout)
    role, index = [("aggregator", status["root"]), ("aggregator", (status["root"] + 1) % status["aggregators"]),
                   ("store", turn // 3 % 3)][turn % 3]
    process = find_role(run, role, index)
    time.sleep(max(0, at - time.time()))
    process.suspend()
    time.sleep(PAUSE_SECONDS)
    process.resume()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ranks", type=int, default=32768)
    parser.add_argument("--blocks", type=int, default=5)
    parser.add_argument("--steps-per-second", type=int, default=1)
    parser.add_argument("--readers", type=int, default=0)
    parser.add_argument("--other-runs", type=int, default=0)
    parser.add_argument("--fail", action="store_true")
    parser.add_argument("--slow", action="store_true")
    parser.add_argument("--laggard", default="build/laggard")
    args = parser.parse_args()

    block_seconds = BLOCK_STEPS / args.steps_per_second
    start = int(time.time()) + START_SECONDS + args.ranks // RINGS_A_SECOND
    # The run outlasts the last pause.
    steps = args.blocks * BLOCK_STEPS + (PAUSE_SECONDS + 2) * args.steps_per_second
    simulate = [args.laggard, "simulate", f"--steps={steps}", f"--start-at={start}",
                f"--steps-per-second={args.steps_per_second}", "--budget=100GB"]
    with tempfile.TemporaryDirectory() as folder, ExitStack() as others:
        work, trace = Path(folder) / "work", Path(folder) / "trace.lag"
        cluster = work / "cluster.json"
        run = psutil.Popen([*simulate, f"--ranks={args.ranks}", "--out", trace, "--work-dir", work, "--verify"],
                           stdout=sys.stderr)

        def beside(*words: str) -> None:
            process = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            others.enter_context(process)
            others.callback(process.kill)

        time.sleep(START_SECONDS / 2)
        stores = ",".join(json.loads(cluster.read_text())["stores"])
        for other in range(args.other_runs):
            beside(*simulate, "--ranks=4096", "--hosts=8", f"--stores={stores}", f"--secret-file={work / 'secret'}",
                   f"--run=other{other}", f"--work-dir={folder}/other{other}")
        report = shlex.join([args.laggard, "report", "--cluster", str(cluster)])
        for _ in range(args.readers):
            beside("sh", "-c", f"while sleep 1; do {report}; done")
        if args.slow:
            core = str(max(os.sched_getaffinity(0)))
            subprocess.run(["taskset", "-apc", core, str(find_role(run, "aggregator", 1).pid)], check=True,
                           stdout=subprocess.DEVNULL)
            for _ in range(3):
                beside("taskset", "-c", core, "sh", "-c", "while :; do :; done")
        if args.fail:
            every = int(2 * PAUSE_SECONDS // block_seconds) + 1
            for turn, block in zip(itertools.count(), range(1, args.blocks + 1, every)):
                pause_one(args.laggard, run, cluster, turn, start + block * block_seconds - 0.2)
        if run.wait() != 0:
            raise SystemExit("the run failed")
        print(json.dumps({**save_times(work.glob("logs/aggregator*.log")), **count_steps(args.laggard, trace)}))


if __name__ == "__main__":
    main()
