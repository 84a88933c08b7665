#!/usr/bin/python3
"""Outside a batch job, the command waits for as long as a file of the tracer's hangs.

Trigger: the cluster file answers only once the command has begun. A good one must then give a trace, and a bad one its
error. A bad one that answers at once must be refused before the command has started. CONTROL=1 lets all answer at once.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, until


def scenario(site):
    site.must("umask 077; echo 0123456789abcdef0123 > secret; mkfifo good.json bad.json")
    stores = ", ".join(f'"127.0.0.1:{port}"' for port in (7001, 7002, 7003))
    Path("good").write_text(f'{{"secret_file": "{site.folder}/secret", "stores": [{stores}]}}')
    Path("bad").write_text("{")
    refused = site.sh("$L run --cluster bad --out t.lag -- touch began")[0] != 0 and not Path("began").exists()
    for name in "good", "bad":
        answer = f"mv {name}.json pipe; cp {name} {name}.json; cat {name} 1<> pipe"
        if CONTROL:
            site.must(answer)
        run = site.start(f"$L run --cluster {name}.json --out {name}.lag -- sh -c "
                         f"'./stepper 5 1; touch {name}.began; until [ -f {name}.json ]; do sleep 0.1; done'",
                         f"{name}.said")
        if not CONTROL:
            if not until(Path(f"{name}.began").exists, 4):  # `run` may hold it for 3 s.
                return False, "expected the command to start within 4 s; it did not"
            site.must(answer)
        run.wait(60)
    came = refused, site.saved("good.lag"), "bad.json" in Path("bad.said").read_text()
    return came == (True, 5, True), f"expected a refusal, 5 saved steps and the late file's error; came {came}"


main(scenario)
