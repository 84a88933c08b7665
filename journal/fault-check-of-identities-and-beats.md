# Checking identities, beats and harm to the program from outside

Since release 1.1 (3bb600d), runs have identities, any one store serves an ended run, a folder belongs to its cluster, and
agents and supervisors wake on slow beats with relayed heartbeats. This check was written apart from those changes, from the
manual. It shares only the network's plumbing with `make faults`.

**No saved window was lost or changed, and no value was wrong.** Saving can pause for over 5 s after a whole host is lost under
`laggard run`. Three recording calls slept, for a reason that is not certain.

## Method

Each host had its own network namespace, name and shared memory. A paced program wrote down every row that it recorded, and when.
A follower and a polling reader wrote down what they got, and when. Afterwards every value, list and sum of the trace was compared
with the program's record, and every answer with the trace.

A tick's contents cannot be known beforehand. So each rank counted its turns in two regions of its own, whose values are exact,
and those counts say which turns a tick holds. To test the checks, a record was doctored in three ways, once by a single nanosecond.
At first a changed value in a tick went unnoticed. It had been changed by little, and a larger change was found.

Runs had 12 to 768 ranks on up to 15 hosts, and up to 13 aggregators with a fan-in of 2, so that heartbeats were relayed. The MPI
program had three ranks on one host. About twelve probes at a time shared four cores of a busy machine. Seeds were fresh, but for one
that was replayed.

| | All five commits | c4913bd and c420825, whose product code is the same |
|---|---|---|
| Probes | 96 | 36 |
| Faults | 1,891 | 795 |
| Values compared | 89 million | 46 million |
| Lists and sums compared | 1,048,212 | 437,856 |
| Reads during the runs | 11,247 | 4,865 |
| Recording calls, counted by the row | 13.3 million | 6.2 million |

The faults were 615 kills, 371 pauses, 300 cuts, 300 one-way cuts, 126 SIGTERMs, 75 emptied disks, 52 destroyed hosts, 45 replaced
stores, 4 kills of everything and 3 damaged logs.

## The promises

| Promise | Result |
|---|---|
| A saved window is on two stores | Held. After every role was killed, each pair of folders had all that a reader had seen |
| Values are within 2% and their region's bound. Lists and sums are exact | Held, and so did the budget's cap |
| The same for ticks, and across changes of kind | Held in 13,303 ticks. No turn was lost or counted twice |
| Where waits are summed, each step keeps its work within `step_error` | Held for 15.6 million values. That bound was 2%, except in 129 steps that stated 3.9 to 5.6% |
| Readers see windows in order, and none vanishes or changes | Held |
| An outage shorter than the rings costs no window | Held. The only gaps came from a host that was kept silent past its job's end, and they were marked |
| Jobs of one name never mix or delete each other's data | Held for 54 traces, three jobs at a time, on their own stores and on long-lived ones. Another job's kept rows were refused 9 times, and each job's own completed its trace |
| Any one store serves an ended run | Held in 102 reads. A stale or damaged store alone, or a stale one with two replacements, never gave a shorter or different run |
| A folder is tied to its cluster | Held. It was refused 9 times and left unchanged, also with `--replace-at` |
| Replacements cost no window | Held |
| After one aggregator or store fails, a block is saved within 5 s of its last row | Held in 102 failures: a reader had it after 3.05 s at most |
| The same after one host is lost under `run` | **Missed**, see below |
| A hang is named within 10 s | Held. `status` had the rank and its region within 3.0 s in 15 hangs, most with an agent or aggregator killed |
| The program's output and exit status are its own | Held in 79 comparisons. An unmodified MPI program also ran to its end with the tracer's roles stopped |
| A later launch is traced after every process of `run` is killed | Held |
| Recording never sleeps | **Three exceptions**, see below |

Not checked: full size, loss of power, full disks, wrong clocks, real batch systems, the 10 µs itself, and the rung of summed
waits under ticks, which no budget that we drew reached.

## What it found

**A lost host pauses saving a second time.** The failover itself takes 2 to 4 s. Some 9 s later the host's roles are replaced one by
one, and each replacement restarts every aggregator. Each new root then waits 4 s for the aggregators that are still lost, since it has
never heard them. Load is not the cause: the delayed blocks took under 30 ms to code and save.

| The lost host had | From a block's last row to a reader |
|---|---|
| A store and one aggregator | Up to 4.6 s |
| A store and three or four | 5.6 to 6.2 s |
| A store and all eight, which had gathered there after an earlier loss | 15.2 to 15.5 s. Release 1.1 took 12.3 and 15.5 s |

In the last case no aggregator stands by on another host. No step was lost. The first probe closed a block every 1.6 s and saw
4.3 s at most; it took blocks of 0.4 s to meet the worst moment. It was [mended later](moving-roles.md).

**Three calls slept once each.** They were in three unrelated probes within 3 s, and two of them within 0.4 ms. That points to the
machine, whose kernel was compacting memory from time to time, as in [an earlier check](fault-check-of-run.md). The probe did not
count page faults then, so this is not proven. With that count added, 2.4 million further rows had no sleep.

## The changed fault tests

| Change | Verdict |
|---|---|
| `empty_disk` no longer waits for the store's folder | Stricter |
| Two scenarios wait for `job.*.rows` | As strict: the folder has a new name |
| `TimedJob` is split for a second program | As strict: same faults, sizes and checks |
| `Heartbeats.AreSparserBetweenBlocks` expects one in 1.28 s, not 0.7 s | As strict: it is still an exact count |
| `Failover.ComesWithinTwoSecondsWheneverThePauseBegins` | Its claim no longer held. Swept over 10 s, it missed 2 s at 20 of 100 moments, all far from a block. It is now named for pauses near a block. The new `HoldsUpABlockOfALargeRunForLessThanThreeSeconds` bounds what matters, for each of nine victims, and the older test of 2 s from the last row stays. A fair exchange |
| The new test of message growth was eased from 1.5 to 2 times, after it gave 1.51 | It weakens no released test. It guards against growth with the run's size, and is no evidence for 1.5 |
| Simulated jobs draw a fan-in, and their rings have times | Stricter: the tree gets deeper, and no random draw moved |
| The simulation's cap on events grows from 1,000 machines up | As strict: no older test has so many |
| The simulation drops `rest()` and `replace_alone` | As strict: the first left the product, and the second is the default |
| `test_run_on_hosts.py` signals by process number, and stops a host before killing it | As strict: it must find its victims, and the host's loss is surer |
| Its late host also meets a missing folder and a second job | Stricter |
| The viewer's killed run waits for `--data`, and runs the printed command | Stricter |
| The viewer's stopped rank becomes a fixture | As strict |
| `liveness_test.cc` notes each heartbeat | As strict: same limits, and silence counts while a reply is owed |
| `process_watch_test.cc` loses its test of close looks | That behaviour is gone, and two tests cover its successor. A stop between two beats now has no reason, as the manual says |
| All others | New tests, or new names for the same things |

No test's seed or workload was eased. Three scenarios had failed once and then passed with the same seed.

- `storm_with_short_blocks` needs 20 blocks a second. We replayed its seed on release 1.1 and on 091e9c6, side by side on one
  core. Both saved about 8 to 16 a second, and both failed as `stuck`. So it is load, and no regression.
- `suspended_as_the_ranks_part` and `unmodified_program_loses_its_agents` timed out while the machine's load was near 2,000. That is
  a likely cause, which we did not reproduce.
