"""A crash inside the analysis, made by a logarithm that faults. tests/test_run.py has the same for `run`."""

import os
import subprocess
import sys
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from under_test import BUILD, unsanitized

pytestmark = [unsanitized, pytest.mark.xfail(reason="journal/bugs/analysis_crash_ends_its_host.md")]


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
    with pytest.raises(HTTPError, match="500"):
        urlopen(viewer.stdout.readline().strip() + "api/report")
    assert viewer.poll() is None


def test_python_gets_an_error(tmp_path, crashing):
    program = ("import laggard, os; trace = laggard.open('t.lag'); os.environ['CRASH'] = '1';"
               "print(trace.steps, flush=True); trace.report()")
    done = subprocess.run([sys.executable, "-c", program], env=crashing, cwd=tmp_path, capture_output=True, text=True)
    assert (done.stdout, done.returncode) == ("64\n", 1)
