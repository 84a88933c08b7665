#!/usr/bin/python3
"""The disk of a stopped agent's `--rows` hangs, and the agent stays for as long.

Promises: on SIGTERM an agent exits within 8 s, with status 0 only if its rows are safe (docs/cluster.md).
Trigger: no store runs, and each sync hangs until the agent has gone. The rows must then still reach the disk. With
    CONTROL=1 no sync hangs.
Cause: the agent waited for the write without a limit.
"""
from pathlib import Path

from lib.by_hand import Job
from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 50
HANGS = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  while (access("mended", F_OK)) usleep(10000);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int) __attribute__((alias("fsync")));
"""


def case(laggard):
    job = Job(Stores(laggard, start=False), "a")
    if CONTROL:
        Path("mended").touch()
    job.start_agents(env=preloading(HANGS))
    job.start_ranks(STEPS)
    job.await_ranks()
    wait_until(lambda: all("sealed" in Path(f"a/agent{host}.txt").read_text() for host in range(2)), 60, "segments")
    for agent in job.agents:
        agent.terminate()
    wait_until(lambda: all(agent.poll() is not None for agent in job.agents), 20)
    statuses = [agent.poll() for agent in job.agents]
    Path("mended").touch()
    wait_until(lambda: len(list(Path("a/tide.rows").glob("[!.]*"))) == 2, 60)
    print(laggard("close", "--rows", "a/tide.rows", "--out", "tide.lag"))
    saved = len(laggard.saved_steps("tide.lag"))
    have_left = None not in statuses if CONTROL else statuses == [1, 1]
    return have_left and saved == STEPS, f"expected the agents to leave, and {STEPS} steps; came {statuses} and {saved}"


main(case)
