"""One `laggard run` over five hosts, each with a name and shared memory of its own, and what is checked of it."""

import json
import os
import shlex
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import check_history
import check_values
from cluster import HERE, HUNG_SECONDS, Process
from machines import Disk, Network, system
from observer import end_of, objects

BUSY, SPARE = ["n0", "n1", "n2"], ["n3", "n4"]
EXIT_STATUS = 7


class Site:
    """The scenario has a process namespace of its own, so every process that this finds is the scenario's."""

    def __init__(self, trial, hosts=(*BUSY, *SPARE)):
        self.trial, self.disk, self._holders = trial, Disk(trial.folder / "shared"), {}
        for host in ["head", *hosts]:
            trial.network.add_host(host)
            self._holders[host] = subprocess.Popen(
                [*Network.on(host), "unshare", "--uts", "--mount", "sh", "-ec",
                 f"hostname {host}; mount -t tmpfs tmpfs /dev/shm; echo; exec sleep infinity"], stdout=subprocess.PIPE)
            self._holders[host].stdout.readline()

    def on(self, host):
        return ["nsenter", f"--target={self._holders[host].pid}", "--net", "--uts", "--mount"]

    def processes(self, *words, host=None, program=None):
        """The processes of Laggard, or of `program`, that have all those words on their command line, oldest first."""
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                line = (entry / "cmdline").read_text().split("\0")
                here = not host or (entry / "ns/uts").samefile(f"/proc/{self._holders[host].pid}/ns/uts")
                if here and line[0] == str(program or self.trial.laggard) and set(words) <= set(line):
                    found.append(int(entry.name))
        return sorted(found)

    @staticmethod
    def send(processes, number):
        for process in processes:
            with suppress(ProcessLookupError):
                os.kill(process, number)

    @contextmanager
    def paused(self, processes):
        self.send(processes, signal.SIGSTOP)
        yield
        self.send(processes, signal.SIGCONT)

    def cut_off(self, *hosts):
        return self.trial.network.dropping(hosts, set(self.trial.network.addresses) - set(hosts))

    def destroy(self, host):
        self.send(self.processes(host=host), signal.SIGSTOP)  # Or one might restart another.
        self.send(self.processes(host=host), signal.SIGKILL)

    @contextmanager
    def hung_folder(self):
        system("fsfreeze", "--freeze", self.disk.folder)
        try:
            yield
        finally:
            system("fsfreeze", "--unfreeze", self.disk.folder)


