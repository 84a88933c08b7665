# A sound store sets its log aside after two others were taken for lost

**Found by** seed 71004351 of `simulation --segments`, one of 10,000.

**How it showed** A saved record was replaced by another, though only store 1 ever lost its disk. It did so four times in
the cluster's first two seconds, and the two others each crashed once.

**Cause** There are two faults.

1. Store 0 had not yet finished its very first start, and so still called its folder blank. Store 1 came back on an old
   disk, and took that for two lost disks. Its next vote set `forked_after`.
2. Store 2 voted for that same record before it had heard of the fork, and restarted. With a record past the fork and no
   word of it, it looked like a lost disk that has come back, and set its log aside. Store 1 had lost the other copy.

The second can also follow a true loss of two disks. The run then has `may_lack_records`, so the loss is marked.

**Fix** A store sets its log aside [only on proof](../saved-records-stay.md) that it differs from its peers'. The first fault remains a
false alarm in a cluster's first seconds, which marks the run as perhaps lacking windows and changes no record.

**Test** `Fork.ASoundStoreKeepsItsLog` in `tests/sim/log_test.cc`, the model's world `false_alarm`, and the seed.
