# A store's host that never answers keeps all rows on their hosts for 15 s

**Found by** `launch/cut_off_hosts_rows_stay_apart_while_another_is_lost`, which failed once in CI and in three of eight runs afterwards.

**How it showed** `close --gone n1` said that the run knows of no such host, and no step of 300 was saved.

**Wrong guess** That this was [the host with no unsaved row](host_lost_with_no_unsaved_row_is_unknown_to_close.md), which has the same message. To know the name would have saved no step.

**Cause** The script takes a host off its bridge. If the bridge happens to have that host's address, the host can still send, though it cannot hear. It then told of its
ring, and got a store. New stores serve only once all three have met, and that one was replaced after 10 s and 3 s more. So there was no root, and the host that was lost after 12 s had sent nothing.

**Fix** Until the first record, the places of a store's host that is silent are filled after 3 s, and 10 ms more for each host of the job. The first root then comes after about 7 s.

| Other option | Verdict |
|---|---|
| Give places only to hosts that have answered since the launch began | It misses a host that fails a moment later, and costs every launch a round trip |
| Let two new stores begin without the third | It has no delay. But a store cannot tell a new cluster from two lost disks, and would have to trust its supervisor for that |

The first fix moved only the store. With the first aggregator on that host too, the only other was on the host that was then lost.

**Test** `MovedRoles.AStoreWhoseHostNeverAnswersHoldsUpTheStartForOnlySeconds`. The script itself was run with each of its five hosts cut off, in one direction and in both.
