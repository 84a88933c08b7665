"""One scenario's processes: the stores, and each run's aggregators, agents and readers. Each has a host of its own."""

import json
import os
import re
import secrets
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime
from pathlib import Path

from machines import Disk, Network, mount_tmpfs, system
from observer import Journal, end_of, objects

HERE = Path(__file__).resolve().parent
# Whatever is due within seconds has hung if it takes this long, even on two busy cores.
HUNG_SECONDS = 120
READERS = 3


class Breach(Exception):
    """A broken promise after which the scenario cannot go on."""


class Process:
    """A command that can be started again and again on its host."""

    def __init__(self, cluster, host, words, name=None):
        self.host, self.name, self.words = host, name or host, words
        self._cluster = cluster
        self.log = cluster.folder / f"{self.name}.log"
        self.child, self.must_run, self.memory_mb = None, False, []
        if host not in cluster.network.addresses:
            cluster.network.add_host(host)
        cluster.processes.append(self)

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen([*Network.on(self.host), *map(str, self.words)], stdin=subprocess.PIPE,
                                          stdout=log, stderr=log, bufsize=0, env=self._cluster.environment(self.host))
        self.must_run = True
        return self

    def end(self, number=None):
        """Sends a signal, if one is given, and returns the exit status."""
        self.must_run = False
        if number:
            self.child.send_signal(number)
        try:
            return self.child.wait(HUNG_SECONDS)
        except subprocess.TimeoutExpired:
            raise Breach(f"stuck: {self.name} does not exit") from None

    def end_cleanly(self, number=None):
        if status := self.end(number):
            raise Breach(f"crash: {self.name} exited with status {status}")

    def kill(self):
        self.end(signal.SIGKILL)

    def note_memory(self):
        """Its own memory, without the rings and the program's file."""
        try:
            if found := re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{self.child.pid}/status").read_text()):
                self.memory_mb.append((round(time.time()), int(found[1]) // 1024))
        except OSError:
            pass  # It is dead at present.

    def logged(self, pattern):
        """The time and number of each line that has the pattern, which holds one group."""
        lines = re.findall(rf"^([\d-]+ [\d:.]+) \w+: {pattern}", self.log.read_text(), re.MULTILINE)
        offset = self._cluster.clock_offsets.get(self.host, 0)
        return [(datetime.fromisoformat(stamp).timestamp() - offset, int(number)) for stamp, number in lines]


class Store(Process):
    def __init__(self, cluster, index, host, *flags):
        self.index, self.disk = index, Disk(cluster.folder / host)
        self.data = self.disk.folder / "data"
        self.backup = cluster.folder / f"{host}.backup"  # Off the disk, where a power loss cannot take it.
        super().__init__(cluster, host, [cluster.laggard, "store", "--cluster", cluster.file, "--index", index,
                                         "--data", self.data, *flags])


class Cluster:
    def __init__(self, laggard, folder):
        self.laggard, self.folder, self.file = laggard, folder, folder / "cluster.json"
        self.network, self.processes, self.runs = Network(), [], []
        self.journal = Journal(folder / "schedule.jsonl")
        self.rings, self.clock_offsets = folder / "rings", {}
        mount_tmpfs(self.rings)
        self.network.add_host("admin")
        self.write_secret("secret")
        self.stores = [Store(self, index, f"store{index}") for index in range(3)]
        self.settings = {"secret_file": "secret", "stores": [self.address(store.host) for store in self.stores]}
        self.file.write_text(json.dumps(self.settings))
        for store in self.stores:
            store.start()
        threading.Thread(target=self._watch_memory, daemon=True).start()

    def write_secret(self, name):
        (self.folder / name).touch(mode=0o600)
        (self.folder / name).write_text(secrets.token_hex(32))

    def address(self, host):
        return f"{self.network.addresses[host]}:7000"

    def set_clocks(self, offsets):
        """Gives hosts, before they start, wall clocks that are off by that many seconds."""
        system("cc", "-shared", "-fPIC", "-o", self.folder / "wrong_clock.so", HERE / "wrong_clock.c")
        self.clock_offsets = offsets

    def environment(self, host):
        if not (offset := self.clock_offsets.get(host)):
            return None
        return {**os.environ, "LD_PRELOAD": str(self.folder / "wrong_clock.so"), "CLOCK_OFFSET": str(offset)}

    def _watch_memory(self):
        while True:
            for process in [process for process in self.processes if process.must_run]:
                process.note_memory()
            time.sleep(0.5)

    def command(self, *words, status=0, host="admin"):
        done = subprocess.run([*Network.on(host), self.laggard, *map(str, words)], capture_output=True, text=True,
                              timeout=5 * HUNG_SECONDS)
        if status not in (None, done.returncode):
            raise Breach(f"command: `{' '.join(map(str, words))}` exited with {done.returncode}: "
                         f"{done.stderr[-500:]} {done.stdout[-500:]}")
        return done.stdout

    def wait_until(self, what, condition, period_seconds=0.05):
        deadline = time.monotonic() + HUNG_SECONDS
        while not (result := condition()):
            if time.monotonic() > deadline:
                raise Breach(f"stuck: waited {HUNG_SECONDS} s until {what}")
            self.sleep(period_seconds)
        return result

    def sleep(self, seconds):
        time.sleep(max(0, seconds))
        for process in self.processes:
            if process.must_run and process.child.poll() is not None:
                raise Breach(f"crash: {process.name} exited unasked, with status {process.child.returncode}")

    def listing(self):
        """What `runs` says of the three stores, and then of the runs."""
        return objects(self.command("runs", "--cluster", self.file, "--json", status=None))

    def wait_for_stores(self):
        def whole():
            return [(store["state"], store["records_behind"], store["damaged_records"], store["problem"])
                    for store in self.listing()[:3]] == [("serving", 0, 0, "")] * 3

        self.wait_until("all stores serve, and have caught up", whole, 0.3)


class Run:
    """The roles and readers of one run. A subclass supplies its application."""

    def __init__(self, cluster, name, hosts, aggregators, flags, steps_per_second, read_period):
        self.cluster, self.name, self.steps_per_second = cluster, name, steps_per_second
        self.file, self.trace = cluster.folder / f"{name}.json", cluster.folder / f"{name}.lag"
        self.rings, self.start_time, self.whole = cluster.rings / name, None, True
        self.histories = [cluster.folder / f"{name}-reader{index}.jsonl" for index in range(READERS)]
        self.journal_path = cluster.folder / f"{name}-driver.jsonl"
        self.journal = Journal(self.journal_path)
        self.aggregators = [self.role(f"aggregator{index}", "aggregator", "--index", index, *flags)
                            for index in range(aggregators)]
        self.agents = [self.agent(host) for host in hosts]
        self.readers = [Process(cluster, history.stem, [
            sys.executable, HERE / "observer.py", "--laggard", cluster.laggard, "--history", history,
            "--name", history.stem, "--period", read_period, name, "--cluster", self.file])
            for history in self.histories]
        self.file.write_text(json.dumps({**cluster.settings, "run": name,
                                         "aggregators": [cluster.address(it.host) for it in self.aggregators]}))
        self.histories[0].touch()
        self._followed, self._saved_steps, self._settled_steps = open(self.histories[0]), 0, 0
        self._unread = ""
        for process in self.aggregators + self.agents + self.readers:
            process.start()
        cluster.runs.append(self)

    def agent(self, host):
        return self.role(host, "agent", "--rings", self.rings / host, "--host", host)

    def role(self, host, role, *flags):
        words = [self.cluster.laggard, role, "--cluster", self.file, *flags]
        return Process(self.cluster, f"{self.name}-{host}", words)

    def step_now(self):
        """The step in progress. No later one has been recorded."""
        return max(0, int((time.time() - self.start_time) * self.steps_per_second))

    def sleep_until_step(self, step):
        self.cluster.sleep(self.start_time + step / self.steps_per_second - time.time())

    def progress(self):
        """The ends of the last saved window and of the last window, as the first reader has followed them."""
        *lines, self._unread = (self._unread + self._followed.read()).split("\n")
        for window in [event["window"] for event in map(json.loads, lines) if event["event"] == "followed"]:
            self._settled_steps = max(self._settled_steps, end_of([window]))
            if window["state"] == "saved":
                self._saved_steps = max(self._saved_steps, end_of([window]))
        return self._saved_steps, self._settled_steps

    def wait_until_saved(self, step):
        self.cluster.wait_until(f"{self.name} saves step {step} or a later one", lambda: self.progress()[0] > step)

    def wait_until_settled(self, step):
        self.cluster.wait_until(f"{self.name} saves step {step} or marks a gap", lambda: self.progress()[1] > step)

    def status(self):
        status = json.loads(self.cluster.command("status", "--cluster", self.file, "--json", status=None))
        self.journal.add("status", status=status)
        return status

    def elections(self):
        return [(epoch, it) for it in self.aggregators for _, epoch in it.logged(r"now the root, in epoch (\d+)")]

    def root(self):
        return max(self.elections(), key=lambda election: election[0])[1]

    def others(self):
        root = self.root()
        return [aggregator for aggregator in self.aggregators if aggregator is not root]

    def acknowledgements(self):
        return [{"event": "acknowledged", "time": when, "end": last + 1}
                for aggregator in self.aggregators for when, last in aggregator.logged(r"settled steps \d+-(\d+)")]

    def excuse(self, reasons, ranks=None, first_step=None):
        """Allows gaps, by default from the first step that is not yet settled."""
        # Earlier kernels do not tell a tracer that a signal has killed a process.
        if "process_died" in reasons and tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 15):
            reasons = [*reasons, "process_ended"]
        self.journal.add("excuse", reasons=reasons, ranks=ranks,
                         first_step=self.progress()[1] if first_step is None else first_step)

    def expect_end(self):
        """From now on the roles and readers may exit."""
        for process in self.aggregators + self.agents + self.readers:
            process.must_run = False

    def collect(self, but=None):
        """Waits for the run to end by itself, and writes its trace."""
        for process in self.readers + self.agents + self.aggregators:
            if process is not but:
                process.end_cleanly()
        self.cluster.command("close", self.name, "--cluster", self.file, "--out", self.trace)
