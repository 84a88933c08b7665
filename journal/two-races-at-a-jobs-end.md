# Two races at a job's end

Two tests of `tests/test_run_on_hosts.py` failed once each, with sanitizers, on a slow and busy machine. Both showed
faults of the product. Neither test was changed.

## Three stores' folders stayed, and not one

The coordinator keeps the folder of a store that has told it that it holds the run's end. But word of the end can come
from a host first. The trace was then written before any store had answered, so none was chosen and all three stayed.

| Option | Verdict |
|---|---|
| Keep any one | Not tried. It might be the store that lacks the end, and the trace would have no second copy |
| Wait until a store answers | Not tried. A coordinator that is cut off from the stores would write no trace |
| **Wait for a store, but for 3 s at most** | Chosen. If none answers, all folders stay, which costs only room |

`tests/sim/job_ends_test.cc` holds back the stores' answers to show it.

## The job ended before a late host was waited for

The test stops the tracer on host n1, kills the ranks, and wakes n1 once `run` says that it waits for it. It found no
process there, so the job had ended first. Its log did not say why, but it had taken 92 s, against a usual 35.

| Possible cause | Found |
|---|---|
| A slow machine needs more than the 57 s that `run` waits | No. The run is abandoned after 30 s, and on a busy machine the trace followed within 3 s |
| The trace is never written | **Yes** |
| The coordinator does not know that n1 has rows | Not here, but it was a bug too; see below |

Salvage works in a forked child, so that a crash of the encoder costs only a block. The child inherits each lock as it
is, and the sanitizers' allocator does not release its own at a fork. If the coordinator's other thread held one, the
child slept for ever. glibc's allocator is safe, but the lock of a static's initialization is not.

| Option | Verdict |
|---|---|
| Start a new program for the child | Not tried. The rows and the log are in the parent's memory, and would have to be passed |
| Kill a child that sleeps, and fork again | Not tried. It cannot be told from one that waits for a disk |
| **Fork while the other threads stand still** (`net/standstill.h`) | Chosen |

To prove the cause, we made `Standstill` do nothing in a copy of the sanitized program. The test ran ten at a time on
four cores, beside other tests.

| Program | Failed |
|---|---|
| Without the standstill | 3 of 30, at the same line, after 96 s. A child that we looked at slept on a futex and had used no time |
| With it | 0 of 50 |

At first the standstill waited one second for everything. That suits work that is stuck in a disk, but a loop that is
late is running, and most likely to hold a lock. The loop now gets 10 s.

It also waited for work that was still queued behind it, which could not move. With a farm of 500 launches, whose last
ones are all salvaged at once, each fork then took its whole second, and the job 125 s in place of 40.

### The other forks

| Fork | Found by reading |
|---|---|
| The report's child | The same fault. It has a standstill |
| An aggregator's rehearsal after a crash | It kept other tasks still, but not the loop. It now does. We did not measure what that costs a rehearsal |
| Roles, launchers and questions to `srun` | They allocate nothing before their exec |
| The guard, the witness, standbys, supervisors and `simulate`'s producers | We found no other thread in their parents |

A standstill does not hold the threads that look up host names, or an aggregator's search for rows on disk.

### Two more bugs of late hosts

A host that fell silent before it had told of its rings was no member of the launch. A batch job did not wait for it.
And if it woke in time, it heard the outcome before it heard which launch its rings were of, and left without keeping
them. While a launch lacks rings, the job now waits for every host that has not answered since the end, and such a host
stays until its rings are placed.

The test passed, but its logs showed that in 7 runs of 8 `run` had waited its whole 55 s and then said that n1's rows
might be lost. They were on disk: n1 had exited just after it sent word of that, and the word never came. A host now
stays until that word is answered. Then 8 runs of 8 ended as soon as n1 had woken.
