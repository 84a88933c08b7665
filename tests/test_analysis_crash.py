"""A crash inside the analysis, made by a logarithm that faults. tests/test_run.py has the same for `run`."""

import json
import os
import subprocess
import sys
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from under_test import BUILD, unsanitized

pytestmark = unsanitized


@pytest.fixture
def crashing(laggard, tmp_path):
    """Leaves t.lag, and returns an environment in which its report crashes once CRASH is set."""
    laggard("simulate", "--pattern", "tidewater", "--ranks", 16, "--steps", 64, "--out", "t.lag")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "crash.so", "-xc", "-", "-lm"], text=True,
                   check=True,
                   input='char* getenv(const char*); double log2(double);'
                         'double log(double x) { return getenv("CRASH") ? *(volatile double*)0 : log2(x) * 0.693; }')
    return os.environ | {"LD_PRELOAD": str(tmp_path / "crash.so"), "PYTHONPATH": str(BUILD / "python")}


def test_the_viewer_goes_on(laggard, crashing):
    viewer = laggard.start("view", "t.lag", env=crashing | {"CRASH": "1"})
    address = viewer.stdout.readline().strip()
    with pytest.raises(HTTPError, match="500") as refusal:
        urlopen(address + "api/report")
    assert b"Segmentation fault" in refusal.value.read()
    assert json.load(urlopen(address + "api/run"))["steps"] == 64


def python(program, environment, folder):
    return subprocess.run([sys.executable, "-c", "import laggard, os, signal, threading\n" + program], env=environment,
                          cwd=folder, capture_output=True, text=True, start_new_session=True)


@pytest.mark.parametrize("children", ["SIG_DFL", "SIG_IGN"])
def test_python_gets_an_error_and_goes_on(tmp_path, crashing, children):
    done = python(f"""
signal.signal(signal.SIGCHLD, signal.{children})
trace = laggard.open('t.lag')
os.environ['CRASH'] = '1'
try:
    trace.report()
except laggard.Error as error:
    print(error)
del os.environ['CRASH']
print(trace.report()['steps'])""", crashing, tmp_path)
    assert done.stdout.startswith("the analysis ended without an answer") and done.stdout.endswith("\n64\n")


def test_the_analysis_needs_no_path_no_input_and_no_quiet(tmp_path, crashing):
    """The file is gone, so are the standard descriptors, and signals that Python handles go to its whole group."""
    done = python("""
out = os.dup(1)
os.closerange(0, 3)
trace = laggard.open('t.lag')
os.remove('t.lag')
signal.signal(signal.SIGUSR1, lambda *_: None)
def pester():
    while not threading.Event().wait(0.001):
        os.killpg(0, signal.SIGUSR1)
threading.Thread(target=pester, daemon=True).start()
os.write(out, b'%d' % sum(trace.report()['steps'] for _ in range(5)))
os._exit(0)""", crashing, tmp_path)
    assert done.stdout == "320"
