#!/usr/bin/python3
"""`close --rows` writes another job's trace and says that it has the kept rows, if that job had the name and ended.

Trigger: a job is requeued, so WORK and WORK.2 both hold a run `tide`; `close` gets the killed job's rows and the
finished job's folders. With CONTROL=1 it gets the right folders.
"""
import json

from lib.stores import CONTROL, main


def case(laggard):
    program = laggard.build_program()
    laggard.start_job("b", ["--run", "tide", "--work-dir", "WORK", "--out", "tide.lag"], [program, 6, 30, -1, 9]).wait(
        30
    )
    rows, _ = laggard.killed_job_with_rows("a", program)
    data = [word for index in range(3) for word in ("--data", f"{'a' if CONTROL else 'b'}/WORK/store{index}")]
    done = laggard("close", "tide", *data, "--rows", rows, "--out", "out.lag")
    print(done.stdout, done.stderr)
    if done.returncode:
        return not CONTROL, "expected a refusal or the rows' own run; it refused"
    info = json.loads(laggard("info", "out.lag", "--json").stdout)
    came = info["ranks"], info["steps"]
    return (
        came == (4, 100),
        f"expected a refusal or the rows' own run of (4, 100) ranks and steps; came status 0 and {came}",
    )


main(case)
