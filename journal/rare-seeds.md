# What only one process knew

**Problem.** Five of 10,000 fresh seeds of the simulation failed. Most had one cause: a fact lived only in
the memory of the role that found it, and its successor guessed.

## The seeds

All are rough. A seed's run changes with any change of timing, so named tests guard these cases.

| Seed | Cause | Change |
|---|---|---|
| 41004795 | A second agent sealed a ring again, with an earlier death | The ring keeps when its process was last seen alive, and first known dead |
| 41004547 | A segment counted ticks for a rank that has none | It counts none |
| 41002573, 51002519 | The clock's starter did not restore it, or an agent did not wait for that | Any plan tells who the starter is, a very old reading does not use up its one try, and an agent doubts a clock that lags by up to its ring's age |
| 51003338 | A ring that was behind dropped pieces at a quarter of its room for steps, under a fifth of the ring | It keeps them up to a quarter of the ring |
| 61004657 | Ticks after a gap began before the end of a departed rank that had no ticks | Its end is dated as a death is |

The ring's two times also mend a breach on real processes: rows that were kept after an outage had no order of deaths, because the reader that sealed them had not seen any.
Seed 61011054 showed a root that turned to ticks and back twice a second, and saved nothing for 13 s. Seed 61023064 never ended until that was mended. Each new plan had made the root forget the rank that keeps its steps.

## A reading that only a paused agent has

In seed 61023394, an agent's only readings of the run's clock waited 21 s and more in its socket, while all aggregators lost power. They took the clock back from its hellos, and their answers passed for fresh readings.
The starter mends no lag of over 15 s, so the ticks were a gap, `clocks_apart`.

| Option | Verdict |
|---|---|
| The starter mends any lag | Not built. It cannot tell that from a calendar that has been set |
| An aggregator without the clock takes none from an agent that has told no ring, and still asks for it | Dropped. It delayed ordinary starts, and so changed their runs. The test of a burst in an outage then had a `ring_full` gap. We suppose that its shortest burst had fallen under the 64 steps that count as one |
| The same, but only if that reading is 15 s or more behind the aggregator's calendar | Chosen. The root then starts the clock anew. An answer without the clock is no fresh reading |

## A rank that departs long before its end

In seed 61011054, a rank that marks no step departed at the first one, because another kept its steps. Steps were saved, a gap followed, and then ticks, which lacked that rank though it had lived in them.
Ticks after a gap waited only for the ends of ranks that had departed in that gap. The ledger now also keeps the end of one with a long tail, and forgets an end only when the saved windows have passed it.

That has a price: the gap lasts until that end, so the other ranks lose those ticks. The named test loses two of 20 s. The other way is to keep such a rank from departing, which we did not build. Every root would then wait for its agent.

Other changes had meanwhile given the seed another run, which passes without this fix too. So the named test is the guard: without the fix, its ticks begin at 20 s, and the rank lived until 60 s.
