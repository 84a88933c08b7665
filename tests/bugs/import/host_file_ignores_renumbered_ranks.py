#!/usr/bin/python3
"""With a CSV file that lacks some ranks, `--host-file` puts the others on the wrong hosts.

Trigger: timings of only some ranks (here every second of 32; one absent rank is enough), and the job's own MPI host
file. Ranks 24-31 ran on the slow n4. The trace has no n3 or n4, and puts them on n2. Only the renumbering is told.
A file that numbers its ranks, as `srun -l hostname` does, is refused instead. The control has every rank.
"""
from lib.values import CONTROL, folder, laggard, lines, must, verdict

folder()
ranks = range(0, 32, 1 if CONTROL else 2)
open("hosts", "w").write("".join(f"n{host} slots=8\n" for host in (1, 2, 3, 4)))
open("t.csv", "w").write(
    "step,rank,region,time_ms\n"
    + "".join(f"{step},{rank},solve,{150 if rank >= 24 else 100}\n" for step in range(20) for rank in ranks)
)
if laggard("replay", "t.csv", "--host-file", "hosts", "--out", "t.lag").returncode != 0:
    verdict(not CONTROL, "the right hosts, or a refusal if ranks are absent", "a refusal")
hosts = [row["host"] for row in lines(must("export", "t.lag", "--format", "jsonl", "--steps", 0))]
true = [f"n{rank // 8 + 1}" for rank in ranks]
verdict(
    hosts == true,
    f"the slow ranks on {true[-1]}, or a refusal",
    f"them on {hosts[-1]}, and {sum(a != b for a, b in zip(hosts, true))} of {len(true)} ranks on a wrong host",
)
