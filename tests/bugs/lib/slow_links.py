"""A job of 256 ranks whose rows need about 30 Mbit/s, with its two aggregators on spare hosts."""
import re
import time

from lib.stress import network, run

SPARE = ["s0", "s1", "s2", "s3"]


def start_job(steps):
    """Returns the hosts by name and the job, once that has run for 10 s."""
    hosts = network("head", "n0", "n1", *SPARE)
    job = run(hosts, "job", {f"n{i}": f"handles {128 * i} 128 256 100 25:{steps}" for i in range(2)}, SPARE)
    time.sleep(10)
    return hosts, job


def status_of(hosts):
    return hosts["head"].ask("status", "--cluster", "job.work/cluster.json")


def lines_of(status, topic):
    return "".join(line for line in status.splitlines(keepends=True) if line.startswith(topic))


def root_host(hosts):
    address = re.search(r"the root is ([\d.]+)", status_of(hosts))[1]
    return next(host for host in hosts.values() if host.address == address)
