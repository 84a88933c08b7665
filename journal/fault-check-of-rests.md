# Checking rests, moves and late launches from outside

Since [the last check](fault-check-of-identities-and-beats.md), a calm run of 64 ranks or more rests between blocks, roles move without
restarts, supervisors wake on the agents' beat, and the budget's ladder has a new order. Every scenario under `laggard run` had 60 ranks or
fewer, so none of them ever rested. This check was written apart from those changes, and shares the network's plumbing and the
history's checker with `make faults`.

**No saved window was lost or changed, and no value was wrong.** Six faults were mended. **One remains:** saving can pause for over 5 s when the
root's host goes deaf. Three more things stay worse than in release 1.1 (3bb600d).

## Method

The program has 72 to 1,100 real processes on three or five hosts, which meet at a barrier in each turn. It adds seeded values to its
regions, so the checker can compute every value, list and sum again. In ticks, two mirror regions with exact lists say which turns a
tick holds. The driver can make a rank hang, spin, stop or lose its core. A record that was off by a nanosecond, and a decoded value that was off
by 5%, were both noticed.

Faults were aimed at a rest's first moment, its middle, its last seconds and the block's last row. Asking `status` ends a rest, so a probe that
polls it sees nothing of rests. Each probe asked once, or only watched the stores or the viewer. A thread that sleeps 20 ms at a time measured
the machine's own delay beside each timing. It was at most 0.06 s in the misses below, so none of them is load. What looked worse was also run on release 1.1.

| | Before the mends, from c2b64f7 on | d63c3a2 |
|---|---|---|
| Probes | 178 | 110 |
| Faults | 703 | 384 |
| Rests | 1,023 | 529 |
| Values compared | 22 million | 12 million |
| Lists and sums compared | 226,424 | 120,532 |
| Reads during the runs | 5,012 | 2,550 |

On d63c3a2, all 112 scenarios of `make faults` and 2,000 fresh seeds of the simulation held too. So did the 14 cases of harm to the program and
the 43 scenarios of `run` from earlier checks. One of those looked for a replaced store in a file that is gone, and now looks for its folder.

## The promises

| Promise | Result on d63c3a2 |
|---|---|
| A saved window is on two stores | Held after old, empty, failed and powerless disks in rests. A job of release 1.1 also ran on these stores |
| Values keep their bounds, and lists and sums are exact | Held, also in 4,476 windows of ticks, in 2,621 widened steps, and for single steps' work |
| Readers see windows in order, and none vanishes or changes | Held. The only gaps followed the death of ranks |
| Recording never sleeps | Held in 3.6 million steps |
| After one failure, a block is saved within 5 s of its last row | **Missed in 7 of 121**, see below |
| Roles that move restart nobody | Held for 8 lost hosts |
| A hang is named within 10 s | Held. Its steps were saved within 8.7 s in 21 hangs, and `status` then named the rank. The viewer took up to 8.3 s in 18 |
| `status` is fresh | Held in 31 answers. It took up to 2.7 s, and was up to 2.8 s behind while something had failed |
| A lost core is named and dated | Held in 12, to within 0.7 s |
| A killed job says where its ranks were | Held, except as in release 1.1: not for a dead host's ranks, nor if the tracer dies with a job that did not hang |
| A later launch is traced after a host's tracer is killed | Held |

Not checked: full size, real machines, the 10 µs itself, and the disturbance.

## What it found

| Finding | Before | Release 1.1 | After |
|---|---|---|---|
| In ticks, each doubling of the tick counted as a failover, so the timeout was 6 s or more until the first block. One aggregator stops near that block's last row | 6.6 to 7.7 s, in 9 of 9 | 0.3 s at that age | 1.9 to 2.6 s |
| The viewer names a hang whose peers keep making calls, as in a loop over `MPI_Test`. No agent ended the rest while any rank called | Up to 18.4 s | 6.4 to 7.6 s | Up to 8.3 s |
| One long silence raised a rank's usual one for minutes, since it fades with each reading and a rest has few. Later stops of 1.5 to 2.5 s had no name | 11 of 15 missed | 0 of 4 | 2 of 20 |
| `status` itself starts the failover in a rest, and then answered before the new root had heard anyone: "72 ranks silent, no step recorded" | 5 s after the failure | 2 to 3 s after it | Not seen in 27 |
| Both processes of a busy host are killed between two launches. The host was never revived, and the next launch was one gap | 5 of 6 | 5 of 5 | 0 of 5 |
| The hosts share no working folder, and the run ends with no root. Others found this; the probe confirms it | No trace | Not run | Every saved window, in 3 of 3 |

