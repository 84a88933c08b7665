#!/usr/bin/python3
"""Shows where the time goes when many machines play one run as fast as they can. It needs no package.

    whole_run_on_hosts.py measure START RESULT.json -- laggard store|aggregator|simulate ...
        On each machine. From START, in Unix seconds, it runs that role until it exits or this gets SIGTERM. It notes
        each second what the machine has done, and keeps the lines in which a root tells of its blocks.
    whole_run_on_hosts.py table RESULT.json...
        Afterwards, with all machines' results. It prints tables in Markdown.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Result = dict[str, Any]
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
BLOCK = re.compile(r"settled steps \d+-\d+ in (\d+) bytes, (\d+) ms after they were due \((.*)\);")
STAGE = re.compile(r"([a-z][a-z ]*?) (\d+)(?: \[work ([\d+]+), transit ([\d+]+), mean leaf (\d+)\])?(?:, |$)")


def seconds_by_role() -> dict[str, float]:
    """The processor time of this machine's processes of Laggard, by their command."""
    seconds: dict[str, float] = defaultdict(float)
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words, fields = (folder / "cmdline").read_text().split("\0"), (folder / "stat").read_text().split(")")[-1]
        except OSError:
            continue  # It has just ended.
        if Path(words[0]).name == "laggard":
            seconds[words[1]] += sum(map(int, fields.split()[11:13])) / TICKS_A_SECOND
    return seconds


def sample() -> dict[str, float]:
    user, nice, system, idle, disk, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    links = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
             if not line.strip().startswith("lo:")]
    return {"at": time.time(), "busy": (user + nice + system + irq + soft) / TICKS_A_SECOND,
            "idle": idle / TICKS_A_SECOND, "disk": disk / TICKS_A_SECOND, "stolen": stolen / TICKS_A_SECOND,
            "received": max(int(link[0]) for link in links), "sent": max(int(link[8]) for link in links),
            **{f"role {role}": seconds for role, seconds in seconds_by_role().items()}}


def measure(start: float, path: Path, command: list[str]) -> None:
    time.sleep(max(0, start - time.time()))
    with tempfile.TemporaryFile("w+") as log:
        samples = [sample()]
        role = subprocess.Popen(command, stdout=log, stderr=log)
        signal.signal(signal.SIGTERM, lambda *_: role.terminate())
        while role.poll() is None:
            samples.append(sample())
            try:
                role.wait(1)
            except subprocess.TimeoutExpired:
                pass
        ended = time.time()
        log.seek(0)
        lines = log.read().splitlines()
    path.write_text(json.dumps({"role": command[1], "status": role.returncode, "start": start, "ended": ended,
                                "cores": os.cpu_count(), "samples": samples,
                                "blocks": [line for line in lines if BLOCK.search(line)],
                                "log": [line for line in lines if not BLOCK.search(line)][-40:]}))


def quantiles(figures: list[float], *shares: float) -> list[float]:
    return [sorted(figures)[min(int(share * len(figures)), len(figures) - 1)] for share in shares]


def row(*cells: object) -> None:
    print("| " + " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in cells) + " |")


def head(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


def print_ends(by_role: dict[str, list[Result]]) -> None:
    head("Role", "Machines", "Failed", "Half had ended, s", "90%", "The last")
    for role, results in by_role.items():
        if role != "store":
            row(role, len(results), sum(of["status"] != 0 for of in results),
                *(f"{at:.1f}" for at in quantiles([of["ended"] - of["start"] for of in results], 0.5, 0.9, 1)))


def use_until(result: Result, until: float) -> dict[str, float]:
    """Shares of the machine's cores, and megabytes a second."""
    samples = [of for of in result["samples"] if of["at"] <= until]
    first, last = samples[0], samples[-1]
    seconds = last["at"] - first["at"]
    use = {key: max(of.get(key, 0) for of in samples) - first.get(key, 0) for key in {*samples[len(samples) // 2]}}
    use["the kernel and the network"] = use.pop("busy") - sum(of for key, of in use.items() if key.startswith("role"))
    return {f"{key}, MB/s" if key in ("sent", "received") else f"{key}, %":
            of / seconds / (1e6 if key in ("sent", "received") else result["cores"] / 100)
            for key, of in use.items() if key != "at"}


def print_use(by_role: dict[str, list[Result]]) -> None:
    [until] = quantiles([of["ended"] for of in by_role["simulate"]], 0.9)
    head("Machines of", "Until 90% had ended", "Median", "90%", "Most")
    for role, results in by_role.items():
        uses = [use_until(of, until) for of in results]
        for key in sorted(uses[0]):
            row(role, key, *quantiles([float(of.get(key, 0)) for of in uses], 0.5, 0.9, 1))


def print_blocks(results: list[Result]) -> None:
    stages: dict[str, list[float]] = defaultdict(list)
    for found in (BLOCK.search(line) for result in results for line in result["blocks"]):
        assert found
        stages["from due to saved"].append(int(found[2]))
        for name, took, work, transit, mean_leaf in STAGE.findall(found[3]):
            stages[name].append(int(took))
            if work:
                stages[f"{name}: the last leaf's work"].append(int(work.split("+")[0]))
                stages[f"{name}: the mean leaf's work"].append(int(mean_leaf))
                stages[f"{name}: in transit"].append(sum(map(int, transit.split("+"))))
    head("Stage of a block", "Blocks", "Median, ms", "90%", "99%", "Most", "In all, s")
    for name, times in stages.items():
        row(name, len(times), *quantiles(times, 0.5, 0.9, 0.99, 1), sum(times) / 1000)


def main() -> None:
    if sys.argv[1] == "measure":
        return measure(float(sys.argv[2]), Path(sys.argv[3]), sys.argv[5:])
    by_role: dict[str, list[Result]] = defaultdict(list)
    for path in sys.argv[2:]:
        result = json.loads(Path(path).read_text())
        by_role[result["role"]].append(result)
    print_ends(by_role)
    print_use(by_role)
    print_blocks(by_role["aggregator"])


if __name__ == "__main__":
    main()
