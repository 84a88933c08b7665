#!/usr/bin/python3
"""Over budget, `diff --steps 7s-` calls a faster run slower.

Trigger: no fault. B's steps take 9.5 ms and A's 10 ms. B had a small budget, and the time falls late in one of its
wide windows. B's total then has that whole window, and A's only what follows the time. The totals decide.
CONTROL=1 gives the range as steps.
"""
# cores: own
import json

from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char** argv) {
  long ns = atol(argv[2]);
  laggard_set("windows", "steps");
  laggard_init(atoi(argv[1]), 4);
  srand(atoi(argv[1]) + 1);
  int parts[20];
  for (char name[] = "a"; *name < 'a' + 20; ++*name) parts[*name - 'a'] = laggard_region(name, LAGGARD_WORK);
  struct timespec at;
  clock_gettime(CLOCK_MONOTONIC, &at);
  for (int step = 0; step < 1000; ++step) {
    if ((at.tv_nsec += ns) >= 1000000000) at.tv_nsec -= 1000000000, ++at.tv_sec;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL);
    for (int part = 0; part < 20; ++part) laggard_add(parts[part], ns / 20 - rand() % 100000);
    laggard_step();
  }
  laggard_finish();
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    for name, ns, flags in (
        ("a.lag", 10000000, []),
        ("b.lag", 9500000, ["--budget", "12kB", "--expected-steps", 1000]),
    ):
        script = f"for r in 0 1 2 3; do ./app $r {ns} & done; wait"
        laggard("run", "--no-mpi", "--out", name, *flags, "--", "sh", "-c", script)
    windows = [json.loads(line) for line in laggard("windows", "b.lag", "--json").splitlines()]
    # Where the window adds most, beside what A has left.
    wide = [of for of in windows if of["state"] == "saved" and of["steps"] > 16 and not of["step_lists"]]

    def share(of):
        return (9.5e9 - of["begin_ns"]) / (10e9 - of["begin_ns"] - of["wall_ns"])  # noqa: E731

    window = max(wide, key=share)
    assert share(window) > 1.1, windows
    time_ms = (window["begin_ns"] + window["wall_ns"]) // 10**6 - 15
    steps = f"{window['first_step'] + window['steps'] - 2}-" if CONTROL else f"{time_ms}ms-"
    print("--steps", steps, laggard("diff", "a.lag", "b.lag", "--steps", steps), sep="\n")
    verdict = json.loads(laggard("diff", "a.lag", "b.lag", "--steps", steps, "--json"))["verdict"]
    return verdict != "slower", "not slower", verdict


main(check)
