# Unsaved rows are sealed in segments, and salvage is one function

## The problem

The tree was built on one rule: the ring has the only copy that matters, so any other role may die. Giving a host back broke
it. The agent pushed its finished ranks' rows into their leaf and left, and from then on a leaf's memory was the only copy. Each
part of the tree got an exception to protect that copy: a credit that took everything, rows past the credit, a schedule that
must not change, tiles that must not move. A failed leaf still lost them, and so did a new root (77 of 250 steps, with no
aggregator failing). Ticks that had to stay short for the absent host made gaps of another's.

Kept rows had the same cause from the other side. They were memory dumps of rings and path files, so every live layout was a stored
format for ever. Reading them took three stores, aggregators and one agent process for each host, all on one machine, with
a timeout of 25 s and 5 ms for each rank. That could not serve 12,288 hosts, and 47 of the previous release's 602 bugs were there (model-labelled).

## What a segment holds

None of the first three was built. They fell to reading the cutter.

| Option | Why not |
|---|---|
| Rows, as the schedule cuts them at that moment | A later root may choose other ticks, or change between steps and ticks. That was the old bug |
| Two tracks, steps and the finest ticks | A change of kind cuts at a step's end inside a tick, which neither track has |
| A ring's image, rebuilt in memory and read by the live code | No second reader, but all of a rank's pieces are in memory at once: 39 GB for 98,304 ranks, 1,000 steps and 100 regions |
| **Pieces, with final names** | Chosen. The cutter reads any source of pieces, so a segment and a ring share it |

Pieces are not compressed. Each has its own checksum, as in the ring, so a bad bit still costs one step; in a compressed chunk
it would cost the chunk. A row of 40 regions takes 181 bytes.

A piece's still part lies in one region, but a sampled meter may stand for several functions. Such a part is cut into ticks when it is named.

## Who reads it

Running an ordinary agent inside the aggregator would have reused the most code, with its timers, hellos and accusations. The
owner instead asks its own leaf in two calls: one names the ranks, and the second has the rows that the credit asked for.
That keeps no state, and salvage uses the same two calls.

The stores do not gossip about segments. That would have needed tombstones, since a dropped segment would come back from a peer. The
tile's owner compares the three lists with what it holds, and fills the holes. The agent gives the owner a copy too, which
counts for nothing but carries the rows over an outage of the stores, and over stores of release 1.3.

Agents under `run` block SIGTERM, and a scheduler may take an idle host without a signal. So an agent also seals unasked, 5 s
after its last process has ended. A side effect is that a run whose aggregators are all dead can be closed whole from the stores alone.

## Salvage

The simulation's way, real stores and agents on a network in memory, would still have written the log three times and kept
an agent for each host. Salvage calls only the root and the nodes, behind a five-method interface for the log.

Each figure is one run on four cores of a busy machine, with the files in the page cache (`bench/salvage`). With 40 regions every value was checked
against the input. The old way was not run at this size, where it needs 12,288 agent processes.

| Hosts | Ranks | Regions | Unsaved steps | Kept rows | `close --rows` | Its memory |
|---|---|---|---|---|---|---|
| 1,024 | 8,192 | 40 | 512 | 0.76 GB | 3.9 s | 0.34 GB |
| 12,288 | 98,304 | 40 | 128 | 2.3 GB | 11 s | 1.6 GB |
| 12,288 | 98,304 | 40 | 512 | 9.1 GB | 33 s | 1.9 GB |
| 12,288 | 98,304 | 100 | 128 | 5.2 GB | 19 s | 3.1 GB |
| 12,288 | 98,304 | 100 | 512 | 21 GB | 68 s | 3.1 GB |

Memory is one block of all ranks, since the census, the summary and the coding each need all tiles. Reading each tile three times would lower it, and was not worth it.

With one process, a crash of the encoder at first ended `close`, where release 1.3 made a gap of one step.

