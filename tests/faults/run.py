#!/usr/bin/python3
"""Runs real stores, aggregators and agents through faults, and checks each history against the promises.

    run.py                       every scenario with the commit's seed, and the cases of seeds.txt
    run.py root_down@7           one scenario, with that seed
    run.py --full-size           32,768 ranks at one step a second, with time and memory limits
    run.py many_hosts            one job on 250 hosts with 126 aggregators

It needs root, for network namespaces and loop devices. docs/spec/promises.md says what is checked.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import full_size
import many_hosts
import scenarios  # noqa: F401 (fills SCENARIOS)
from cluster import HERE, Breach
from internal_errors import internal_errors_in
from trial import SCENARIOS, Trial

ALL = {**SCENARIOS, **full_size.SCENARIOS, "many_hosts": many_hosts.many_hosts}
TOOLS = {"ip": "iproute2", "nft": "nftables", "mkfs.ext4": "e2fsprogs", "unshare": "util-linux", "cc": "gcc"}
# When the scenario's process ends, the kernel takes its processes, hosts and mounts with it.
ISOLATED = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child",
            "--mount-proc"]
LONGEST_SECONDS = 1800


def seed_of_commit():
    """A rerun of a commit is then the same run, and each new commit still tries new schedules."""
    commit = subprocess.run(["git", "-C", HERE, "rev-parse", "HEAD"], capture_output=True, text=True)
    if commit.returncode:
        sys.exit("The seed comes from the commit, and this is no git checkout. Give --seed.")
    return int(commit.stdout, 16) % 10**6


def fixed_cases():
    return [line.split()[0] for line in (HERE / "seeds.txt").read_text().splitlines() if line and line[0] != "#"]


def play(name, laggard, folder, seed):
    """Runs one scenario, inside its namespaces, and writes result.json."""
    trial = Trial(laggard, folder, f"{name} {seed}")
    try:
        ALL[name](trial)
        breaches, figures = trial.verdict()
        if name in full_size.SCENARIOS:
            breaches += full_size.past_limits(trial)
    except Breach as breach:
        traceback.print_exc()
        breaches, figures = [str(breach)], {}
    breaches += [f"assertion: {line}" for line in internal_errors_in(*folder.glob("*.log")).splitlines()]
    (folder / "memory.json").write_text(json.dumps({it.name: it.memory_mb for it in trial.processes}))
    (folder / "result.json").write_text(json.dumps({
        "breaches": breaches, "recoveries": trial.recoveries, "peak_memory_mb": trial.peak_memory_mb(),
        "runs": figures}, indent=1))


def launch(case, args):
    name, seed = case.split("@")
    folder, began = args.out / case.replace("@", "."), time.monotonic()
    folder.mkdir()
    with open(folder / "driver.log", "w") as log:
        subprocess.run([*ISOLATED, "timeout", str(LONGEST_SECONDS), sys.executable, __file__, "--inside", name,
                        f"--laggard={args.laggard}", f"--out={folder}", f"--seed={seed}"],
                       stdout=log, stderr=log, env={**os.environ, "OPENBLAS_NUM_THREADS": "1"}, start_new_session=True)
    result = {"breaches": [f"harness: {(folder / 'driver.log').read_text()[-1000:]}"], "recoveries": []}
    if (folder / "result.json").exists():
        result = json.loads((folder / "result.json").read_text())
    slowest = max(result["recoveries"], key=lambda recovery: recovery["seconds"], default=None)
    lines = [f"{'FAILED' if result['breaches'] else 'ok':6} {case:33} {time.monotonic() - began:4.0f} s"
             + (f"   slowest recovery {slowest['seconds']:4.1f} s ({slowest['after']})" if slowest else "")]
    print("\n".join(lines + [f"         {breach[:1000]}" for breach in result["breaches"][:5]]), flush=True)
    if not result["breaches"]:
        for bulky in [*folder.glob("*.image"), *folder.glob("*.rows")]:
            bulky.unlink()
    return result


def require_machine(laggard):
    if os.geteuid() != 0:
        sys.exit("The fault tests need root, to make network namespaces and mount disks. Run them with sudo.")
    if missing := [package for tool, package in TOOLS.items() if not shutil.which(tool)]:
        sys.exit(f"The fault tests need these packages: {' '.join(missing)}.")
    if not laggard.exists() or not laggard.with_name("liblaggard.so").exists():
        sys.exit(f"{laggard} or the liblaggard.so beside it is missing. Run `make build`.")
    if subprocess.run([*ISOLATED, "true"]).returncode:
        sys.exit("The fault tests need namespaces, which this system refuses. A container must be privileged.")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SCENARIO[@SEED]", help=f"any of: {', '.join(ALL)}")
    parser.add_argument("--full-size", action="store_true", help="about ten minutes, on 32 cores with 40 GB")
    parser.add_argument("--seed", type=int, help="for the scenarios that are named without one")
    parser.add_argument("--list", action="store_true", help="only print the cases")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)) * 3 // 2,
                        help="scenarios at once; each takes about 0.4 cores")
    parser.add_argument("--laggard", type=Path, default=os.environ.get("LAGGARD", HERE.parents[1] / "build/laggard"))
    parser.add_argument("--out", type=Path, help="a new folder for logs, histories and figures")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if unknown := {name.split("@")[0] for name in args.names} - set(ALL):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if args.out and args.out.exists() and not args.inside:
        parser.error(f"{args.out} exists")
    args.laggard = args.laggard.resolve()
    return args


def main():
    args = parse_arguments()
    if args.inside:
        return play(args.inside, args.laggard, args.out, args.seed)
    names = args.names or list(full_size.SCENARIOS if args.full_size else [*SCENARIOS, *fixed_cases()])
    if args.list:
        return print(*names, sep="\n")
    require_machine(args.laggard)
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # The scenarios die with this process.
    args.out = (args.out or Path(tempfile.mkdtemp(prefix="laggard-faults-"))).resolve()
    args.out.mkdir(parents=True, exist_ok=True)
    seed = seed_of_commit() if args.seed is None else args.seed
    names = list(dict.fromkeys(name if "@" in name else f"{name}@{seed}" for name in names))
    print(f"{len(names)} scenarios. Logs and figures go to {args.out}.", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        results = dict(zip(names, pool.map(lambda name: launch(name, args), names)))
    (args.out / "results.json").write_text(json.dumps(results, indent=1))
    if failed := [name for name, result in results.items() if result["breaches"]]:
        sys.exit(f"{len(failed)} failed. To replay: {sys.argv[0]} {' '.join(failed)}\n"
                 "Add each to tests/faults/seeds.txt, since the next commit has another seed.")
    print("Every promise held.")


if __name__ == "__main__":
    main()
