"""The command of `run` meets each signal as it would without `run`, however that was sent."""

import contextlib
import fcntl
import os
import select
import signal
import subprocess
import sys
import termios

import pytest

from processes import children_of, descendants_of
from under_test import HUNG_SECONDS

# SIGCONT comes first, since it and a stop undo each other if they come together.
CATCHABLE = sorted(set(map(int, signal.valid_signals())) - {signal.SIGKILL, signal.SIGSTOP},
                   key=lambda number: (number != signal.SIGCONT, number))
LAST = int(signal.SIGRTMAX)

# It prints each signal that it gets. At the last it waits a little for any copy that is still on its way.
LISTENER = f"""
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
print("ready", flush=True)
patience = 1000
while got := signal.sigtimedwait(signal.valid_signals(), patience):
    print(got.si_signo, flush=True)
    patience = 1 if got.si_signo == {LAST} else patience
"""


def to_every_process(pid, number):
    """As Slurm's proctrack/linuxproc does."""
    for each in [*descendants_of(pid), pid]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(each, number)


def next_line(process):
    assert select.select([process.stdout], [], [], HUNG_SECONDS)[0]
    return process.stdout.readline().decode().strip()


@contextlib.contextmanager
def started(words, folder, **options):
    with subprocess.Popen(words, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0,
                          **{"stdin": subprocess.DEVNULL, "start_new_session": True, **options}) as process:
        try:
            assert next_line(process) == "ready"
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def witness_of(pid):
    """The one in its group."""
    for child, words in children_of(pid).items():
        with contextlib.suppress(ProcessLookupError):
            if words[0] == "witness" and os.getpgid(child) == pid:
                return child
    return None


def await_witness(pid, wait_until):
    """Both, in whichever order they start. One in mid-exec has no command line, so to_every_process would miss it."""
    wait_until(lambda: [words[0] for words in children_of(pid).values()].count("witness") == 2)


@pytest.mark.parametrize("traced", [False, True])
@pytest.mark.parametrize("send", [os.kill, os.killpg, to_every_process])
@pytest.mark.parametrize("prelude", ["", "import os; os.getpgrp() == os.getpid() or os.setpgrp()"], ids=len)
def test_every_catchable_signal_arrives_once(laggard, tmp_path, wait_until, prelude, send, traced):
    with started([laggard, "run", "--"] * traced + [sys.executable, "-c", prelude + LISTENER], tmp_path) as process:
        if traced:
            await_witness(process.pid, wait_until)
        for number in CATCHABLE:
            send(process.pid, number)
            assert next_line(process) == str(number)
        assert process.communicate(timeout=HUNG_SECONDS)[0] == b"" and process.returncode == 0


@pytest.mark.parametrize("traced", [False, True])
def test_the_terminals_signals_arrive_once(laggard, tmp_path, wait_until, traced):
    keyboard, terminal = os.openpty()
    with started([laggard, "run", "--"] * traced + [sys.executable, "-c", LISTENER], tmp_path, stdin=terminal,
                 preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0)) as process:
        if traced:
            await_witness(process.pid, wait_until)
        for key, number in [(b"\x03", signal.SIGINT), (b"\x1c", signal.SIGQUIT), (b"\x1a", signal.SIGTSTP)]:
            os.write(keyboard, key)
            assert next_line(process) == str(int(number))
        termios.tcsetwinsize(keyboard, (30, 100))
        assert next_line(process) == str(int(signal.SIGWINCH))
        os.close(keyboard)
        assert {next_line(process), next_line(process)} == {str(int(signal.SIGHUP)), str(int(signal.SIGCONT))}
        os.kill(process.pid, LAST)
        assert process.communicate(timeout=HUNG_SECONDS)[0].split() == [b"%d" % LAST]
    os.close(terminal)


def test_real_time_signals_are_counted(laggard, tmp_path, wait_until):
    with started([laggard, "run", "--", sys.executable, "-c", LISTENER], tmp_path) as process:
        await_witness(process.pid, wait_until)
        for send in [os.kill, os.killpg] * 3:
            send(process.pid, signal.SIGRTMIN)
        os.kill(process.pid, LAST)
        assert process.communicate(timeout=HUNG_SECONDS)[0].split() == [b"%d" % signal.SIGRTMIN] * 6 + [b"%d" % LAST]


