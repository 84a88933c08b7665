# The check of 1,000 machines had not passed

**Found by** the run on those machines.

**How it showed** After the root's host and three others were cut off, no root held again, and no value was checked.

**Cause** Candidates [outbid each other](slow_disk_no_root.md), and a winner was fenced by a loser's late request.

**Fix** As there. `tests/faults/run.py many_hosts` now has the same faults on one machine: 250 network namespaces with no shared
disk, 2,000 ranks spread unevenly, 126 aggregators, and first packets that are lost for up to 2.5 s. On five busy cores it had no
gap, every value was right, and a new root held through the cut. With the root and three others killed at a block's last row, the
block was saved after 4.3 s. With the root, its successor and a store paused it took 21 s, of which the election was 2: the rest
went to moving tiles over links that had yet to open. Release 1.2 took 31 and 30 s, but also ended without a gap, so this is not
the failure itself. That has only been shown on real machines, and they were not run again.

With [links opened ahead](five_seconds_on_slow_or_starved_hosts.md), on twelve cores of a machine with a load of 34 to 75, there was again no gap and
no wrong value. Saving resumed 8.4 s after the kills, and 1.7 s after the pauses. On four cores, with a load of 150 to 210, it was whole again, and took 2.7 and 11.7 s.

With heirs by rack and a root that saves its copies before it steps down, on nine shared cores with a load of about 100, it was whole and right again. Saving resumed within 2.5 s.

**Test** `many_hosts`, which takes 265 s and is not part of `make faults`.
