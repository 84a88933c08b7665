#!/usr/bin/python3
"""After the coordinator has restarted, two torchrun jobs with one id, port and command get no trace, if their masters
go by their hosts' second addresses.

Promise: L3, each launch gets its own trace.
Trigger: the coordinator is killed before the launches. CONTROL=1 leaves it alone.
Cause: hosts tell all their addresses only when they first arrive.
"""
import signal
from pathlib import Path

from lib.batch_jobs import saved_steps, twin_torchruns
from lib.launcher import CONTROL, main, need, processes, send, until


def scenario(site):
    for host in (0, 2):
        site.must(f"./rsh n{host} ip link add fast type bridge; ./rsh n{host} ip link set fast up;"
                  f"./rsh n{host} ip address add 198.51.100.{host + 1}/32 dev fast")
    Path("script").write_text(
        "".join(f"sh on {host} LAGGARD_LAUNCH_NAME=first PMI_SIZE=4 PMI_RANK={rank} ./stepper 5 50 &\n"
                for rank, host in enumerate(site.hosts))
        + "wait; until [ -e go ]; do sleep 0.1; done\n" + twin_torchruns("198.51.100.1", "198.51.100.3"))
    run = site.start(f"$L run --out t.lag {site.reach_hosts()} -- bash script")
    need(until(lambda: Path("t.lag").exists() and not site.roles("store"), 60), "the first launch has no trace")
    if not CONTROL:
        words = processes()[site.roles("host")[0]][1]
        send([int(words[words.index("--join-process") + 1])], signal.SIGKILL)
    Path("go").touch()
    need(run.wait(120) == 0 and site.whole_steps("count0", 2) == site.whole_steps("count1", 2) == 80, "no jobs ran")
    print(Path("said").read_text())
    came = saved_steps(site)
    return sorted(came.values()) == [5, 80, 80], f"expected traces of 5, 80 and 80 steps; came {came}"


main(scenario, hosts=4)
