#!/usr/bin/python3
"""Outside a batch job, the command waits for as long as a file of the tracer's hangs.

Trigger: the cluster file takes 6 s to read. If it then turns out to be bad, `run` must also refuse before the command
has started. CONTROL=1 lets it answer at once.
"""
import time
from pathlib import Path

from lib.launcher import CONTROL, main, until


def scenario(site):
    site.must("umask 077; echo 0123456789abcdef0123 > secret; mkfifo good.json bad.json")
    stores = ", ".join(f'"127.0.0.1:{port}"' for port in (7001, 7002, 7003))
    Path("good").write_text(f'{{"secret_file": "{site.folder}/secret", "stores": [{stores}]}}')
    Path("bad").write_text("{")
    began, runs = time.monotonic(), {}
    for name in "good", "bad":
        site.start(f"sleep {0 if CONTROL else 6}; cat {name} > {name}.json; mv {name} {name}.json")
        runs[name] = site.start(f"$L run --cluster {name}.json --out {name}.lag -- touch {name}.began")
    until(Path("good.began").exists, 20)
    delay = time.monotonic() - began
    refused = runs["bad"].wait(30) != 0 and not Path("bad.began").exists()
    return (delay < 4 and refused,
            f"expected a start at once, and a refusal; came one after {delay:.1f} s, and refused {refused}")


main(scenario)
