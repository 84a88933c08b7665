#!/usr/bin/python3
"""A batch job that runs untraced loses the user's own sanitizer option, and its program aborts.

Trigger: the job preloads a library, and so sets ASAN_OPTIONS=verify_asan_link_order=0 for its sanitized program.
The tracer cannot start, since --out names a folder that does not exist.
CONTROL=1 gives an --out that can be written.
"""
from lib.programs import CONTROL, build, call, give_up, run, verdict

build('int main(void) { puts("ran"); }', "-fsanitize=address", compiler="cc")
job = dict(LD_PRELOAD="libm.so.6", ASAN_OPTIONS="verify_asan_link_order=0:detect_leaks=0", PBS_NODEFILE="/dev/null")
if call(["./app"], **job).returncode:
    give_up("the program does not run by itself")
done = run(["./app"], out="t.lag" if CONTROL else "absent/t.lag", must_succeed=False, **job)
print(done.stderr)
verdict((done.returncode, done.stdout) == (0, "ran\n"), "status 0 and its output", (done.returncode, done.stdout))
