# A reading of the run's clock has an error, and the trace states it

## The problem

A ring is told once where its time lies on the run's clock. Five mended bugs each left a corner in which that reading was wrong and nothing said so: a slow link with a wrong calendar,
a clock that was started again (twice), and two in which hosts' calendars, which are many clocks, decided a run's length. In the simulation, a steady clock that jumped by 4 s made a run of 6.8 s into one of 7.8 s,
and the checkers skipped a run's length and its deaths' times whenever a clock had moved.

## The rule

Each ring keeps the error of its reading: the round trip of the question, and that of the answerer's own reading. It adds every later leap of the clock, since hosts that are told after a leap put their past that much later.
A clock that a later root has started is another clock, so a ring that is told it has an unknown error. So has one that is sealed with a reading of unknown age.

The error goes with the ring's rows, and the ledger keeps the largest. Deaths are dated within it. A run's length is made up for a late rank only by what the clock says less that error,
and calendars count only where they agree with the clock.

Six of 10,000 fresh seeds still had a length or a death that was 1 to 6 s late, unmarked. There were three causes, and each widens the error:

- A death was saved before the error was known. Readers now widen every death by the trace's largest error, whenever that was found.
- A leap went unseen if every ring that was told the clock before it had gone. Aggregators and agents now compare the clock with their calendar, and add its leaps.
  A calendar that is set back looks the same, so it adds to the stated error although nothing is wrong. That shifts no value.
- A root vouched for a reading that had come in a late message, or from a clock that had leapt. It now adds how far that reading lies from its calendar.

With those, and a check that allows a stated error only in runs that have a reason for one, 2,500 fresh seeds each of the usual kind, `--segments`, `--timed` and `--rough` had no wrong time.

It deleted the checkers' excuses for a run's length and for the times of deaths. They now require the truth within the stated error.

## Options

| Option | Result |
|---|---|
| The error as a fact in the plan, which every message carries | Built first. A segment has no plan, so seed 55008187 got worse: 10.8 s, where it was 7.8 s. I had trusted the clock over the calendars without knowing its error |
| The error in the ring, its rows and its segment | Chosen. It reaches the root in the same block as the rows that it bears on |
| An error for each host in the trace | Not built. It would take up to a few bytes a host, and no answer could use more than the largest |
| Refuse a reading that leaps, as another clock's | Not built. With two hosts nobody can tell whose clock has jumped, and the one that is refused never gets the beat again |
| Give the stand-in clock an identity, in place of lying 21 years back | Not done. Times of reports and rests that were read on it must count as older than all real ones, which is what those years do |
| Shorten an agent's doubt of the clock, so that it ends before a root may give up | Rejected. It would turn right ticks into gaps in runs without a deadline. The agent tells the root instead |

## What is left

- Two clocks cannot be related while all who know the first are silent. The shift is then marked, and not mended.
- A link that is always slow dates the start of a ring without ticks that much too early, since such a ring keeps only leaps as its error.

## What it costs

Four spare bytes of the ring's header. Messages, segments and records have the field only if the error is over 50 ms. A count that is added in ticks stores one more word.
