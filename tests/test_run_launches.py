"""Every launch gets its trace, whatever its host is short of, and gives back what it has held."""

import contextlib
import os
import random
import signal
import socket
import subprocess

import pytest

from processes import roles_of, words_of
from stepper import require_steps, steps_done
from test_run import RANKS, host_processes, steppers


@pytest.fixture
def ports():
    """Holds 64 in a row, below those that the system hands out."""
    while True:
        first = random.randrange(10_000, 30_000)
        with contextlib.ExitStack() as stack:
            try:
                held = [stack.enter_context(socket.create_server(("127.0.0.1", first + it))) for it in range(64)]
            except OSError:
                continue
            yield f"{first}-{first + 63}", held
            return


def descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def test_a_finished_launch_gives_back_its_descriptors(laggard, tmp_path, wait_until):
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c",
                            f"while read _; do {steppers(laggard, 3, 0)}; done", stdin=subprocess.PIPE)
    _, supervisor = wait_until(lambda: host_processes(process.pid))
    process.stdin.write("\n" * 20)
    process.stdin.flush()
    wait_until(lambda: len(list(tmp_path.glob("t*.lag"))) == 20)
    wait_until(lambda: descriptors(supervisor) < 50)
    laggard.finish(process)


def test_rings_outlast_a_supervisor_that_cannot_start(laggard, tmp_path, wait_until, ports):
    span, held = ports
    held[0].close()  # For the coordinator.
    process = laggard.start("run", "--out", "t.lag", "--ports", span, "--", "sh", "-c",
                            f"{steppers(laggard, 9, 0)}; touch done; cat", stdin=subprocess.PIPE)
    wait_until((tmp_path / "done").exists)
    wait_until(lambda: any("no port is free" in log.read_text() for log in tmp_path.glob("*/logs/hosts.log")))
    for port in held:
        port.close()
    assert "no port is free" in laggard.finish(process).stderr
    require_steps(laggard, "t.lag", RANKS, 9)


@pytest.mark.parametrize("free", [2, 7])
def test_a_launch_gets_its_trace_with_few_ports_or_none_for_its_roles(laggard, tmp_path, wait_until, ports, free):
    span, held = ports
    for port in held[:free]:
        port.close()
    process = laggard.start("run", "--out", "t.lag", "--ports", span, "--", "sh", "-c", steppers(laggard, 10**6, 20))
    wait_until(lambda: steps_done(tmp_path, RANKS) > 5 and (free == 2 or roles_of(process.pid, "agent")))
    hosts = wait_until(lambda: host_processes(process.pid))
    os.killpg(process.pid, signal.SIGTERM)
    said = laggard.finish(process, status=143).stderr
    assert said.splitlines()[-1].startswith("laggard: wrote t.lag"), said
    require_steps(laggard, "t.lag", RANKS, steps_done(tmp_path, RANKS))
    wait_until(lambda: not any(map(words_of, hosts)))
    assert not list(tmp_path.glob("*.rows"))