def test_signals_are_passed_on_after_the_witness_was_stopped_or_killed(laggard, tmp_path, wait_until):
    with started([laggard, "run", "--", sys.executable, "-c", LISTENER], tmp_path) as process:
        struck = [None]
        for blow in (signal.SIGSTOP, signal.SIGKILL):
            struck.append(wait_until(lambda: (pid := witness_of(process.pid)) not in struck and pid))
            os.kill(struck[-1], blow)
            os.kill(process.pid, signal.SIGUSR1)
            assert next_line(process) == str(int(signal.SIGUSR1))
        os.kill(process.pid, LAST)
        assert process.wait(HUNG_SECONDS) == 0


def test_the_command_starts_with_the_callers_mask_and_ignored_signals(laggard):
    def change():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
        for number in (signal.SIGHUP, signal.SIGCHLD):
            signal.signal(number, signal.SIG_IGN)

    command = ["grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status"]
    alone = subprocess.run(command, preexec_fn=change, capture_output=True, text=True).stdout
    assert laggard("run", "--", *command, preexec_fn=change).stdout == alone


class Shell:
    """An interactive bash on a terminal of its own."""

    def __init__(self, folder, wait_until):
        self.keyboard, terminal = os.openpty()
        self.wait_until, self.screen = wait_until, ""
        self.process = subprocess.Popen(["bash", "--norc", "--noediting", "-i"], cwd=folder, stdin=terminal,
                                        stdout=terminal, stderr=terminal, start_new_session=True,
                                        env=os.environ | {"PS1": "prompt>", "HISTFILE": "/dev/null", "LC_ALL": "C"},
                                        preexec_fn=self.take_terminal)
        os.close(terminal)
        self.type("", "prompt>")

    @staticmethod
    def take_terminal():
        fcntl.ioctl(0, termios.TIOCSCTTY, 0)
        for number in (signal.SIGINT, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU):
            signal.signal(number, signal.SIG_DFL)

    def type(self, keys, expected):
        def has_come():
            while select.select([self.keyboard], [], [], 0)[0]:
                self.screen += os.read(self.keyboard, 4096).decode()
            return expected in self.screen

        os.write(self.keyboard, keys.encode())
        self.wait_until(has_come)
        before, self.screen = self.screen.split(expected, 1)
        return before


@pytest.fixture
def shell(tmp_path, wait_until):
    opened = Shell(tmp_path, wait_until)
    yield opened
    os.close(opened.keyboard)
    opened.process.wait(HUNG_SECONDS)


@pytest.mark.parametrize("traced", [False, True])
@pytest.mark.parametrize("wrapper", ["", "timeout 1h"])
def test_a_job_reads_the_terminal_and_is_stopped_continued_and_interrupted(laggard, shell, wrapper, traced):
    shell.type(f"{f'{laggard} run --' * traced} {wrapper} sed -u s/^/got-/\nfirst\n", "got-first")
    shell.type("\x1a", "Stopped")
    shell.type("", "prompt>")
    shell.type("fg\nsecond\n", "got-second")
    shell.type("\x03", "prompt>")
    shell.type("echo status $?\n", "status 130")


def test_ctrl_c_reaches_a_command_with_a_group_of_its_own_in_a_pipeline(laggard, shell):
    shell.type(f"{laggard} run -- timeout 1h sh -c 'echo $((6 * 7))!; exec sleep 1000' | cat\n", "42!")
    shell.type("\x03", "prompt>")


@pytest.mark.parametrize("traced", [False, True])
def test_ctrl_c_ends_a_script(laggard, shell, tmp_path, traced):
    (tmp_path / "script").write_text(f"{f'{laggard} run --' * traced} sed -u s/^/got-/; echo went on\n")
    shell.type("bash script\nfirst\n", "got-first")
    assert "went on" not in shell.type("\x03", "prompt>")
