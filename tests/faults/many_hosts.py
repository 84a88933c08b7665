"""The faults of the check on 1,000 machines, on as many hosts as one machine holds.

The hosts share no disk, have very different numbers of ranks, and their first packets to each other are lost for
seconds. Every step must be saved, and every value is checked.
"""

import json
import os
import shlex
import signal
import subprocess
import time

from job import Site
from observer import end_of, objects

HOSTS = int(os.environ.get("HOSTS", 250))
TILE_RANKS = 16
RANKS = 125 * TILE_RANKS
BLOCK_STEPS = 48
STEPS = 4 * BLOCK_STEPS + 30
SET_UP_SECONDS = 20
OPENING_MS = [1, 500, 1500, 2500]
CUT_SECONDS = 25
WORK = "/dev/shm/work"


class ManyHosts:
    def __init__(self, trial):
        self.trial, self.hosts = trial, [f"n{index:03}" for index in range(HOSTS)]
        self.site = Site(trial, self.hosts)
        trial.network.open_slowly(OPENING_MS)
        self.start_time, self.trace = int(time.time()) + SET_UP_SECONDS, trial.folder / "t.lag"
        self.simulate = [str(trial.laggard), "simulate", "--pattern=tidewater", f"--ranks={RANKS}", f"--steps={STEPS}",
                         f"--seed={trial.draw.getrandbits(31)}"]
        bounds = [0, *sorted(trial.draw.sample(range(1, RANKS), HOSTS - 1)), RANKS]
        (trial.folder / "app").write_text("".join(
            f'{self.on(host)} {shlex.join(self.simulate)} --rank-range={first}-{end - 1} --rings="$LAGGARD_RINGS" '
            f"--ring-rows={2 * STEPS} --steps-per-second=1 --start-at={self.start_time} &\n"
            for host, first, end in zip(self.hosts, bounds, bounds[1:])) + "wait\n")
        copy_secret = shlex.quote(f'umask 77; mkdir -p {WORK}; cat > {WORK}/secret; exec "$@"')
        (trial.folder / "launch").write_text("".join(
            f'({self.on(host)} sh -c {copy_secret} host "$@" < {WORK}/secret; :) &\n'
            for host in self.hosts) + "wait\n")
        with open(trial.folder / "said", "w") as said:
            self.command = subprocess.Popen(
                [*self.site.on("head"), trial.laggard, "run", "--out", self.trace, "--work-dir", WORK, "--no-mpi",
                 "--interface=eth0", f"--tile-ranks={TILE_RANKS}", f"--block-steps={BLOCK_STEPS}",
                 "--aggregator-count=126", "--host-launcher", f"sh {trial.folder}/launch", "--",
                 "sh", trial.folder / "app"], stdin=subprocess.DEVNULL, stdout=said, stderr=said)

    def on(self, host):
        return shlex.join(self.site.on(host))

    def ask(self, *words):
        return subprocess.run([*self.site.on("head"), *map(str, words)], capture_output=True, text=True).stdout

    def read(self, command):
        return objects(self.ask(self.trial.laggard, command, "--cluster", f"{WORK}/cluster.json", "--json"))

    def hosts_of(self, roles):
        return json.loads(self.ask("cat", f"{WORK}/board/orders/plan.json"))[roles]

    def root(self):
        def known():
            return [line["root"] for line in self.read("status") if line.get("root") is not None]

        return self.trial.wait_until("there is a root", known, 1)[0]

    def sleep_until_step(self, step):
        self.trial.sleep(self.start_time + step - time.time())

    def time_until_saved(self, end, what):
        def is_saved():
            return end_of([window for window in self.read("windows") if window["state"] == "saved"]) >= end

        self.trial.wait_until(f"step {end - 1} is saved after: {what}", is_saved, 0.5)
        self.trial.recoveries.append({"after": what, "seconds": round(time.time() - self.start_time - end, 2),
                                      "machine_load": round(os.getloadavg()[0])})

    def before_block(self, end):
        """The root's host and the other aggregators' in the order in which they would follow it."""
        self.sleep_until_step(end - 14)
        hosts, root = self.hosts_of("aggregators"), self.root()
        self.trial.require(len(hosts) == 126, f"harness: {len(hosts)} aggregators")
        return [hosts.pop(root), *hosts]

    def roles(self, role, hosts):
        return [process for host in hosts for process in self.site.processes(role, host=host)]

    def keep_logs(self):
        for host in ["head", *self.hosts]:
            subprocess.run([*self.site.on(host), "cp", "-rT", f"{WORK}/logs", self.trial.folder / "logs" / host],
                           stderr=subprocess.DEVNULL)


def many_hosts(trial):
    job = ManyHosts(trial)
    (trial.folder / "logs").mkdir()
    try:
        strike(trial, job)
    finally:
        job.keep_logs()
    trial.wait_until("`run` returns", lambda: job.command.poll() is not None)
    trial.wait_until("the trace is there", job.trace.exists)
    windows = objects(trial.command("windows", job.trace, "--json"))
    saved = sum(window["steps"] for window in windows if window["state"] == "saved")
    trial.require(saved == STEPS, f"gap: {saved} of {STEPS} steps are saved")
    trial.command("verify", job.trace, "--decode")
    trial.command(*job.simulate[1:], "--check", job.trace)


def strike(trial, job):
    job.sleep_until_step(BLOCK_STEPS)
    job.time_until_saved(BLOCK_STEPS, "no fault")

    root, *others = job.before_block(2 * BLOCK_STEPS)
    victims = job.roles("aggregator", [root, *trial.draw.sample(others, 3)])
    job.sleep_until_step(2 * BLOCK_STEPS - 0.2)
    job.site.send(victims, signal.SIGKILL)
    job.time_until_saved(2 * BLOCK_STEPS, "the root and three others killed")

    root, successor, *_ = job.before_block(3 * BLOCK_STEPS)
    victims = job.roles("aggregator", [root, successor]) + job.roles("store", job.hosts_of("stores")[:1])
    job.sleep_until_step(3 * BLOCK_STEPS - 0.2)
    with job.site.paused(victims):
        job.time_until_saved(3 * BLOCK_STEPS, "the root, its successor and a store paused")

    root, *_ = job.before_block(STEPS - CUT_SECONDS + 3)
    cut = [root, *trial.draw.sample(sorted(set(job.hosts) - {root, *job.hosts_of("stores")}), 3)]
    job.sleep_until_step(STEPS - CUT_SECONDS + 3)
    with job.site.cut_off(*cut):
        trial.sleep(CUT_SECONDS - 8)
        trial.require(job.hosts_of("aggregators")[job.root()] not in cut, "stuck: the root is still cut off")
        job.keep_logs()
        job.sleep_until_step(STEPS + 3)
