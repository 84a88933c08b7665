# Unread is not absent

**Problem.** A timeout, an I/O error, a refused file and a damaged copy all came out as "no rows". `close` then ended a run for good at 8 to 16 of 600 steps, with status 0.

| Option | Verdict |
|---|---|
| Wait longer | It only moves the edge |
| Throw at the first error | One bad copy of three, or a stray file in a folder, would then block a trace that is whole |
| `KeptRows` remembers each thing that it could not read, and one function says whether that may hold needed rows | Chosen: `needed_but_unread` |

Unread rows are needed unless every rank has an end in the log, or a sound copy with its end. While they are needed, nothing is ended on the stores, a file's end is marked, and the command exits with 1.
`run` deletes kept rows only for a trace without that mark, so the mark is the one thing that all writers on all hosts go by.

| Case | How it is told from absence |
|---|---|
| A store of release 1.3 never answers a request for segments | Each such request is followed by a question about the log, on the same link. A store that answers only that has none |
| A store is still copying its peers' segments | It says that its list is partial |
| A bad sector and a failed read both come as zeros | Salvage checks each process first. Damage that shows only later is a failed read. Damage at first is a doubt, which keeps the run open if the rows were given |

**Cost.** `close` waits 2 s for a paused third store, and up to 30 s for a segment. A job waits 2 s for each, and leaves the rest to `close`.
A segment that a store can never read again blocks the end until the operator removes that file.

**Checked since.** `salvage/any_failed_file_call_of_close` and `salvage/any_failed_file_call_of_run` fail each file call
in turn, in about 1,000 tries each, and found nothing. The second runs a healthy job, so it does not reach the calls
that keep rows. Those were tried once apart, with full stores: 122 tries, none wrong. Kept rows are now [compared with
the trace's gaps](bugs/rows_that_a_root_gave_up_are_ignored.md) before they go.

`simulation --segments` gives a host back in every seed. Reads of segments are slow, fail or find damage, half of the seeds
have a second job's segments on the stores, and in a third the aggregators die before the first record. It notices each rule's loss:

| Taken out ([the mutants](../experiments/simulation-mutants)) | Seeds that fail, of 320 |
|---|---|
| A store keeps a segment that it could not read | 5 |
| A segment goes only once it is settled | 35 |
| A segment's identity is checked | 10 |

Of its first 10,000 seeds, two found [a loss](bugs/new_schedule_gives_up_a_slow_segment.md), three a blind spot of the check
(deaths in the ticks after a gap), and one a run's length that is a second off after an aggregator's clock has jumped (55008187).
Of 10,000 further seeds from 57000000, one failed: in 57009034 a root that has lost a host and is told to end changes between two
schedules for ever. Seed 56000782 has ticks that lie apart for 658 ms too long.

**Thin links.** `close` fetched 1.2 MB of segments through links of 10 Mbit/s to 100 kbit/s. None of eight tries failed, but
one took 228 s where 56 would do, and one was stopped after 300 s. Each repeated request put another copy on the link, so their pause now doubles.
Those two then took 46 s and 179 s.

Rows that a root gives up at a run's end [now stay too](bugs/rows_are_freed_for_a_gap_that_they_could_fill.md).
