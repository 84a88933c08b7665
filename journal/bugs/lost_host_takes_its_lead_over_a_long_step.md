# A lost host takes its lead over a long step

**Found by** the mending of [another bug](whole_steps_wait_for_a_standby.md).

**How it showed** One rank was 20 s in a step. The other stepped on every 50 ms, and its host was lost after 18 s. All past its first 128 unsaved steps became a gap.

**Cause** A leaf took two blocks of steps, so only the ring had the rest.

**Fix** Once the leaf has had a block's last row for a second and the block is not saved, the agent sends further rows, and the leaf makes room as they come. The script saves 17.8 s of 18.
This also covers a host that is lost during another's outage.

| Option | Verdict |
|---|---|
| The root widens the credit in its plan | Not built. A new plan starts the block again, and holds agents to one block for 5 s |
| A standby of ticks from the credit's end | Not built. The slow rank has not reached the step at which they would begin |
| Always a longer credit | Not built. A backlog would crowd the links that its first block needs |
| A longer credit only while saving waits for another | Chosen. No message changes |

**Cost** All leaves together hold up to 524,288 rows, which is 80 MB of 40 regions. Larger rows go in smaller numbers.

**Still open** That bound is 512 steps at 1,024 ranks, and no more than the usual two blocks from 4,096 ranks on. Any bound leaves some lead out, short of a copy of every ring.

**Test** `ends/lost_host_takes_its_lead_over_a_long_step`. `TileBufferTest.TakesALeadUpToABoundForTheWholeRun` shows the bound.
