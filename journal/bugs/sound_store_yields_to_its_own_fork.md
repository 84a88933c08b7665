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

**Fix** None, and none was built.

| Option | Why not |
|---|---|
| A blank peer counts as lost only for the runs that it has not merged | It mends only the first fault, and leaves a true loss to be noticed by that peer alone |
| A store yields only to a peer that has records past the fork | Such a record may be on its way to both peers, and the logs would then differ for good |
| The leader tells of the fork with each record that it proposes | It should work, but changes the log's protocol. There was no time to test that |

**Test** `simulation.open_seed_71004351`, which is expected to fail.
