# No copy of an unsaved row is dropped

## The problem

A leaf was treated as a cache: when its tile moved or the schedule changed, it forgot its rows, and the agents sent them again. A lost host cannot do that. So
[three releases added rules](only-copies.md) that guessed when a leaf had the only copy, and held the move or the change back. Every guess rested on silence, which takes 3.5 s to notice, and each left a hole.

These are the seconds that release 1.4.1 saves in the simulation, of a run whose second host is lost.

| Then | Host lost after | 1.4.1 saves | Now, at least |
|---|---|---|---|
| An aggregator returns within 3.5 s, and gets the tile | 12 s | 0 | 9 |
| The tracer is stopped, and the host had sealed its rings 20 s earlier | 35 s | 15 | 32 |
| The standby's ticks double within 5 s | 157 s | 0 | 152 |
| The aggregators restart 7 s later, or the job is killed, while the run waits for a step | 25 s | 0 | 22 |
| The aggregators get SIGTERM at that moment, likewise | 25 s | 0 | 22 |

## The rule

A holder keeps rows until the settled steps have passed them. When the root misses their host, it seals them as a *heard segment* on the stores. The root gives up on no step while
such a segment is on its way, or while a ring that is in touch has the row. [The specification](../docs/spec/segments.md#copies-in-aggregators) has the details.

The second condition mends a loss of its own. Once a run was told to end, the root gave up after 3.75 s without progress even though every agent was in touch, as on a lossy link. Each leaf now reports how far its
ranks' rows have come or could, and the root waits for those. `LastRows.AreAwaitedWhileTheirRingsAreInTouch` lost 30 of 100 steps before.

The simulation notes every row that an aggregator ever holds (`tests/sim/copy_watch.h`), and fails if a step is a gap for lack of such rows. `HeldCopies.AreMissedByTheCheckerIfNobodyPassesThemOn` shows that it notices.

One comparison decides what a copy is good for: whether two schedules cut at the same marks (`src/tree/schedule/common_marks.h`). It says when a copy may be freed, which rows it gives under the present schedule, and which
schedule it offers if it gives none.

## Options

Only the last was built. The others were judged by reading the code.

| Option | Judged |
|---|---|
| Send every row to two aggregators | Both copies are cut by one schedule, and both go with a move. It also costs every calm run a second message on each beat |
| The former leaf sends its rows to the new one at each move | It does not know which hosts are lost, so it would send all: 26 MB for each tile of 1,024 ranks and 100 regions, beside the agents' own resending. Nothing would outlast the aggregators |
| A holder seals whatever it has not heard for 3.5 s | After a move a former leaf hears nobody, so it would put its whole tile on three stores. Hence the root names the ranks that it misses |
| Turn rows back into a ring's pieces, as the file in `WORK/heard` did | The reader is then the usual one, but it makes the rank count as in touch, and asks for steps or for ticks in its name. Under another schedule it gives rows that read as dropped, which is a false `ring_full`. It has no place for an end, or for the window that leads from ticks back to steps |
| **Seal rows with their schedule, and compare marks** | A leaf that reads the segment is exactly where the holder was, so the root's choices did not change |

## What it deleted

- `keeps_rows_of_silent`, `keeps_fallback`, `save_copies_before_leaving` and `misses_one_place` in the root, with their timer. A tile may now move, and a root may step down, at any time.
- The cases in `displacement.cc` that sent a tile to its heir, or left it with a leaf that might have the only copy, and the root's `has_restarted`. That file is half as long.
- The test for the one layout in which an aggregator wrote its rows to disk, and the code that turned ticks into pieces.

The fallback and the standby stay. They make the common case quick, and they say which ticks agents send. An offer covers only what they have forgotten.
`copies_may_go` stays too, by which a stopping tracer saves a standby itself and does not leave that to `close`.

## What it costs

- A calm run pays nothing: a heartbeat names no rank, and no holder looks at its rows.
- A former leaf keeps up to two blocks until they are settled, which is usually at the next block.
- A host that is silent for 3.5 s puts its unsaved rows on each store once for each holder: at most two blocks and the lead of 524,288 rows. They go when their steps are settled.
- After a host is lost with its leaf, the heir may not get the tile. That host's last steps then wait until the heir has sealed them, which by the delays is about 5 s. It was not measured.
- A root can save a few short ticks that a host sent in its last moment, and so part that host's longer standby from the settled steps. That takes a loss within the resending after a change to ticks. It was found by reading, and is a marked gap.
- If ticks get longer, a lost host's rows of the tick in progress still go, since they fill none.

## What was wrong on the way

- Adding up a copy's ticks, we first passed on a dropped part as a dropped row. A piece that is too long for short ticks may fit the longer ones, so that was a false `ring_full`, in 6 of 1,460 seeds. A copy now stops before such a row.
- A heard segment first had the version of any other. The `close` of release 1.4.1 would have saved a standby's ticks as steps.
- Salvage first chose between a running ring and a heard segment by the calendar time of their last rows. A ring of rows that were handed in has no such time, so the copy won, and 8 later steps were lost in one seed of 1,500. They are now compared by marks.
- An offer was first taken whenever the run counted as over. It also does while ended ranks have yet to be heard by a new leaf, so a run without steps was saved as one step. The fallback had the same fault, 1.5 s later. Both now wait until a gap is due.
- Each offer first gave the silent ranks another 10 s, so one run took over a minute to end.
