"""Fixtures that all end-to-end tests share."""

import importlib
import json
import os
import signal
import subprocess
import time

import pytest
from internal_errors import MARK as INTERNAL_ERROR, internal_errors_in
from stores import Stores
from under_test import BUILD, HUNG_SECONDS, LAGGARD, SANITIZED, SOURCE, WHY_UNSANITIZED


class Laggard:
    """The program under test, run in a test's own folder."""

    def __init__(self, folder):
        self.path = LAGGARD
        self.folder = folder
        self._started = []

    def __fspath__(self):
        return str(self.path)

    __str__ = __fspath__

    def start(self, *words, **options):
        """Starts a command in the background. It is killed after the test if it still runs."""
        options = {"cwd": self.folder, "text": True, "stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE,
                   "stderr": subprocess.PIPE, "start_new_session": True, **options}
        self._started.append(subprocess.Popen([self.path, *map(str, words)], **options))
        return self._started[-1]

    def __call__(self, *words, status=0, **options):
        """Runs a command to its end, and requires that exit status unless it is None."""
        return self.finish(self.start(*words, **options), status)

    @staticmethod
    def finish(process, status=0):
        stdout, stderr = process.communicate(timeout=HUNG_SECONDS)
        assert status in (None, process.returncode), f"status {process.returncode}: {stderr}"
        assert INTERNAL_ERROR not in str(stderr)
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def json(self, *words, **options):
        """The objects that a command prints with --json."""
        return [json.loads(line) for line in self(*words, "--json", **options).stdout.splitlines()]

    def kill_started(self):
        for process in self._started:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()


@pytest.fixture
def laggard(tmp_path):
    program = Laggard(tmp_path)
    yield program
    program.kill_started()
    assert not internal_errors_in(program.folder)


@pytest.fixture(scope="module")
def module_laggard(tmp_path_factory):
    """For traces that several tests of a file read."""
    program = Laggard(tmp_path_factory.mktemp("module"))
    yield program
    program.kill_started()
    assert not internal_errors_in(program.folder)


@pytest.fixture
def stores(laggard, wait_until):
    started = Stores(laggard, wait_until)
    yield started
    started.free_ports()


@pytest.fixture(scope="session")
def wait_until():
    """Calls a function until it returns something true, and returns that."""

    def wait(condition):
        deadline = time.monotonic() + HUNG_SECONDS
        while not (result := condition()):
            assert time.monotonic() < deadline, "the condition never held"
            time.sleep(0.02)
        return result

    return wait


@pytest.fixture(scope="session")
def samples(tmp_path_factory):
    """A folder of small traces of every kind, with their true values: see traces/sample_traces.cc."""
    folder = tmp_path_factory.mktemp("samples")
    subprocess.run([BUILD / "sample_traces", folder], check=True)
    return folder


@pytest.fixture
def torch(monkeypatch):
    """Installs conda-forge's PyTorch as under_test.TORCH, unless it is there."""
    subprocess.run(["flock", "packages/conda/torch.txt", "packages/install-conda", "torch"], cwd=SOURCE, check=True)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")


@pytest.fixture
def package(monkeypatch):
    """The Python package that was built with the program."""
    if SANITIZED:
        pytest.skip(WHY_UNSANITIZED)
    monkeypatch.syspath_prepend(BUILD / "python")
    return importlib.import_module("laggard")
