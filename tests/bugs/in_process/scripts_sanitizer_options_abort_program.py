#!/usr/bin/python3
"""A sanitized program that has its own default options aborts under `run` if its script replaces ASAN_OPTIONS.

Trigger: the program defines __asan_default_options, and a shell sets ASAN_OPTIONS for it. CONTROL=1 sets that
variable only before `run`.
"""
from lib.programs import CONTROL, build, call, give_up, run, verdict

build('const char* __asan_default_options(void) { return "detect_leaks=0"; }\nint main(void) {}',
      "-fsanitize=address", compiler="cc")
if call(["./app"]).returncode:
    give_up("the program fails by itself")
done = run(["sh", "-c", "ASAN_OPTIONS=verbosity=0 " * (not CONTROL) + "./app"], must_succeed=False,
           ASAN_OPTIONS="verbosity=0")
print(done.stderr)
verdict(done.returncode == 0, "status 0, as without a tracer", f"status {done.returncode}")
