"""docs/known-issues.md must describe the bugs that tests/bugs/open.txt lists, and none that is mended."""
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def test_each_open_script_has_one_known_issue():
    lines = (ROOT / "tests/bugs/open.txt").read_text().splitlines()
    scripts = [line.split()[0] for line in lines if line.strip() and not line.startswith("#")]
    marks = re.findall(r"<!-- open: (.*?) -->", (ROOT / "docs/known-issues.md").read_text())
    assert sorted(" ".join(marks).split()) == sorted(scripts)
