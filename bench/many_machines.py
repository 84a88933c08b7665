#!/usr/bin/python3
"""The check of `laggard run` on many real machines, which share no disk and have no launcher between them.

    many_machines.py LAGGARD begin WORK MACHINES RANKS LEAD_SECONDS [FLAGS OF RUN...]
        On the first machine. The ranks start LEAD_SECONDS later. It prints JOB, which is one word.
    many_machines.py LAGGARD join JOB INDEX RESULTS &
        On each machine, the first included. It plays that machine's ranks, strikes its roles when their time
        comes, and leaves its logs and each role's greatest use of the machine in RESULTS.
    many_machines.py LAGGARD victims JOB
        On the first machine, after the pauses. It prints the hosts to cut off and when, which is left to you.
    many_machines.py LAGGARD check JOB
        On the first machine, once `run` has returned. It requires every step, and checks every value.

The faults are those of tests/faults/many_hosts.py. save_times.py reads the aggregators' logs.
"""

import base64
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import tarfile
import threading
import time
from dataclasses import astuple, dataclass
from pathlib import Path

STEPS_A_SECOND, REGIONS, SECONDS = 10, 100, 410
RING_ROWS = 2048
# Seconds of the run. The first two are just before a block's last row, and the cut lasts beyond the run's.
KILL_AT, PAUSE_AT, CUT_AT = 127.8, 191.8, 388
PAUSE_SECONDS = CUT_SECONDS = 25
OTHER_VICTIMS = 3
ASKS_AHEAD_SECONDS = 14
FIRST_CANDIDATES = 8  # Only these aggregators' machines ask who the root is.
PORTS = "--ports=7000-7199"


@dataclass
class Job:
    work: str
    machines: int
    ranks: int
    start: int  # In Unix seconds. It is also the seed.
    secret: str
    rings: str
    address: str

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0.0, self.start + second - time.time()))

    def pattern(self) -> list[str]:
        return ["simulate", f"--ranks={self.ranks}", f"--regions={REGIONS}", f"--steps={SECONDS * STEPS_A_SECOND}",
                f"--seed={self.start}"]

    def rank_range(self, index: int) -> str:
        """Cut at random places, so that machines have from one rank to many times the mean."""
        bounds = [0, *sorted(random.Random(self.start).sample(range(1, self.ranks), self.machines - 1)), self.ranks]
        return f"{bounds[index]}-{bounds[index + 1] - 1}"


def begin(laggard: str, work: str, machines: str, ranks: str, lead: str, *flags: str) -> None:
    start = int(time.time()) + int(lead)
    with open(f"{work}.said", "w") as said:
        subprocess.Popen([laggard, "run", "--no-mpi", "--host-launcher=echo", "--work-dir", work, PORTS, *flags,
                          f"--expected-steps={SECONDS * STEPS_A_SECOND}", f"--out={work}.lag", "--",
                          "sleep", str(start + SECONDS + 1 - time.time())],
                         stdin=subprocess.DEVNULL, stdout=said, stderr=said, start_new_session=True)
    log = Path(work, "logs/hosts.log")
    while not (log.exists() and "--join" in log.read_text()):
        if time.time() > start:
            sys.exit(Path(f"{work}.said").read_text())
        time.sleep(0.1)
    words = log.read_text().split()
    job = Job(work, int(machines), int(ranks), start, Path(work, "secret").read_text(),
              words[words.index("--rings") + 1], words[words.index("--join") + 1])
    print(base64.urlsafe_b64encode(json.dumps(astuple(job)).encode()).decode())


def processes(job: Job) -> dict[int, list[str]]:
    """The words of each process of this machine that names the job's folder, or whose parent does."""
    words, parents = {}, {}
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (entry / "comm").read_text() == "laggard\n" and (entry / "ns/uts").samefile("/proc/self/ns/uts"):
                parents[int(entry.name)] = int((entry / "stat").read_text().split()[3])
                words[int(entry.name)] = (entry / "cmdline").read_text().split("\0")[1:]
    return {pid: own for pid, own in words.items()
            if own and any(job.work in word for word in own + words.get(parents[pid], []))}


def root_of(laggard: str, *cluster: str) -> int:
    while True:
        said = subprocess.run([laggard, "status", "--json", *cluster], capture_output=True, text=True).stdout
        if found := re.search(r'"root": ?(\d+)', said):
            return int(found[1])
        time.sleep(1)


