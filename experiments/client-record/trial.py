"""One job amid faults, drawn from its name. It leaves the books, the readers' answers and final.lag in this folder.

    trial.py BUILD OLD_LAGGARD ROLES-CUT-END-SEED
"""

import json
import random
import re
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from books import EXIT_ONE, EXIT_ZERO, FINISH, KILL, MOST_TURNS, SEGFAULT, Book
from hosts import Host, Network, send

PERIOD_NS = 50_000_000
STORM_SECONDS = 40
# From here on a job has 72 ranks, since only one of 64 or more rests between its blocks.
FIRST_LARGE_SEED = 100
SMALL_RING_BYTES = 8192
PATIENCE_SECONDS = 120
DEATHS = [EXIT_ONE, KILL, SEGFAULT]


def note(event: str, **facts: object) -> None:
    with open("events.jsonl", "a") as events:
        events.write(json.dumps({"time": round(time.time(), 3), "event": event, **facts}) + "\n")


def wait_until(what: str, is_so: Callable[[], object], seconds: float = PATIENCE_SECONDS) -> None:
    deadline = time.time() + seconds
    while not is_so():
        if time.time() > deadline:
            return note("breach", text=f"stuck: waited {seconds} s until {what}")
        time.sleep(0.3)


def in_background(work: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


class Trial:
    def __init__(self, build: Path, old: str, name: str) -> None:
        self.roles, self.cut, self.end, seed = name.split("-")
        self.is_calm = int(seed) % 4 == 0
        self.laggard, self.client, self.old = str(build / "laggard"), Path.cwd().parent / "client", old
        self.draw = random.Random(name)
        self.by_hand = self.roles in ("hand", "upgrade")
        self.has_own_stores = self.roles in ("run", "packed")
        names = ["s0", "s1", "s2", "n0", "n1", "n2"]
        self.network = Network(["head", "reader", *names], apart=names if self.has_own_stores else [])
        self.head, self.reader, *others = self.network.hosts.values()
        self.spare, self.busy = others[:3], others[3:]
        self.each = self.draw.choice([24] if int(seed) >= FIRST_LARGE_SEED else [1, 2, 4, 7])
        self.books = [Book(Path(f"{rank}.book")) for rank in range(3 * self.each)]
        self.running = set(range(len(self.books)))
        self.children: dict[tuple[str, Host], subprocess.Popen[bytes]] = {}
        self.in_fault = {host: threading.Lock() for host in self.network.hosts.values()}
        self.disk_at_risk = threading.Lock()
        self.old_stores = set(self.spare if self.roles == "upgrade" else [])
        self.source = ["--cluster", "work/cluster.json"] if self.has_own_stores else ["job", "--cluster", "c.json"]
        self.flags = ["--tile-ranks", self.draw.choice([4, 8, 1024]), "--block-steps", self.draw.choice([16, 64, 64])]
        self.budget = 10**9
        if self.cut == "wide":
            self.budget = 3_000_000
            self.flags += ["--budget", self.budget, "--expected-steps", self.draw.choice([30_000, 200_000, 900_000])]
        if self.end == "lost" and self.by_hand:
            self.flags += ["--deadline-seconds", 45]
        note("plan", ranks=len(self.books), flags=self.flags, budget=self.budget, calm=self.is_calm)

    def start_role(self, role: str, host: Host) -> None:
        index = host.name[1]
        flags = {"store": ["--index", index, "--data", f"store{index}"], "agent": ["--rings", "/dev/shm/job"],
                 "aggregator": ["--index", index, *map(str, self.flags)]}[role]
        program = self.old if role == "store" and host in self.old_stores else self.laggard
        self.children[role, host] = host.start(f"{role}{index}", program, role, "--cluster", "c.json", *flags)

    def start(self) -> None:
        if not self.has_own_stores:
            self.head.run(self.laggard, "new-cluster", "c.json", "--stores", "s0:7000,s1:7000,s2:7000")
            if self.by_hand:
                Path("c.json").write_text(json.dumps(json.loads(Path("c.json").read_text()) | {
                    "run": "job", "aggregators": [f"{host.name}:7100" for host in self.spare]}))
            for host in self.spare:
                self.start_role("store", host)
            wait_until("the stores serve", self.stores_are_whole)
        self.write_orders()
        windows = {"ticks": "clock", "ahead": "steps", "small": f"steps LAGGARD_RING_BYTES={SMALL_RING_BYTES}"}.get(
            self.cut, "auto")
        Path("app").write_text("".join(
            f"LAGGARD_WINDOWS={windows} {shlex.join(self.busy[rank // self.each].enter)} "
            f"{self.client} {rank}.book {rank} {len(self.books)} &\n" for rank in self.running) + "wait\n")
        if self.by_hand:
            for spare, busy in zip(self.spare, self.busy):
                self.start_role("aggregator", spare)
                self.start_role("agent", busy)
            self.job = self.head.start("run", "env", "LAGGARD_RINGS=/dev/shm/job", "sh", "app")
        else:
            hosts = self.busy + ([] if self.roles == "packed" else self.spare)
            Path("each").write_text("".join(
                f'{shlex.join(host.enter)} setsid -w env LAGGARD_HOST_COUNT={len(hosts)} "$@" &\n'
                for host in hosts) + "wait\n")
            stores = [] if self.has_own_stores else ["--cluster", "c.json", "--run", "job"]
            self.job = self.head.start("run", self.laggard, "run", "--no-mpi", "--out", "run.lag", "--work-dir", "work",
                                       "--host-launcher", "sh each", *stores, *self.flags, "--", "sh", "app")
        wait_until("the ranks record", lambda: all(book["opened_ns"] for book in self.books))
        self.resume(self.running)

    def write_orders(self) -> None:
        for rank, book in enumerate(self.books):
            is_last_host = rank >= 2 * self.each
            period = PERIOD_NS * 2 // 3 if self.cut == "ahead" and is_last_host else PERIOD_NS
            book.order(period_ns=period, last_turn=MOST_TURNS, tallies=self.cut in ("ticks", "mixed"))
            if self.cut == "mixed" and is_last_host:
                book.order(stepless_from=200, stepless_until=random.Random(str(self.flags)).choice([500, MOST_TURNS]))

    def resume(self, ranks: Iterable[int]) -> None:
        now = time.time_ns()
        for book in (self.books[rank] for rank in ranks):
            book.order(start_ns=now - book["turns"] * book["period_ns"], hold_turn=-1)

    def next_turn(self, ranks: Iterable[int]) -> int:
        """A turn that none of them can pass before it has its order."""
        return max(self.books[rank]["turns"] for rank in ranks) + 10

    def end_ranks(self, ranks: set[int], how: int) -> None:
        for period in {self.books[rank]["period_ns"] for rank in ranks}:
            alike = [rank for rank in ranks if self.books[rank]["period_ns"] == period]
            turn = self.next_turn(alike)
            for book in (self.books[rank] for rank in alike):
                book.order(how=how, last_turn=book["hold_turn"] if book["hold_turn"] > 0 else turn)
        note("end", ranks=sorted(ranks), how=how)
        self.running = self.running - ranks
        wait_until("ranks end", lambda: all(self.books[rank]["ended_ns"] for rank in ranks))

    def hang(self) -> None:
        note("hang")
        turn = self.next_turn(self.running)
        for rank in self.running:
            self.books[rank].order(hold_turn=self.next_turn([rank]) if self.cut == "ahead" else turn)
        time.sleep(self.draw.uniform(5, 14))

    def stores_are_whole(self) -> bool:
        lines = self.reader.run(self.laggard, "runs", "--cluster", "c.json", "--json").stdout.splitlines()
        return [json.loads(line)["state"] for line in lines].count("serving") == 3

    def read(self) -> None:
        while self.reader.run(self.laggard, "windows", *self.source).returncode:
            time.sleep(1)
        for command in ("windows", "slowest"):
            self.children[command, self.reader] = self.reader.start(
                f"follow-{command}", self.laggard, command, *self.source, "--json", "--follow")
        draw = random.Random(0)
        while True:
            answer = draw.choice([self.reader, *self.spare]).run(self.laggard, "windows", *self.source, "--json")
            lines = answer.stdout.splitlines()
            sample = draw.sample(lines, min(len(lines), 10)) + lines[-1:]
            with open("reads.jsonl", "a") as reads:
                reads.write(json.dumps({"time": time.time(), "status": answer.returncode, "said": answer.stderr,
                                        "windows": sample}) + "\n")
            time.sleep(2)

    def restart(self, role: str, host: Host, kind: str, seconds: float) -> None:
        """Stops a role that was started by hand, and may give a store an empty or old disk."""
        folder = f"store{host.name[1]}"
        spoils = role == "store" and kind in ("empty", "old") and self.disk_at_risk.acquire(blocking=False)
        if spoils and kind == "old":
            subprocess.run(["cp", "-a", folder, "backup"], stderr=subprocess.DEVNULL)
            time.sleep(5)
        child = self.children[role, host]
        child.send_signal(signal.SIGTERM if kind == "term" else signal.SIGKILL)
        wait_until(f"the {role} of {host.name} exits", lambda: child.poll() is not None, 10)
        if child.wait() not in (0, -signal.SIGKILL, -signal.SIGTERM):
            note("breach", text=f"crash: the {role} of {host.name} ended with {child.returncode}")
        if spoils:
            shutil.rmtree(folder)
            if kind == "old":
                Path("backup").rename(folder)
        time.sleep(seconds)
        self.start_role(role, host)
        if spoils:
            in_background(self.await_recovery)

    def await_recovery(self) -> None:
        wait_until("the store recovers", self.stores_are_whole)
        self.disk_at_risk.release()

    def one_fault(self, draw: random.Random) -> None:
        host = draw.choice(self.busy + ([] if self.roles == "packed" else 2 * self.spare) + [self.head])
        roles = [role for role in ("store", "aggregator", "agent", "host", "run") if host.processes(role)]
        if not self.in_fault[host].acquire(blocking=False):
            return
        kind = draw.choice(["cut", "deaf", "mute", "link"] + ["kill", "term", "empty", "old", "pause"] * bool(roles))
        role, other = draw.choice(roles or [""]), draw.choice(self.spare + self.busy)
        seconds = draw.choice([0.3, 2, 5, 12]) * draw.uniform(0.7, 1.3)
        note("fault", kind=kind, host=host.name, role=role, other=other.name, seconds=round(seconds, 1))
        mute, deaf = f"ip saddr {host.address}", f"ip daddr {host.address}"
        cuts = {"cut": [mute, deaf], "deaf": [deaf], "mute": [mute], "link": [f"{mute} ip daddr {other.address}"]}
        if kind in cuts:
            with self.network.dropping(cuts[kind]):
                time.sleep(seconds)
        elif kind == "pause":
            send(host.processes(role), signal.SIGSTOP)
            time.sleep(seconds)
            send(host.processes(), signal.SIGCONT)
        elif (role, host) in self.children:
            self.restart(role, host, kind, seconds)
        else:
            victims = host.processes(role)
            # A host that can see the processes of `run` takes itself for theirs, once all of them have died.
            kills_all = role == "run" and self.has_own_stores and draw.random() < 0.5
            send(victims if kills_all else draw.sample(victims, len(victims))[:1], signal.SIGKILL)
            time.sleep(1)
        self.in_fault[host].release()

    def upgrade(self) -> None:
        for host in self.spare:
            time.sleep(STORM_SECONDS / 5)
            with self.in_fault[host]:
                note("upgrade", host=host.name)
                self.old_stores.remove(host)
                self.restart("store", host, "term", 1)

    def storm(self) -> None:
        until = time.time() + STORM_SECONDS

        def faults(seed: float) -> Callable[[], None]:
            def work() -> None:
                draw = random.Random(seed)
                while time.time() < until:
                    time.sleep(draw.uniform(0.5, 6))
                    self.one_fault(draw)
            return work

        self.threads = [in_background(faults(self.draw.random())) for _ in range(0 if self.is_calm else 2)]
        if self.roles == "upgrade":
            self.threads.append(in_background(self.upgrade))
        while time.time() < until - 12:
            time.sleep(self.draw.uniform(1, 10))
            if self.draw.random() < 0.15:
                self.hang()
                self.resume(self.running)
            elif len(self.running) > 2 and self.draw.random() < 0.6:
                self.end_ranks({self.draw.choice(sorted(self.running))}, self.draw.randrange(5))

    def calm_down(self) -> None:
        for thread in self.threads:
            thread.join()

    def give_back(self) -> None:
        host = self.busy[2]
        self.end_ranks({rank for rank in self.running if rank >= 2 * self.each}, self.draw.choice([FINISH, KILL]))
        if self.by_hand:
            self.in_fault[host].acquire()
            time.sleep(1)  # An agent that a fault has just started again cannot take a signal yet.
            agent = self.children.pop(("agent", host))
            agent.terminate()
            wait_until("the agent exits", lambda: agent.poll() is not None, 10)
        else:
            self.calm_down()
            time.sleep(8 if self.is_calm else 30)
        note("given back", host=host.name)
        self.network.lose([host])
        if self.by_hand:
            self.calm_down()
        for other in self.spare + self.busy:
            if ("aggregator", other) in self.children:
                self.restart("aggregator", other, "kill", 0)
            else:
                send(other.processes("aggregator"), signal.SIGKILL)
        time.sleep(8)

    def cancel(self) -> None:
        """As a batch system does: the ranks die, the rest of the job gets SIGTERM, and 30 s later its hosts go."""
        self.end_ranks(self.running, KILL)
        note("cancel")
        hosts = self.busy + (self.spare if self.has_own_stores else [])
        stores = [] if self.has_own_stores else [store for host in self.spare for store in host.processes("store")]
        send([process for host in [self.head, *self.spare, *self.busy] for process in host.processes()
              if process not in stores], signal.SIGTERM)
        time.sleep(30)
        self.network.lose([self.head, *hosts])

    def end_job(self) -> None:
        if self.end == "back":
            self.give_back()
        if self.end in ("lost", "power", "outage", "cancel"):
            self.calm_down()
            time.sleep(self.draw.uniform(0, 3) + (25 if self.end == "lost" and not self.is_calm else 8))
        if self.end == "lost":
            host = self.busy[self.draw.choice(sorted(self.running)) // self.each]
            note("lost", host=host.name)
            self.network.lose([host])
            self.running = {rank for rank in self.running if self.busy[rank // self.each] != host}
            time.sleep(6)
        if self.end == "power":
            note("power")
            return self.network.lose([self.head, *self.spare, *self.busy])
        if self.end == "cancel":
            return self.cancel()
        if self.end == "outage":
            note("outage")
            self.stopped = [store for host in self.spare + self.busy for store in host.processes("store")]
            send(self.stopped[self.draw.randrange(2):], signal.SIGSTOP)
            time.sleep(3)
            self.end_ranks({min(self.running)}, self.draw.randrange(5))
            time.sleep(self.draw.uniform(1, 8))
        if self.end == "hung":
            self.hang()
        if self.end == "crash":
            first = self.draw.choice(sorted(self.running))
            turn = self.next_turn([first])
            for rank in self.running - {first}:
                self.books[rank].order(hold_turn=-1 if self.cut == "ahead" else turn)
            self.end_ranks({first}, SEGFAULT)
            time.sleep(2)
        hows = {"crash": DEATHS, "hung": DEATHS, "outage": [FINISH, KILL]}.get(self.end, [FINISH, EXIT_ZERO])
        self.end_ranks(self.running, self.draw.choice(hows))

    def close(self, out: str, *flags: object) -> None:
        answer = self.reader.run(self.laggard, "close", *flags, "--out", out)
        note("close", flags=list(map(str, flags)), status=answer.returncode, said=answer.stderr)
        if answer.returncode:
            note("breach", text=f"close: {answer.stderr}")

    def stop_roles(self, *roles: str) -> None:
        children = [child for (role, _), child in self.children.items() if role in roles]
        for child in children:
            child.terminate()
        wait_until(f"{roles} exit", lambda: all(child.poll() is not None for child in children), 10)

    def collect(self) -> None:
        """Gets final.lag in the way that the manual gives for this end."""
        if self.end == "power":
            latest = [max(Path("work" if self.has_own_stores else ".").glob(f"store{index}*/runs"),
                          key=lambda runs: runs.parent.name).parent for index in range(3)]
            return self.close("final.lag", *(f"--data={folder}" for folder in latest))
        if not self.by_hand:
            wait_until("run returns", lambda: self.job.poll() is not None, 60)
        self.calm_down()
        if self.end == "outage":
            self.stop_roles("agent", "aggregator")
            send(self.stopped, signal.SIGCONT)
        if not self.by_hand:
            wait_until("the trace is there", Path("run.lag").exists)
            advice = re.search(r"laggard close (.*) --out", Path("run.log").read_text())
            if advice and self.end == "outage" and not self.has_own_stores:
                time.sleep(10)
                self.close("final.lag", *shlex.split(advice[1]))
            else:
                shutil.copy("run.lag", "final.lag")
        elif self.end == "outage" or (self.end in ("back", "cancel") and Path("job.rows").exists()):
            self.stop_roles("agent")
            self.stop_roles("aggregator")
            time.sleep(10)
            self.close("final.lag", *self.source, "--rows", "job.rows")
        else:
            wait_until("the roles exit", lambda: all(
                child.poll() is not None for (role, _), child in self.children.items() if role != "store"))
            self.close("final.lag", *self.source)
            note("followed")
        if not self.has_own_stores and (self.by_hand or self.end != "lost"):
            with self.disk_at_risk:
                self.network.lose(self.spare)
            for pair in ("01", "02", "12"):
                self.close(f"pair{pair}.lag", "job", *(f"--data=store{index}" for index in pair))


def main() -> None:
    trial = Trial(Path(sys.argv[1]), sys.argv[2], sys.argv[3])
    trial.start()
    in_background(trial.read)
    trial.storm()
    trial.end_job()
    trial.collect()
    note("done")


if __name__ == "__main__":
    main()
