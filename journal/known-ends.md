# An end keeps everything, and states only what is known

## The problem

Ten known losses and wrong answers had one root: at an end, something guessed.

| Guess | What it cost |
|---|---|
| A socket with 8 KiB in it is a slow link, so sealing can wait | A host of 128 ranks sends that much on every beat. Given back after 15 s, it lost 626 steps |
| A running rank is worth a segment only if it owes a whole step, or seems to mark none | A step of 20 s that ended while its agent stopped was in no trace |
| One message after SIGTSTP is enough | Up to 64 of the last 100 steps under MPICH |
| A ring that was not closed means a death | `_exit(0)`, and every ring that could not be read |
| A handler that is told zero means a finish | `exit(1)` in a plug-in that began before `main` |
| A ring needs room for an outage and three usual blocks | A wide block took half of it, and an outage of 90 s lost 187 steps |
| Two pieces are enough room for ticks | An outage of 25 s made a tick of 328 s |
| A rank that has no ring is late | The run waited for ever, and `status` blamed the network |

## The rule

- An agent seals 5 s after its host's last end, however large its messages are. Only one that is overdue and still leaving puts that off. When it leaves, it seals every rank. After SIGTSTP it sends at every look.
- A process has died only if its status says so. The status is one word in the ring, written by the process as it exits, or by whoever the kernel told. Without it the process has
  *ended*, which cuts steps as a death does, but has its own words in every reader.
- A ring holds 1,328 steps beside the block in progress, and 32 pieces of ticks. It tries to grow to twice 1,328, and the root narrows a block where it has not.
- A count stops at one more than its limit, and never costs a piece.
- A ring that its folder has no room for lies in System V memory. A process that cannot have that either leaves a link, which takes no room. Its steps are gaps at once, with that cause.

It deleted `has_time_without_rows`, the choice of which running ranks to seal, `Agent::hurry` and `step_bytes_of`.

## Where a status can come from

| Source | Covers | Verdict |
|---|---|---|
| A handler of `exit` | `exit` with any status | Kept. It used to ignore all but zero |
| The shared library's own `_exit` | Forked workers, and Python's `os._exit`, if the library is linked or preloaded, as under `run` | Kept. It stores one word, since a signal's handler may call it. So it makes no last step, and that time is a tail |
| `exit_code` in `/proc/PID/stat` | A zombie, on any kernel | Kept, but only if it is not zero: that field is also zero where it is hidden |
| `PIDFD_GET_INFO` | Any end, from Linux 6.15 on, if a handle was open before the parent collected it | Kept. It has the last word |
| No word from any handler, so it was a signal | | Rejected. A bare `exit_group`, or an `exec`, looks the same |
| Wrapping `quick_exit` too | | Not built. It has two versions in glibc, and the kernel covers it |

I first took every status of zero for a finish. But a watchdog that ends a hang with `_exit(0)` then left a finished run, and the hang became an overload. So inside a region that status counts as unknown.

An agent that starts just after an end has no handle, while the host's witness has one and looks only twice a second. `tests/faults`' `dying_processes@414` showed that race. A witness now marks
the rings that it watches, and a reader that finds the mark waits for its word, for 0.9 s in all.

## Rings outside their folder

At first a rank without room was only marked, so the whole run saved nothing, and one with under 70 KB got ticks of minutes. Both have one cause: the size of a tmpfs is a setting, often 64 MB in a container,
and says nothing of the host's memory. System V segments are the same kind of memory under other limits, which by default are 4,096 segments of any size.

| Place | Outlasts its process and its agent | No page fault in a call | Cost |
|---|---|---|---|
| A file on disk | Yes | No | |
| `memfd_create`, or a segment that is marked for removal at once | No | Yes | A rank that ends before a late agent starts loses everything |
| **A System V segment, named by a link in the folder** | Yes | Yes | Removing the folder does not free it, and a container needs the host's IPC namespace |

Whoever frees a folder's rings frees these too, and a supervisor's sweep frees those that have been unused for an hour. Because of those two costs, a ring goes outside only if its ticks would lack their 32 pieces,
and not whenever it is smaller than usual. Numbers of segments are used again, so the link also has the time of its making. A folder that cannot even hold the index lists its ranks as links.

What remains cannot be mended: a process that gets no shared memory of either kind has nowhere to record. The trace marks that.

## Options that lost

| Option | Why not |
|---|---|
| Never put off sealing | Built first. On a link of 700 kbit/s, a segment's four copies competed with its rows, and a block took 34 s or more where its rows need 15 s. I had looked for that test, and missed it |
| A longer ring file, so that 1,024 regions can have blocks of half a ring too | Its size is how an agent knows a ring of release 1.4. From about 700 regions on, the root narrows the block instead, to about 300 steps at 1,024 |
| Save the steps without a rank that has no ring, as if it had ended | It runs, and the others wait for it. The ten slowest would not be exact, and the blame would fall on another |
| Put such a ring in a file on disk, or in anonymous memory | The first takes page faults in recording calls. The second goes with its process, before a late agent has read it |

A wrong guess of mine: I took the study's "32 full pieces" for a size that every host can afford. With 64 MB of shared memory and 256 ranks it would leave some without a ring. So in a file it is bounded by the rank's share.

## What it costs

- On a kernel before 6.15, most ranks that a signal kills are "ended (status unknown)", where they used to be called dead. Their time and place are known as before.
- Every agent that stops while its ranks run writes a segment.
- An unmodified MPI program takes 4.0 MB of shared memory for each rank, not 2.2 MB. A ring of a chosen size has up to 35 KB more for ticks.
- With 70 to 150 regions and no memory to grow into, the widest block has 265 to 1,300 steps, where it had 800 to 1,300.
- A suspension saves up to ten short blocks a second, for 3 s.

## Tests

`simulation --full-hosts` has two hosts of 128 to 256 ranks in a storm of faults. It requires an agent that was left in peace for 7.6 s after its ranks' end to have sealed.
In the timed kinds with a deadline, the kernel tells no status of odd ranks, and the checkers require each end to be called what is known of it.