| Option | Verdict |
|---|---|
| Rehearse every batch of tasks in a child | Not built. It codes everything twice, and the writer has 30 s before a batch system kills it |
| Start the whole command again | Not built. The writer is a thread of a supervisor, whose roles would die with it |
| A child makes the records and pipes them to the parent | Chosen. Only after a crash does the next child rehearse, with the aggregators' own guard. It needs threads of its own, since a forked child has lost TBB's workers |

A child that gets SIGKILL is an error and no gap: a larger machine may save those rows whole.

## Segments that only a disk has

At first a live run read no disk, so it waited for `close --rows`. The simulation salvaged such runs, and so hid that. It also took a store that was being refilled for
a holder, which is why one seed in 3,200 never ended: its segment was on the disk, and on no store that lasted.

| Option | Verdict |
|---|---|
| The agent stays until two stores answer | The host is taken away regardless |
| The stores read the folder | Long-lived stores are another user's, on hosts that need not see it |
| The root reads it | It would have to carry the bytes to each owner |
| The tile's owner reads it, while ranks are silent | Chosen. A file is then like an agent's message. It reads on a thread of its own, since a hung file system would else take a thread from coding |

A folder can outlast its run, and a leaf gives a rank to the older ring. So the plan now tells hand-started agents the run's identity.
No process can read a disk that only the departed host had. Then someone must copy the file.

## Assertions

A breach is logged and counted, and nothing aborts: a successor would abort on the same rows. The simulation fails any run that has one.

| Where | Asserts |
|---|---|
| An agent or owner that lets go of an ended rank | Its ring has no unsaved row. If it has, they keep it |
| An agent that has sealed | The segment reads back with the ring's rows, and those and the tail add up to the time in the pieces |
| A leaf that lists a departure | Each step of the life has a row or a cause of its gap, and no later step has a row |
| The root | No rank departs twice, or beyond the settled steps |

A rank that is saved without sealing is checked by its steps, and not by its nanoseconds. That would take a sum over the whole run, which an agent that may restart does not have.

## Wrong guesses

- **That a ring without the run's clock could be placed by its calendar at once.** Three simulated seeds, whose calendars are hours apart, saved
  a run of 15 s as one of 23 minutes or never ended: the agent later placed the same ring elsewhere. Now the agent uses any reading of the run's clock
  that it has, and the owner falls back on the calendar only for ranks that stay silent.
  Salvage had the same fault, and made 22 days of a run of 13 s. It now takes a host whose lives the calendar puts over a minute from all others to have begun with them.
  That was not the end of it: see [the footing](footing.md).
- **That a segment is settled once the plan has passed its last step.** A spent budget passes every step and saves no end, so the run was called
  interrupted. One of 1,200 seeds that salvage from a random moment showed it.
- **That any two stores that answer are two stores.** One that had been replaced went on answering an agent that knew only its first cluster file. A check of custody
  at each host's exit showed it in the simulation. Answers now carry the roster.
- **That zeros at a row's end need not be stored.** A region that was zero in all kept steps vanished from the trace. The check of every value at scale showed it.
- **That old rows read the same whenever they are closed.** Which functions get a region depended on their share of the time since
  the process began, up to the moment of closing. One golden file had lost `advect` eight minutes after it was made. Naming now stops the
  process's age at its end. Rows of 1.1 and 1.2 also need the program at its old path and inode, which the test has to imitate.

## Lines

Without tests. The code grew: the old salvage was short because it borrowed the whole cluster, and custody on the stores is new.

| | Release 1.3 | Now |
|---|---|---|
| Keeping rows, salvage and closing | 1,419 | 1,887 |
| The segment's format and its ring | | 813 |
| Custody: the agent's sealing, the stores' shelf and client, and the owner | The exceptions in the tree | 1,100 |
| Old layouts | 146, and branches throughout the live reader | 847, in one folder that never changes |
