"""Hosts made of namespaces, each with its own name and shared memory, and a program of many ranks and regions."""
import json
import os
import shlex
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from lib.case import CONTROL, LAGGARD, RECORDER, judge_in_namespaces, require, until  # noqa: F401

ROUTER = "192.0.2.254"

# app processes|handles FIRST COUNT SIZE REGIONS MS:STEPS...    No rank waits for another.
APP = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static laggard_recorder* handles[4096];
int main(int argc, char** argv) {
  int forks = argv[1][0] == 'p', first = atoi(argv[2]), count = atoi(argv[3]), regions = atoi(argv[5]), id[1024];
  if (forks) {
    while (count && fork()) ++first, --count;
    if (!count) { while (wait(0) > 0) {} return 0; }
    count = 1;
  }
  for (int i = 0; i < count; ++i) {
    laggard_options options = {.rank = first + i, .size = atoi(argv[4])};
    if (forks ? laggard_init_with(&options) : laggard_recorder_open(&options, handles + i)) return 2;
    for (int r = 0; r < regions; ++r) {
      char name[16];
      sprintf(name, "r%d", r);
      id[r] = forks ? laggard_region(name, LAGGARD_WORK) : laggard_recorder_region(handles[i], name, LAGGARD_WORK);
    }
  }
  struct timespec at;
  clock_gettime(CLOCK_MONOTONIC, &at);
  unsigned long long noise = first + 1;
  for (int phase = 6, ms, steps; phase < argc && sscanf(argv[phase], "%d:%d", &ms, &steps) == 2; ++phase) {
    while (steps--) {
      at.tv_nsec += ms * 1000000L, at.tv_sec += at.tv_nsec / 1000000000, at.tv_nsec %= 1000000000;
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, 0);
      for (int i = 0; i < count; ++i) {
        for (int r = 0; r < regions; ++r) {
          noise = noise * 6364136223846793005ULL + 1442695040888963407ULL;
          long long ns = ms * 80000LL / (r + 1) * (51200 + (noise >> 54)) / 51200;
          forks ? laggard_add(id[r], ns) : laggard_recorder_add(handles[i], id[r], ns);
        }
        forks ? laggard_step() : laggard_recorder_step(handles[i]);
      }
    }
  }
  for (int i = 0; i < count; ++i) forks ? laggard_finish() : laggard_recorder_close(handles[i]);
  return 0;
}
"""


def sh(*words, stdin=None):
    return subprocess.run(list(map(str, words)), input=stdin, text=True, stdout=subprocess.PIPE, check=True).stdout


def main(test):
    """`test()` runs in a folder that has `app`, and returns whether all is right, and a line about it."""
    def ask(folder):
        os.chdir(folder)
        os.environ["TMPDIR"] = folder
        sh("cc", "-O1", "-x", "c", "-", "-o", "app", *RECORDER, stdin=APP)
        return test()

    judge_in_namespaces(ask)


class Host:
    def __init__(self, name, number):
        self.name, self.address = name, f"192.0.2.{number}"
        holder = subprocess.Popen(["unshare", "-nmu", "sh", "-c", f"mount -t tmpfs tmpfs /dev/shm && hostname {name}"
                                   " && echo && exec sleep infinity"], stdout=subprocess.PIPE)
        assert holder.stdout.readline()
        self.holder = holder.pid
        self.enter = ["nsenter", "-t", str(holder.pid), "-n", "-m", "-u", f"--wd={os.getcwd()}"]
        sh("ip", "-b", "-", stdin=f"link add name v{name} type veth peer name eth0 netns {holder.pid}\n"
           f"address add {ROUTER} peer {self.address} dev v{name}\nlink set v{name} up\n")
        sh(*self.enter, "ip", "-b", "-", stdin=f"link set lo up\naddress add {self.address} peer {ROUTER} dev eth0\n"
           f"link set eth0 up\nroute add 192.0.2.0/24 via {ROUTER}\n")

    def start(self, log, *words):
        with open(f"{log}.log", "a") as out:
            return subprocess.Popen([*self.enter, *map(str, words)], stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                    start_new_session=True)

    def ask(self, *words):
        return subprocess.run([*self.enter, LAGGARD, *map(str, words)], capture_output=True, text=True).stdout

    def lines(self, *words):
        return [json.loads(line) for line in self.ask(*words, "--json").splitlines()]

    def processes(self, role=None):
        found, own = [], os.readlink(f"/proc/{self.holder}/ns/net")
        for entry in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.readlink(entry / "ns/net") == own and int(entry.name) != self.holder and (
                        not role or (entry / "cmdline").read_text().split("\0")[1:2] == [role]):
                    found.append(int(entry.name))
        return found

    def cut(self, which=""):
        for end in ("saddr", "daddr"):
            sh("nft", f"add rule ip t c ip {end} {self.address} {which} drop")

    def throttle(self, rate, burst="32k"):
        for prefix, device in (([], f"v{self.name}"), (self.enter, "eth0")):
            sh(*prefix, *f"tc qdisc add dev {device} root tbf rate {rate} burst {burst} latency 200ms".split())

    def take_away(self):
        self.cut()
        processes = self.processes()
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for process in processes:
                with suppress(ProcessLookupError):
                    os.kill(process, number)
            sh(*self.enter, "find", "/dev/shm", "-mindepth", 1, "-delete")


def network(*names):
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(f"192.0.2.{n} {x}\n" for n, x in enumerate(names, 1)))
    sh("mount", "--bind", "hosts", "/etc/hosts")
    sh("nft", "add table ip t; add chain ip t c { type filter hook forward priority 0; }")
    hosts = {name: Host(name, number) for number, name in enumerate(names, 1)}
    time.sleep(1)
    return hosts


def heal():
    sh("nft", "flush chain ip t c")


def long_lived_stores(hosts):
    """On s0, s1 and s2, with the folders store0, store1 and store2."""
    sh(LAGGARD, "new-cluster", "stores.json", "--stores", "s0:7000,s1:7000,s2:7000")
    for i in range(3):
        hosts[f"s{i}"].start(f"store{i}", LAGGARD, "store", "--cluster", "stores.json", "--index", i,
                             "--data", f"store{i}")
    require(lambda: hosts["head"].ask("runs", "--cluster", "stores.json").count("serving") == 3, 30, "the stores")


def run(hosts, name, programs, spare=(), flags=()):
    """`laggard run` on the host `head`. `programs` has the words of `app` for each host. NAME.HOST marks their end."""
    Path(f"{name}.sh").write_text("".join(
        f"({shlex.join(hosts[host].enter)} ./app {words}; touch {name}.{host}) &\n" for host, words in programs.items())
        + "wait\n")
    used = [*programs, *spare]
    Path(f"{name}.each").write_text("".join(
        f'{shlex.join(hosts[host].enter)} setsid -w env LAGGARD_HOST_COUNT={len(used)} "$@" &\n'
        for host in used) + "wait\n")
    return hosts["head"].start(name, LAGGARD, "run", "--no-mpi", "--out", f"{name}.lag", "--work-dir", f"{name}.work",
                               "--host-launcher", f"sh {name}.each", *flags, "--", "sh", f"{name}.sh")


def gaps(trace):
    """In words. Empty if there is none."""
    found = [w for w in map(json.loads, sh(LAGGARD, "windows", trace, "--json").splitlines()) if w["state"] == "gap"]
    if not found:
        return ""
    return (f"{sum(w['steps'] for w in found)} steps in gaps from step {found[0]['first_step']} on "
            f"({', '.join(sorted({w['reason'] for w in found}))})")


def peak_mb(process):
    return int(Path(f"/proc/{process}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


def disk_mb(*paths):
    return sum(f.stat().st_size for path in paths for f in Path(path).rglob("*") if f.is_file()) // 10**6
