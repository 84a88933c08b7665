# Checking the protocols: a model, a simulation and a fuzzer

## The problem

The log's bugs need several rare things at once, such as a reply that outlives its sender's disk.
Tests on real processes meet a few hundred faults a minute. And a checker that passes shows little
until it has been seen to fail.

## The model

`tests/model/log.pml` has no channels. What a root has sent stays visible, and a store may act on it
at any time or never, which is loss, delay, repetition and reordering at no cost in states. A client
holds the first of its two replies for as long as it likes.

| World | States | Seconds |
|---|---|---|
| Two terms, one record, one lost disk, readers | 2,232,421 | 16 |
| Two records | 539,358 | 6 |
| Two restarts | 1,838,403 | 14 |
| Three terms | 4,570,129 | 30 |

Each of 16 rules is taken out in turn, and each time an assertion fails. The model leaves out leases,
pieces, replacement at a new address and the disk's layout. It merges a peer's state in one step,
where a real store takes several.

## The simulation

A seed takes about 65 ms of processor time. It found these, and none was in the model's part:

| Found | Seeds | Fix |
|---|---|---|
| A new root with one other aggregator stepped down as isolated before agents had found it. Saving stopped for 6.3 s. | 1 in 1,000 | It gives them 1.5 s more. |
| A replacement that restarted took its place back from its own successor. | 1 in 2,000 | A folder replaces only once. |
| A read that failed once made the scrubber write over a good record, and a power loss tore it. | 1 in 15,000 | It reads again first. |
| The scrubber read once a tick whatever its pace, so damage stayed for minutes. | 1 in 8,000 | It makes up lost time. |
| One rank finished early and then every agent was silent past the deadline. The root ended the live run. | 1 in 100,000 | Only an ended rank whose agent is in touch counts. |

After the last of these fixes, `build/simulation --count 100000 --jobs 12` passed in 13 minutes. It
checked 8.9 million saved steps and the causes of 1.9 million gap steps. One failed store or
aggregator held up saving for at most 3.1 s.

### The first version was nearly blind to Paxos bugs

It passed thousands of seeds, so we took rules out of the real code
(`experiments/simulation-mutants`). Without fencing, one seed in 6,000 failed. Leases are good at
what they are for: two live leaders almost never met. Three changes helped.

- Two sevenths of the seeds are duels. The stores' clocks race so that no lease holds, three writers
  compete, messages are late, and disks are lost and refilled within milliseconds.
- Writers append back to back, so a rival finds them in the middle of a record.
- A checker overhears which record each root declares chosen. Before, a conflict showed only if both
  records got committed.

| Rule taken out | Seeds that fail, with duels alone | With all three |
|---|---|---|
| Fencing | 0 of 6,000 | 5 of 6,000 |
| Finishing an earlier vote | 1 of 6,000 | 8 of 1,000 |
| Taking the higher of two votes | 0 of 6,000 | **0 of 6,000** |
| Two votes | 5 of 100 | 11 of 100 |
| Two commit marks | 15 of 100 | 22 of 100 |
| Committing only a matching vote | 5 of 1,000 | 4 of 100 |
| A reader's passing on its mark | 5 of 100 | 8 of 100 |
| Incarnations | 1 of 1,000 | 2 of 100 |
| Recovery | 2 of 100 | 8 of 100 |
| Recovery from both peers | 7 of 100 | 9 of 100 |
| Merging promises | 2 of 6,000 | 1 of 1,000 |
| Merging votes | 5 of 6,000 | 3 of 100 |
| Syncing the log, its folder or the state | Nearly all | Nearly all |

Taking the higher vote needs three terms on one record, and only the model catches it. The lease and
the pre-vote each cover for the other in whole runs, so `tests/sim/log_test.cc` tests them directly.

## The fuzzer

Random bytes rarely get past a protobuf parser and a serial number, so the fuzzer spoils real
messages, field by field. The first version did that inside a whole simulated cluster, and managed 7
inputs a second on a core. The second records one run, and replays only one node's messages to it:
150 to 190 a second. It ran 378,000 inputs in 641 s on four cores under the address and
undefined-behaviour sanitizers, with no crash, hang or memory overrun. That is still few inputs, but
each spoils up to dozens of messages.

## A repair that read well

One seed in 100,000 left a flipped bit on a store's disk. The write of its repair failed part of the way, after the
right byte had reached the cache, and nothing synced that log again. The next pass read the cache and called the record
whole. A record that was found damaged now stays so until a repair of it has been synced. Syncing before every pass
would also do, but a sync can take an error that was meant for a save, so the scrubber makes as few as it can.
