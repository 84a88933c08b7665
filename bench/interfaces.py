#!/usr/bin/python3
"""Times every reader, export and Python call on whole traces, to find the one that scales worst.

    bench/interfaces.py build/laggard small.lag wide.lag long.lag

Each is a fresh process whose output goes to a pipe. Exports and arrays take as many steps as hold VALUES values, and at
least one block. It prints seconds of processor time, which a busy machine disturbs least, and the peak memory.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

VALUES = 40_000_000
COMMANDS = [
    "info", "verify", "verify --decode", "windows", "windows --json", "slowest --total", "slowest --total --json",
    "stragglers", "report", "slowest --json --steps 0-{last}", "export --format npy --steps 0-{last}",
    "export --format csv --steps 0-{last}", "export --format jsonl --steps 0-{last}",
]
CALLS = [
    "info", "windows()", "summary(total=True)", "slowest(total=True)", "summary(slice({last} + 1))", "stragglers()",
    "report()", "values(slice({last} + 1))", "values(ranks=1, regions=0)",
]


def measure(words: list[str], environment: dict[str, str]) -> str:
    with subprocess.Popen(words, stdout=subprocess.PIPE, env=os.environ | environment) as process:
        subprocess.run(["cat"], stdin=process.stdout, stdout=subprocess.DEVNULL, check=True)
        _, status, usage = os.wait4(process.pid, 0)
    return f"{usage.ru_utime + usage.ru_stime:7.2f} s {usage.ru_maxrss / 1024:6.0f} MB" if status == 0 else "failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("traces", nargs="+")
    arguments = parser.parse_args()
    python = {"PYTHONPATH": str(arguments.laggard.parent / "python"), "OPENBLAS_NUM_THREADS": "1"}
    for trace in arguments.traces:
        info = json.loads(subprocess.check_output([arguments.laggard, "info", trace, "--json"]))
        last = max(64, VALUES // (info["ranks"] * len(info["regions"]))) - 1
        print(f"{trace}: {info['ranks']} ranks, {info['steps']} steps")
        for command in (text.format(last=last) for text in COMMANDS):
            print(f"  {command:44}", measure([str(arguments.laggard), *command.split(), trace], {}), flush=True)
        for call in (text.format(last=last) for text in CALLS):
            program = f"import sys, laggard; laggard.open(sys.argv[1]).{call}"
            print(f"  Python {call:37}", measure([sys.executable, "-c", program, trace], python), flush=True)


if __name__ == "__main__":
    main()
