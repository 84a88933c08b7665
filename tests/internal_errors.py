"""A role that finds one of its own assertions broken may go on, and only says so in its log."""

import subprocess

MARK = "laggard: internal error"


def internal_errors_in(*paths):
    """Those lines of the logs and outputs at or below those paths."""
    names = [f"--include={name}" for name in ("*.log", "*.txt", "*.out", "said")]
    return subprocess.run(["grep", "-rIsF", "-m3", *names, MARK, "/dev/null", *paths], capture_output=True, text=True,
                          errors="replace", cwd="/").stdout