class Job:
    RANKS = 60
    TILE_RANKS = 16
    STATUS = EXIT_STATUS
    STEPS_PER_SECOND = 10

    def __init__(self, site, *flags, name="job", run="job", local=False, out=None, block_steps=8):
        trial = site.trial
        self.site, self.trial, self.folder = site, trial, trial.folder / name
        self.folder.mkdir()
        self.work, self.trace = site.disk.folder / name, out or self.folder / "t.lag"
        self.file, self.history = self.work / "cluster.json", self.folder / "reader.jsonl"
        self.recordings = [self.folder / f"{host}.rows" for host in BUSY]
        self.start_time, self.block_steps = time.time() + 2, block_steps
        self._orders, self._reader, self._readers_host = [], None, "head" if local else "admin"
        (self.folder / "app").write_text(self._application(local))
        (self.folder / "launch").write_text(
            "".join(f'({shlex.join(site.on(host))} "$@"; :) &\n' for host in BUSY + SPARE) + "wait\n")
        words = [trial.laggard, "run", "--out", self.trace, "--work-dir", self.work, f"--tile-ranks={self.TILE_RANKS}",
                 "--fan-in=2", f"--block-steps={block_steps}", "--interface=eth0", "--ports=7100-7299",
                 f"--run={run}", *flags]
        words = self._command(words, local)
        with open(self.folder / "said", "w") as said:
            self.command = subprocess.Popen([*site.on("head"), *map(str, words)], stdin=subprocess.DEVNULL,
                                            stdout=said, stderr=said, env={**os.environ, "TMPDIR": str(self.folder)})

    def _command(self, run, local):
        launcher = [] if local else ["--host-launcher", f"sh {self.folder}/launch"]
        return [*run, *launcher, "--", "sh", self.folder / "app"]

    def _application(self, local):
        plan = {"library": str(self.trial.laggard.with_name("liblaggard.so")), "seed": self.trial.draw.getrandbits(32),
                "size": self.RANKS, "steps": 5000, "ring_rows": 6000, "start": self.start_time,
                "steps_per_second": self.STEPS_PER_SECOND, "rings": ""}
        lines = []
        for host, recording, ranks in zip(BUSY, self.recordings, [range(7), range(7, 40), range(40, self.RANKS)]):
            os.mkfifo(self.folder / host)
            self._orders.append(os.open(self.folder / host, os.O_RDWR))
            own = json.dumps({**plan, "ranks": list(ranks), "recording": str(recording)})
            words = [*([] if local else self.site.on(host)), sys.executable, str(HERE / "producer.py"), own]
            lines.append(f"{shlex.join(words)} < {self.folder / host} &\n")
        return "".join(lines) + f"wait; touch {self.folder}/ended; exit {EXIT_STATUS}\n"

    def keep_launcher_from(self, host):
        """Or a host whose processes are killed would get new ones, and not be lost."""
        lines = (self.folder / "launch").read_text().splitlines(keepends=True)
        draft = self.folder / "launch.new"
        draft.write_text("".join(line for line in lines if shlex.join(self.site.on(host)) not in line))
        draft.rename(self.folder / "launch")

    def watched(self):
        """Starts a reader that has only the cluster file to go by, and waits until steps are saved."""
        self.trial.wait_until("there is a cluster file", self.file.exists)
        self._reader = Process(self.trial, self._readers_host, name=f"{self.folder.name}-reader", words=[
            sys.executable, HERE / "observer.py", "--laggard", self.trial.laggard, "--history", self.history,
            "--period", 2, "--cluster", self.file]).start()
        self._reader.must_run = False
        self.saves_again()
        return self

    def said(self):
        return (self.folder / "said").read_text()

    def says(self, text):
        self.trial.wait_until(f"`run` says {text!r}", lambda: text in self.said(), 0.2)

    def hosts_of(self, roles):
        return json.loads((self.work / "board/orders/plan.json").read_text())[roles]

    def step_now(self):
        return max(0, int((time.time() - self.start_time) * self.STEPS_PER_SECOND))

    def saves_again(self):
        step = self.step_now()

        def is_read():
            windows = objects(self.trial.command("windows", "--cluster", self.file, "--json", status=None,
                                                 host=self._readers_host))
            return end_of([window for window in windows if window["state"] == "saved"]) > step

        self.trial.wait_until(f"a new reader gets step {step} or a later one", is_read, 0.5)

    def wait_for_repair(self, *lost):
        self.trial.wait_until(f"the roles have left {lost}",
                              lambda: not set(lost) & {*self.hosts_of("stores"), *self.hosts_of("aggregators")}, 0.2)
        self.saves_again()

    def note_slowest_block(self, what, since):
        """The longest time from a block's last row to the follower, among the steps from `since` on."""
        delays = [event["time"] - event["window"]["end_unix_ms"] / 1000 for event in check_history.load([self.history])
                  if event["event"] == "followed" and event["window"]["first_step"] >= since
                  and (event["window"]["first_step"] + 1) % self.block_steps == 0]
        self.trial.recoveries.append({"after": what, "seconds": round(max(delays), 2),
                                      "machine_load": round(os.getloadavg()[0])})

    def end_application(self):
        for orders in self._orders:
            os.write(orders, f"finish {self.step_now() + 5}\n".encode())
        self.trial.wait_until("the application ends", (self.folder / "ended").exists)

    def wait(self):
        self.trial.wait_until("`run` returns", lambda: self.command.poll() is not None)
        self.trial.require(self.command.returncode == self.STATUS, f"status: `run` gave {self.command.returncode}")

    def finish(self):
        self.end_application()
        self.wait()
        self.check()

    def complete(self):
        """Runs the command that `run` printed, and returns the trace that it names."""
        words = shlex.split(self.said().split("To complete it, run:\n")[1].splitlines()[0])
        self.trial.command(*words[1:])
        return Path(words[-1])

    def check(self, path=None):
        """Requires every step, with its values, and unless `path` is given all that the reader saw."""
        self.trial.wait_until("the trace is there", (path or self.trace).exists)
        self.trial.command("verify", path or self.trace, "--decode")
        trace = check_history.Trace(self.trial.laggard, path or self.trace)
        events = []
        if self._reader and not path:
            self.trial.require(self._reader.child.wait(HUNG_SECONDS) == 0, "crash: the reader")
            events = check_history.load([self.history])
            self.trial.require(any(event["event"] == "follow_end" for event in events), "stuck: the follower")
        recorded = check_values.read_recordings(self.recordings)
        found = check_history.breaches(events, trace)
        found += check_values.breaches(recorded, check_values.read_contents(trace))
        self.trial.require(not found and trace.info["state"] == "finished", f"{trace.info['state']}: {found[:3]}")
