"""A cluster of Laggard's own programs on hosts that are network namespaces.

A script runs in private network, mount and process namespaces (so it needs root), and nothing outlives it.
"""
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from lib.case import CONTROL, LAGGARD, SetUpFailed as SetUp, judge_in_namespaces, until as wait_for  # noqa: F401

ROUTER = "192.0.2.254"

# One rank. Its phases follow each other on a timetable that all ranks share:
#   s:MS:N  N steps of MS each     n:MS:N  N turns of MS each that end no step     h:MS:1  one long call
#   l:MS:1  one step of MS         f:MS:N  like s, but by its own pace: it does not make up for lost time
#   i:MS:1  idles outside every region
# Each turn is timed in "work" and adds 1,000,000 to "count". It prints its number of turns and steps at the end.
APP = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static long long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}
static void until(long long ns) {
  struct timespec t = {ns / 1000000000, ns % 1000000000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, 0)) {
  }
}
int main(int argc, char** argv) {
  int rank = atoi(argv[1]);
  long long at = atoll(argv[3]), turns = 0, steps = 0;
  until(at);
  if (laggard_init(rank, atoi(argv[2])) != LAGGARD_OK) return 2;
  long long began = now();
  int work = laggard_region("work", LAGGARD_WORK), count = laggard_region("count", LAGGARD_WORK);
  if (!getenv("NO_WAIT_REGION")) {
    int wait = laggard_region("wait", LAGGARD_WAIT);
    laggard_begin(wait);
    laggard_end(wait);
  }
  int more = getenv("MORE_REGIONS") ? atoi(getenv("MORE_REGIONS")) : 0, others[256];
  for (int i = 0; i < more; ++i) {
    char name[16];
    sprintf(name, "r%d", i);
    others[i] = laggard_region(name, LAGGARD_WORK);
  }
  for (int i = 4; i < argc; ++i) {
    char kind;
    double ms;
    int n;
    if (sscanf(argv[i], "%c:%lf:%d", &kind, &ms, &n) != 3) return 2;
    if (kind == 'i') until(at += (long long)(ms * 1e6));
    for (int k = 0; kind != 'i' && k < n; ++k, ++turns) {
      if (kind == 'f' && now() > at) at = now();
      laggard_begin(work);
      until(at += (long long)(ms * 1e6));
      laggard_end(work);
      laggard_add(count, 1000000);
      for (int r = 0; r < more; ++r) laggard_add(others[r], 1000 + r);
      if (kind != 'n' && kind != 'h') {
        laggard_step();
        ++steps;
      }
    }
  }
  long long lived = now() - began;
  laggard_finish();
  printf("{\"turns\": %lld, \"steps\": %lld, \"lived_ns\": %lld}\n", turns, steps, lived);
}
"""


def sh(*words, stdin=None):
    done = subprocess.run(list(map(str, words)), input=stdin, text=True, capture_output=True)
    if done.returncode:
        raise SetUp(f"{words}: {done.stderr}")


def main(test):
    """`test(lab)` returns (is_right, last_line)."""
    judge_in_namespaces(lambda folder: test(Lab(Path(LAGGARD), Path(folder))))


class Lab:
    def __init__(self, laggard, folder):
        self.laggard, self.folder = laggard, folder
        self.hosts, self.roles, self.commands, self.ranks, self.rules = {}, {}, {}, {}, []
        self.began = time.monotonic()
        for place in ("/run/netns", "/dev/shm"):
            os.makedirs(place, exist_ok=True)
            sh("mount", "-t", "tmpfs", "-o", "mode=0700,size=3g", "tmpfs", place)
        sh("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        (folder / "secret").write_text("a secret for this test alone\n")
        (folder / "secret").chmod(0o600)

    def say(self, text):
        print(f"[{time.monotonic() - self.began:6.1f}] {text}", flush=True)

    # Hosts and links

    def host(self, name):
        if name not in self.hosts:
            n = len(self.hosts) + 1
            address = self.hosts[name] = f"192.0.2.{n}"
            sh(
                "ip",
                "-batch",
                "-",
                stdin=(
                    f"netns add {name}\nlink add name v{name} type veth peer name eth0 netns {name}\n"
                    f"address add {ROUTER} peer {address} dev v{name}\nlink set v{name} up\n"
                ),
            )
            sh(
                "ip",
                "-netns",
                name,
                "-batch",
                "-",
                stdin=(
                    f"link set lo up\naddress add {address} peer {ROUTER} dev eth0\n"
                    f"link set eth0 up\nroute add 192.0.2.0/24 via {ROUTER}\n"
                ),
            )
        return self.hosts[name]

    def cut(self, source=None, target=None):
        """Drops packets from one host to another. None is every host."""
        rule = (
            (f"ip saddr {self.hosts[source]} " if source else "")
            + (f"ip daddr {self.hosts[target]} " if target else "")
            + "drop"
        )
        self.rules.append(rule)
        self._filter()
        return rule

    def heal(self, *rules):
        for rule in rules or list(self.rules):
            if rule in self.rules:
                self.rules.remove(rule)
        self._filter()

    def throttle(self, host, rate, queue="burst 64k latency 50ms", receiving=False):
        """Limits what the host sends, or else what it receives."""
        place = f"qdisc add dev v{host}" if receiving else f"-n {host} qdisc add dev eth0"
        sh(*f"tc {place} root tbf rate {rate} {queue}".split())

    def _filter(self):
        sh(
            "nft",
            "-f",
            "-",
            stdin="flush ruleset\ntable ip t {\nchain c {\ntype filter hook forward priority 0;\n"
            + "\n".join(self.rules)
            + "\n}\n}\n",
        )

    # Roles

    def cluster(self, stores=("s0", "s1", "s2"), aggregators=("a0", "a1", "a2"), flags=(), run="run"):
        self.run, self.flags = run, list(map(str, flags))
        self.store_hosts, self.aggregator_hosts = list(stores), list(aggregators)
        self.file = self.folder / "cluster.json"
        self.file.write_text(
            json.dumps(
                {
                    "secret_file": str(self.folder / "secret"),
                    "run": run,
                    "stores": [f"{self.host(h)}:{7000 + i}" for i, h in enumerate(stores)],
                    "aggregators": [f"{self.host(h)}:{7100 + i}" for i, h in enumerate(aggregators)],
                }
            )
        )

    def start(self, name, host=None, words=None, env=None):
        """With a name alone, starts that role again with the same command."""
        if words:
            self.host(host)
            self.commands[name] = (["nsenter", f"--net=/run/netns/{host}", *map(str, words)], env or {})
        words, env = self.commands[name]
        with open(self.folder / f"{name}.log", "a") as log:
            self.roles[name] = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, **env}
            )
        return self.roles[name]

    def store(self, i, prefix=(), env=None):
        self.start(
            f"store{i}",
            self.store_hosts[i],
            [*prefix, self.laggard, "store", "--cluster", self.file, "--index", i, "--data", self.folder / f"data{i}"],
            env,
        )

    def aggregator(self, i, prefix=()):
        self.start(
            f"aggregator{i}",
            self.aggregator_hosts[i],
            [*prefix, self.laggard, "aggregator", "--cluster", self.file, "--index", i, *self.flags],
        )

    def rings(self, host):
        folder = Path("/dev/shm") / f"rings-{host}"
        folder.mkdir(mode=0o700, exist_ok=True)
        return folder

    def agent(self, host):
        self.start(
            f"agent-{host}",
            host,
            [self.laggard, "agent", "--cluster", self.file, "--rings", self.rings(host), "--host", host],
        )

    def await_stores(self):
        if not wait_for(lambda: sum(s.get("state") == "serving" for s in self.lines("runs")) == 3, 30):
            raise SetUp("the stores did not start")

    def stores(self):
        for i in range(3):
            self.store(i)
        self.await_stores()

    def services(self):
        self.stores()
        for i in range(len(self.aggregator_hosts)):
            self.aggregator(i)

    def roles_for(self, *hosts):
        self.services()
        for host in hosts:
            self.agent(host)

    def signal(self, name, number):
        self.roles[name].send_signal(number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        self.roles[name].wait()

    def stop(self, name):
        self.signal(name, signal.SIGTERM)
        self.roles[name].wait()

    def restart_root(self):
        name = f"aggregator{self.root()}"
        self.kill(name)
        self.start(name)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def root(self):
        """From the logs, since asking `status` would end a rest."""
        epochs = [
            (int(e), i)
            for i in range(len(self.aggregator_hosts))
            if (self.folder / f"aggregator{i}.log").exists()
            for e in re.findall(r"now the root, in epoch (\d+)", self.log(f"aggregator{i}"))
        ]
        return max(epochs)[1] if epochs else None

    # Processes

    def compile(self, name, source, *flags):
        program, build = self.folder / name, self.laggard.parent
        if not program.exists():
            sh(
                "cc",
                "-O1",
                "-x",
                "c",
                "-",
                "-o",
                program,
                f"-I{build.parent / 'include'}",
                f"-L{build}",
                *flags,
                f"-Wl,-rpath,{build}",
                stdin=source,
            )
        return program

    def launch(self, ranks, env=None, delay=0.5):
        """`ranks` has each one's host and phases. Returns the moment at which they begin."""
        program = self.compile("app", APP, "-llaggard")
        at = time.monotonic_ns() + int(delay * 1e9)
        for rank, (host, phases) in enumerate(ranks):
            self.ranks[rank] = subprocess.Popen(
                [program, str(rank), str(len(ranks)), str(at), *phases.split()],
                stdout=subprocess.PIPE,
                env={**os.environ, "LAGGARD_RINGS": str(self.rings(host)), **(env or {})},
            )
        self.t0 = at / 1e9
        return self.t0

    def launch_apart(self, run, phases, env):
        """Two ranks of the run `r<N>`, with a host and an aggregator of their own. Returns their start, and them."""
        own = ["--cluster", self.file, "--run", run, "--aggregators", f"{self.host(run)}:7100"]
        self.start(f"aggregator-{run}", run, [self.laggard, "aggregator", *own, "--index", 0])
        self.start(f"agent-{run}", run, [self.laggard, "agent", *own, "--rings", self.rings(run)])
        return self.launch([(run, phases)] * 2, env, delay=1 + 0.33 * int(run[1:])), list(self.ranks.values())

    def at(self, seconds):
        time.sleep(max(0, self.t0 + seconds - time.monotonic()))

    def books(self):
        """Waits for the ranks, and gives what each says that it did."""
        said = [process.communicate()[0] for process in self.ranks.values()]
        if not all(said):
            raise SetUp("a rank failed")
        return [json.loads(text) for text in said]

    # Readers

    def ask(self, *words, timeout=60):
        return subprocess.run(
            [self.laggard, *map(str, words), "--cluster", self.file], capture_output=True, text=True, timeout=timeout
        )

    def lines(self, *words):
        return [json.loads(line) for line in self.ask(*words, "--json").stdout.splitlines()]

    def windows(self):
        return self.lines("windows", self.run)

    def length(self):
        """The same as saved_until(), but with a last gap."""
        return (self.lines("info", self.run)[0]["elapsed_ns"] or 0) / 1e9

    def saved_until(self):
        """The seconds from the run's start to the end of its last saved window."""
        return max((w["begin_ns"] + w["wall_ns"] for w in self.windows() if w["state"] == "saved"), default=0) / 1e9

    def settled(self):
        return max((w["first_step"] + w["steps"] for w in self.windows()), default=0)

    def has_ended(self):
        return any(r.get("run") == self.run and r["state"] == "ended" for r in self.lines("runs"))

    def await_end(self, seconds=40):
        if not wait_for(self.has_ended, seconds, 0.5):
            raise SetUp("the run did not end")

    def outcome(self, expected):
        """Waits for the ranks and the run's end. Right if that comes, with no gap."""
        self.books()
        has_ended, gaps = wait_for(self.has_ended, 40, 0.5), self.gaps()
        return has_ended and not gaps, f"expected {expected}; got {gap_text(gaps)}{'' if has_ended else ', and no end'}"

    def gaps(self):
        """A reader that fails has not shown that there are none."""
        done = self.ask("windows", self.run, "--json")
        if done.returncode:
            raise SetUp(f"the run could not be read: {done.stderr}")
        return [w for w in map(json.loads, done.stdout.splitlines()) if w["state"] == "gap"]

    def exact(self, region):
        """For up to ten ranks: each saved step's line, with `of`, every rank's exact value."""
        found = self.lines("slowest", self.run, "--regions", region)
        return [{**line, "of": dict(zip(line["ranks"], line["ns"]))} for line in found]


def gap_text(gaps):
    def ranks(gap):
        return ",".join(f"{r['first']}-{r['first'] + r['count'] - 1}" for r in gap["missing_ranks"])

    return (
        "; ".join(
            f"steps {g['first_step']}-{g['first_step'] + g['steps'] - 1} {g['reason']} (ranks {ranks(g)})"
            for g in gaps[:4]
        )
        or "no gap"
    )
