# A tail is kept apart from the steps that a full ring merges

## The problem

A recorder that has no room for the end of a step passes over it, so its open piece merges several steps. Those become a gap. If the last of them was the
process's last, the same piece took the start of its tail, or all of it. The gap did not cover that time, and nothing else told of it.
The rough simulation showed it with seed 2089: "the last 38041996 ns of rank 7 are lost".

## Options

| Option | Verdict |
|---|---|
| Excuse it in the checker, as a part of the gap | That was done at first, and was wrong. A tail can be minutes of output, and the sum of the tails looked whole |
| Only mark the loss | It throws away a time that the recorder knows exactly |
| Share out the merged piece in the reader | Not built. The piece is freed with the gap, perhaps long before the process ends |
| End the merged piece before a stay of 10 ms, and mark the rest | Built. It still lost the calls in the last step's tick, and the whole tail after a death or without room for three pieces. So the checker needed a new excuse |
| Copy the accounts at each end that is passed over | Chosen |

I had first turned the last one down, as a second set of accounts that would need guards of its own. It turned out smaller than the fourth: one number for each region, behind one checksum.
At a step's end without room, the recorder writes the negatives of the open piece's values there. When it publishes that piece, it adds the piece's values, which leaves the time after the step.
If the process dies first, the agent adds the open piece's. It takes no room in the ring, and 8 bytes a region beside it. A step that has room pays nothing.

At first no copy was made while the clock cuts, since the ticks then hold the tail, and such steps may take a microsecond. But the root takes ticks back if a rank that keeps its steps is heard late.
About one rough seed in 1,000 lost a tail so. Now the copies only become rarer there: one for each 200 µs of a piece.

Marking the losses had shown a second one, in rough seed 331. A rank was so far behind that its last step was given up before it got there, and its agent freed the pieces of its tail with that step's.
An agent now keeps the step in progress.

A copy that fails its checksum, after a stray write or a death within the call, puts the rank in `lost_tails`. So does a recorder of release 1.4.0, which makes no copy. The checker has no excuse left.

## A leaf that hears of the end first

If a host goes while its ranks' ends lie ahead, the roll notes them, and their tails wait in a segment. A new leaf could learn of those ends from the roll, and let the run end before it had read the segment.
A tail of under 0.1 s was then lost unmarked, in one seed of 5,120. The roll now says whether there is a tail. The leaf waits 3.5 s for it, and marks one that does not come.
Saving the tail with the note would count it twice after a change to ticks.