**Still open: a deaf root in a rest.** The root's host sends but hears nothing, from 0.5 to 2.5 s before a block's last row, and holds a
store and other aggregators too. The logs show the delays adding up. The root notices only at the rest's end, and steps down 1.5 to 2 s later. Its
successor comes up to 2 s after that, and waits 1 to 2.7 s for the host's other aggregators. No step was lost.

| From the last row to a reader | Over 5 s | Longest |
|---|---|---|
| d63c3a2, with 3, 4 or 6 aggregators on two spare hosts | 6 of 18 | 7.3 s |
| 094d383, before the last changes to failover | 4 of 18 | 8.0 s |
| Release 1.1 | 0 of 12 | 3.7 s |
| d63c3a2, with the default layout for 72 ranks | 0 of 6 | 3.2 s |

It first showed as one block of 5.5 s among 97 faults drawn at random. We then aimed at it.

## What stays worse than in release 1.1

| | Release 1.1 | Now |
|---|---|---|
| A busy host dies, and the job with it. The last steps of all ranks are a marked gap | 0 to 0.9 s | 0.9 to 9.1 s |
| A rank is stopped for 0.4 or 0.8 s | Named, 3 of 3 | Named, 4 of 9. The others show as stalls with no reason |
| A job in ticks is killed while it hangs, and loses its last ticks | 0.2 to 0.3 s | 0.7 to 1.8 s |

The manual states all three. They are the price of looking and speaking rarely. The first costs just the steps before a crash.

A failure during a hang delays the saving of the steps before it, because a new plan starts the 6 s again. We saw up to 17 s, and over 19 s in
release 1.1. `status` named the rank each time.

## The changed fault tests

| Change | Verdict |
|---|---|
| `Log.WritersOfRelease10TakeOverFromEachOther` is removed | **Not as strict.** The behaviour went with it: by our reading, a job of release 1.0 cannot replace its root on these stores. The changelog says so |
| `lost_hosts_test.cc` went from 17 to 16 aggregators and from 6 to 4 seeds before it was committed | It hides nothing. With 17 as well, and 30 seeds for each shape, the slowest block took 3.7 s. Sixteen is the harder case |
| The same test draws longer blocks, and rests in half its seeds | As strict: the 5 s and all checks stay. Each kind of block now gets fewer of the four seeds |
| `job_simulation.cc` and `timed_simulation.cc` rest in half their seeds, and a quarter of the plain ones become slow runs | As strict, and wider. A pinned seed may no longer meet the fault that it once found, as after any change of the protocol |
| The one fault of a long storm comes after 3 to 30 s, not 3 to 5 | As strict: only new scenarios have such storms |
| `world.cc` tells nobody of a death above 1,000 machines | As strict for failover, which must then use its timeouts. Smaller worlds still test refusals |
| Processor time moved from `many_hosts_test` to `busy_hosts_test` | As strict: it was printed and never asserted, and the limits on messages stay |
| `trace_check.cc` checks the work of single steps, and its slack of 10⁻¹² covers both bounds | Stricter. The slack is far below a nanosecond |
| `ladder_test.cc` takes 96% itself, rounded down | Looser by a byte, and no fault test |
| `test_windows.py` gives its hung program another shell line | As strict: same signal and checks |
| `liveness_test.cc` marks its changes as failovers | As strict: same limits, and a new test covers other changes |
| `block_job_test.cc` checks the widest window, not the last | As strict |
| `test_run_on_hosts.py` reads a replacement from the plan and the logs | As strict: it still requires exactly one, on the same host |
| Seed 78000449 failed, since a reader saw a run's end that a later one did not | The test was right, and the reader was mended. One store alone now serves an ended run after 4 s |
| `Rest.GivesNoStatusAsFreshUntilANewRootHasHeardTheRanks` gains eight seeds with more failures and a looser limit | As strict: the first eight keep theirs |
| `next_tasks_test.cc` gives way to `tile_answers_test.cc` | No fault test, and not judged |
| All others | New tests, or new names for the same things |

`job_loses_a_host_in_a_rest` and `bounds_of_ticks_through_a_rest` now keep a resting job in `make faults`.