def strike(laggard: str, job: Job, second: float, number: signal.Signals) -> None:
    job.sleep_until(second - ASKS_AHEAD_SECONDS)
    own = {(words[0], int(words[2])): (pid, words) for pid, words in processes(job).items() if words[1] == "--index"}
    wanted = {("store", 0)} if number == signal.SIGSTOP else set()
    for (role, index), (_, words) in own.items():
        cluster = [word for word in words if word.startswith(("--run=", "--stores=", "--aggregators="))]
        if role == "aggregator" and index < FIRST_CANDIDATES:
            root = root_of(laggard, *cluster, f"--secret-file={job.work}/secret")
            wanted |= {(role, root), (role, int(root == 0) if number == signal.SIGSTOP else root)}
        if number == signal.SIGKILL:
            others = random.Random(job.start).sample(range(2, cluster[-1].count(",") + 1), OTHER_VICTIMS)
            wanted |= {("aggregator", other) for other in others}
    job.sleep_until(second)
    for victim in wanted & own.keys():
        os.kill(own[victim][0], number)
        print(f"second {time.time() - job.start:.2f}: {number.name} to {victim}", flush=True)
    if number == signal.SIGSTOP:
        job.sleep_until(second + PAUSE_SECONDS)
        for pid in {own[victim][0] for victim in wanted & own.keys()} & processes(job).keys():
            os.kill(pid, signal.SIGCONT)


def note_use(job: Job, greatest: dict[str, dict[str, float]]) -> None:
    for pid, words in processes(job).items():
        with contextlib.suppress(OSError):
            stat = Path(f"/proc/{pid}/stat").read_text().split()
            now = {"core_seconds": (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK"),
                   "megabytes": int(stat[23]) * os.sysconf("SC_PAGESIZE") / 1e6,
                   "descriptors": len(os.listdir(f"/proc/{pid}/fd"))}
            known = greatest.setdefault(f"{words[0]} {pid}", now)
            known.update({key: max(value, known[key]) for key, value in now.items()})


def join(laggard: str, job: Job, index: str, results: str) -> None:
    logs, secret = Path(job.work, "logs"), Path(job.work, "secret")
    logs.mkdir(parents=True, exist_ok=True)
    if not secret.exists():
        secret.touch(0o600)
        secret.write_text(job.secret)
    host = subprocess.Popen([laggard, "host", "--join", job.address, "--secret-file", secret, "--rings", job.rings,
                             "--logs", logs, PORTS], env={**os.environ, "LAGGARD_HOST_COUNT": str(job.machines)})

    def play() -> None:
        job.sleep_until(-2)
        subprocess.run([laggard, *job.pattern(), f"--rank-range={job.rank_range(int(index))}", f"--rings={job.rings}",
                        f"--ring-rows={RING_ROWS}", f"--steps-per-second={STEPS_A_SECOND}", f"--start-at={job.start}"])

    threading.Thread(target=play).start()
    for fault in [(KILL_AT, signal.SIGKILL), (PAUSE_AT, signal.SIGSTOP)]:
        threading.Thread(target=strike, args=(laggard, job, *fault), daemon=True).start()
    greatest: dict[str, dict[str, float]] = {}
    while host.poll() is None:
        note_use(job, greatest)
        Path(results, "use.json").write_text(json.dumps(greatest))
        time.sleep(2)
    print(f"second {time.time() - job.start:.2f}: the host has left")
    with tarfile.open(Path(results, "logs.tar.xz"), "w:xz") as archive:
        archive.add(logs, ".")


def victims(laggard: str, job: Job) -> None:
    plan = json.loads(Path(job.work, "board/orders/plan.json").read_text())
    root = plan["aggregators"][root_of(laggard, f"--cluster={job.work}/cluster.json")]
    print(f"cut off {root} and {OTHER_VICTIMS} hosts other than {', '.join(plan['stores'])} for {CUT_SECONDS} s "
          f"from {job.start + CUT_AT}, which is in {job.start + CUT_AT - time.time():.0f} s")


def check(laggard: str, job: Job) -> None:
    said = subprocess.check_output([laggard, *job.pattern(), "--json", f"--check={job.work}.lag"], text=True)
    print(said, end="")
    sys.exit(json.loads(said)["saved_steps"] != SECONDS * STEPS_A_SECOND)


def main() -> None:
    match sys.argv[1:]:
        case [laggard, "begin", work, machines, ranks, lead, *flags]:
            begin(laggard, work, machines, ranks, lead, *flags)
        case [laggard, "join", word, index, results]:
            join(laggard, job_of(word), index, results)
        case [laggard, "victims", word]:
            victims(laggard, job_of(word))
        case [laggard, "check", word]:
            check(laggard, job_of(word))
        case _:
            sys.exit(__doc__)


def job_of(word: str) -> Job:
    return Job(*json.loads(base64.urlsafe_b64decode(word)))


if __name__ == "__main__":
    main()
