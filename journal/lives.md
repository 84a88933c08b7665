# Each block says who lived in it

## The problem

In release 1.3, 62 of 602 bugs were about ranks that end, by model-labelled counts. Four things bred them.

- An end was stored as a change, in five forms: `Departure`, `Departed`, `just_finished`, `Leaving` and `listed_only`. The ledger's list was dropped when it was long for
  the budget, so a new root had to guess from a count which ranks earlier blocks had listed.
- The sum of all ranks' opening times told one launch from another. A new leaf could not hear a rank whose agent had gone, so each list carried its ranks' share of that sum,
  and one rank stood for the list. Three bugs lost a share, after which the root took its own job for a stranger and never saved again.
- A death made every later step a gap, so a task farm lost its trace with its first worker. Rules then tried to save a last tick if all ranks died "together".
- The root froze the groups at the first finish, because a new root could not know an ended rank's group.

## The design

A rank departs once, in the first record after which it has no part in any step. Every ledger has the whole *roll* of departed ranks. Every task carries it, so a leaf's answer depends on
nothing that it may have missed. The sum of incarnations covers only the ranks that the roll lacks: the root subtracts a rank when it lists it, and nobody needs its share again.
Readers get one mask, `query::Presence`.

The tree did not shrink: without tests it lost 1,119 lines and gained 1,127, which now also store deaths and tails and spend the reserve. All of `src` lost 1,271 and gained 2,066.

| File | Before | After |
|---|---|---|
| `leaf/tile_buffer.cc`, now only the rows | 409 | 137, and 320 for the ranks' lives in two files |
| `census/departed.cc` | 276 | Gone. `census/ends.cc`, `census/opening.cc` and `root/block_ends.cc` have 319 |
| `census/census.cc` | 261 | 205 |
| `census/grouping.cc` | 363 | 285 |

| Choice | Other option | Why |
|---|---|---|
| The whole roll in each ledger, as runs or bits | "As in record N" | A new root reads only the first and the last record, and a damaged record N would cost all later ones their mask. The worst case is a bit a rank for each of the two sets: 12 kB at 98,304 ranks, or 1.8% of a block at 10,400 bytes a step. That is computed |
| One sum of incarnations, and the span of opening times | Each rank's incarnation in the log, or a random identity of the launch | Ranks that are started by hand share nothing from which they could draw one identity. Two bytes a rank would pass the least budget, which has one, and each new leaf would need them from an early record. The sum's bugs were all in its shares |
| Ends that lie ahead stay in the roll, as a mark | Leave them to sealed rows alone | An agent that is killed seals nothing. If its leaf then moved, the rest of the run would be a gap. `finished_after_its_last_save` does just that |
| A block sorts only the ranks that lived in it, and the reader places the others | The group's name with each end | The root would need the last block's groups, which a new root lacks, and names change from block to block. Now the root keeps nothing about groups |
| Groups are weighed by the time of all ranks | No change once half have ended | One rule, and a run whose set-up ranks leave can still form groups |
| A tail is each region's sum and ten longest | Each rank's row | It costs the same at any size, and is exact for up to ten ranks |
| A death has an earliest and a latest time | One time | A process that cannot be watched is only known to have died between two looks. An order is stated only where the bounds prove it |

## A crash

The steps that are unsaved at a crash are split into blocks of 64, which share what the pace has not reached. That needed no new reserve: the plan never spends its last tenth, and each
doubling of the run takes only half of what is left. A part that does not fit its share is doubled, up to the last 64 steps.

A job of 2,048 ranks in tiles of 512, on one machine, took 10 steps a second in a budget of 35 MB that was planned for 17.4 million steps. It ran once under each release.
Ranks 384-511 were killed 2 s before the rest.

| | Release 1.3 | Now |
|---|---|---|
| Earlier windows | One of 976 steps, or 98 s, and one of 488 | The same |
| The last 436 steps | One window of 416, and a gap of 20 | 435 single steps, and a gap of 1 |
| The trace | 3.9 kB | 158 kB |
| Who died | No times, and no word of an order | "ranks 384-511 died first, in solve, at 3:10.611; ranks 0-383,512-2047 died later, in halo, at 3:12.651" |

Two earlier runs with windows of 488 steps kept their last 295 and 409 steps singly.

To draw on the reserve at any death was rejected. A task farm would then be in debt to its pace for hours after each lost worker. So it takes a run that is over, or a death after which the steps halt.

## What may be a crash

That rule missed the usual end of a deadlock. The hang closes a block after 6 s, long before the time limit kills anything: an independent check found the last 231 steps in one window.
It also missed a block that fills between the first death and the end, and one that SIGTERM closes before any death is seen.

| Option | Verdict |
|---|---|
| Hold the last 64 steps back until the end is certain | SIGKILL would lose them, and a hang is to be saved within seconds |
| Treat all of these as a crash | One checkpoint of 7 s could take half of the budget |
| Borrow, and pay back at once | A run that is only a little over its budget would sum whole blocks after each stall |
| Borrow a sixteenth of what is left, and slow all the rest of the pace by that share | Chosen. It is one number in the ledger, which never passes a quarter |

Lending only for a stall that is twice as long as any before was built first. But a block that is not in debt closes after 6 s, so one slow start-up would have cost the real hang its loan.
Now every stall gets one, which shrinks with the number that the program has got over.

Steps that were saved before anyone could know of the trouble stay as they were saved. So a crash just after a wide block has few single steps.

## Wrong guesses

- A rank that was present in a tick after its last work looked like a fault of salvage, where one seed in 5,000 showed it. Its last piece lay across a tick's end, and counts wholly
  in the first tick, while its end lay in the second. The ring now has no row there. The first fix left runs open for ever, since a leaf that adds up longer ticks counted the rows by itself.
- An independent check found three answers that the simulation had not asked for. A new leaf placed a death that it knew only from the roll "outside every region". A death inside a long gap
  was dated at the gap's end. The gap of a death named ranks that had only dropped that row. Every seed now checks all three.
- The simulation found ranks that were present for several ticks after their last work. I took that for an end that falls exactly on a tick's edge, and then for a piece that reaches over one. In the seeds that I
  replayed the run's clock had been put forward, so that the rank's last call did lie later. The checker now allows it only then.
- A death in the one window that leads back from ticks to steps was a gap, which the simulation refused: that window holds whole steps of the dead rank. It is now saved, as a tick is.
- Readers were thought to give zero for a finished rank. They gave whatever the codec decoded, within the bound. To zero it in the exports alone made the viewer's sums differ from
  Python's, so the block's reader does it for all.
- An agent took an end for saved once the steps after it were settled. The simulation showed that they may have been given up unheard. The leaf's credit now says which ranks the roll has.

## Room in format 4

A manifest's unknown fields are skipped, and the body is a list of sections, so these fit without another version. None is written yet.

| Feature | Where it goes |
|---|---|
| Counts | A further layer of sections after the work steps, with a flag and a table of names in the block |
| 1,024 regions | `kMaxRegions`. The table has no fixed width. A block of version 3 or earlier must keep 256 as the size at which it folds |
| Times that arrive late | Nothing in the trace: a row is sent once it is final. One that is too late needs a new cause of gaps |
| Longer blocks | A field of the block in place of `kBlockSteps`, which reads as 64 where it is absent |
| A run's description | Fields of the header. `first_record.cc` takes it to be under 512 bytes, so a long one belongs in the first block |
| Alerts | A list in the block. A block without steps saves one at once |
| Sums over spans of blocks | Further sections of the block that ends a span |
| Another mode of the codec | `codec_version` 3, which is apart from the format's version |
