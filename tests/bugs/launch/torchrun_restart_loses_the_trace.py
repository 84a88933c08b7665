#!/usr/bin/python3
"""After torchrun restarts its workers on several hosts, nothing more is traced.

Trigger: only the agent whose worker failed counts a restart, so the hosts' TORCHELASTIC_RESTART_COUNT differ. The
variables are those of torchrun 2.14. In the second attempt two ranks fail before they record: one beside a rank that
does, and one alone on its host. The third has other hosts for its ranks, and a wrapper that delays one until the others
have ended. CONTROL=1 has only the first attempt.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

# Each attempt's workers, by rank: the host, its count of restarts, and the command.
ATTEMPTS = [
    [("n0", 0, "./stepper 20 10")] * 2 + [("n1", 0, "./stepper 20 10"), ("n2", 0, "./stepper 20 10")],
    [("n0", 1, "./stepper 40 10"), ("n0", 1, "false"), ("n1", 0, "./stepper 40 10"), ("n2", 0, "false")],
    [("n2", 1, "./stepper 30 10"), ("n0", 1, "sh late"), ("n1", 0, "./stepper 30 10"), ("n0", 1, "./stepper 30 10")],
]


def scenario(site):
    # As under torchrun, all workers are started before any ends.
    Path("worker").write_text('touch began/$RANK; until [ $(ls began | wc -l) = 4 ]; do sleep 0.05; done\n'
                              'sleep 0.1; "$@"; touch ended/$RANK')
    Path("late").write_text("until [ $(ls ended | wc -l) = 3 ]; do sleep 0.05; done; sleep 2; ./stepper 30 10; exit")
    Path("job").write_text("".join(
        "sleep 0.2; rm -rf began ended; mkdir began ended\n" +
        "".join(f"sh on {host} TORCHELASTIC_RUN_ID=job42 MASTER_PORT=37281 WORLD_SIZE=4 RANK={rank} "
                f"TORCHELASTIC_RESTART_COUNT={count} sh worker {command} &\n"
                for rank, (host, count, command) in enumerate(workers)) + "wait\n"
        for workers in ATTEMPTS[:1 if CONTROL else None]))
    print(said := site.must(f"$L run --out t.lag {site.reach_hosts()} -- bash job"))
    came = {trace.name: site.saved(trace) for trace in Path().glob("*.lag")}
    expected = {"t.lag": 20} | ({} if CONTROL else {"t.launch2.lag": 0, "t.launch3.lag": 30})
    has_answer = "The run took" in said  # Not about the longest attempt, which has only gaps.
    return came == expected and has_answer, f"expected the saved steps {expected} and an answer; came {came}"


main(scenario, hosts=3)
