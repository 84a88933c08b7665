#!/usr/bin/python3
"""If a script's `kill 0` comes from a subshell or a stage's script, later launches get no trace, and nothing says
so.

Trigger: as in scripts_own_kill_0_ends_tracing, but the stage is a subshell: `trap '' TERM; (./stage; kill 0)`.
CONTROL=1 leaves the subshell out.
"""
from pathlib import Path

from lib_launcher import CONTROL, main, need


def scenario(site):
    stage = "./stepper 20 10; kill 0;" if CONTROL else "(./stepper 20 10; kill 0);"
    Path("job.sh").write_text(f"trap '' TERM; {stage} sleep 20; ./stepper 30 10\n")
    status, said = site.sh("setsid -w $L run --out t.lag -- bash job.sh")
    print(said)
    need(status == 0 and site.saved("t.lag") == 20, "the first launch has no trace")
    saved = site.saved("t.launch2.lag")
    warned = any(word in said for word in ("SIGTERM", "untraced", "not traced"))
    return saved == 30 or warned, f"expected the second launch's 30 steps, or a warning; came {saved} and {warned}"


main(scenario)
