#!/usr/bin/python3
"""One flipped bit in the first block's header or manifest takes the hosts from the whole trace.

Trigger: one bad byte in the first block's header or manifest, or a lost first sector of the file. All later blocks
are sound, but `info`, `export`, `stragglers`, Python and the viewer know no host, and `report` no longer names the
slow host. The header and the groups have copies for this case. The control damages the second block instead.
"""
from lib.values import CONTROL, flip_bit, folder, laggard, lines, must, records, verdict

folder()
must("simulate", "--pattern", "slow-host", "--ranks", 96, "--hosts", 6, "--steps", 600, "--out", "t.lag")


def hosts_at_the_end():
    rows = lines(laggard("export", "t.lag", "--format", "jsonl", "--steps", 599, "--regions", 0))
    assert len(rows) == 96
    return sorted({row["host"] for row in rows})


before = hosts_at_the_end()
assert len(before) == 6 and "sim" in must("report", "t.lag").stdout
at, manifest, _ = records("t.lag")[2 if CONTROL else 1]
flip_bit("t.lag", at + 56 + manifest // 2)
after, named = hosts_at_the_end(), "sim" in laggard("report", "t.lag").stdout
verdict(
    after == before and named,
    f"the hosts {before} at step 599 and the slow host named",
    f"the hosts {after}, and the slow host {'named' if named else 'not named'}",
)
