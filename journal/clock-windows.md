# Windows cut by the clock

**Problem.** Every process had to count the same steps, and nothing checked that it did. Two balanced
components with 200 and 50 steps read as "0.57, poor". One rank without steps made half of
everyone's steps gaps. At 100,000 steps a second 99% were lost, and an unmodified program that got
SIGTERM left no step at all.

## One grid, or a pipeline for each group

| | One grid, cut by the clock where steps fail (chosen) | A step clock and blocks for each group |
|---|---|---|
| Coupled components | Ticks, compared within groups by the readers | Each keeps its own steps |
| No steps, or too fast | The same mechanism | Needs the clock anyway |
| What changes | The ring, and one field of the plan | Plans, credits, tiles, the ledger, the budget and every reader |
| Who waits for whom across groups | In the same window | Needs the clock to relate the groups |

The second was weighed, not built. It solves one of three cases and needs the first for the others.
Its one gain, a component's own steps, is real, and we give it up.

## What the ring holds

The root decides late, from what all ranks did, so each ring must be able to give either kind of
row for all that is not yet saved. Three ways were weighed:

- **Two rings, of steps and of ticks.** The first tick after a change must begin where the last saved
  step ended, or time is lost or counted twice. That takes a cut at every step in the ring of ticks
  too, or running totals that a dropped row breaks.
- **The agent samples running totals.** It costs the application nothing, but every boundary is then
  the moment at which the agent happened to wake, and a run of one second is half over before it does.
- **One stream of pieces, ended by either (chosen).** Any window is a sum of consecutive pieces, so a
  change of kind is exact by construction, and all above the agent still sees numbered rows.

A piece says how much of its end had no call, and in which region. So the recorder never splits
anything, and an hour in one region is one piece. The piece in progress lies in the ring in the same
shape, which is how the agent sees a hang.

When steps fill their room, the recorder passes over their ends instead of dropping their time. If
they were fast, the root turns to the clock and nothing is lost. If not, they are gaps as before.

## The run's clock

Asking the root for its time needs round trips, and a new root has another time. Instead every
message carries a reading and receivers take the larger. That needs no master, and a delay can only
make a reading older. A ring's offset is written once, so that a restarted agent puts each piece in
the same tick, and drift goes in through the recorder's own stamps.

## Telling unequal steps from slow ones

By counts alone, a rank that is 80% slower and never waits looks like an ocean with a longer step.
Under the clock both would be busy all the time, and the overload would vanish. So a lead switches a
running program only if it grows, and either every rank has a wait region or the two are plainly
other components. A short run is decided at its
end, where equal counts settle it; saving is held for 5 s to allow that. Counts arrive at different
times, so a lead counts only beyond what the later count's time explains. The same test tells a rank
that finished early from one with fewer, longer steps.

## Wrong guesses

- **That ticks should follow the length of the steps.** On a loaded machine one late step doubled
  them: a burst of 13 s changed its tick four times, and a run of 3 s got 20 windows. Ticks now have
  their own room in the ring and follow only age, size, fill and budget.
- **That drift could stretch the piece in progress.** The agent may already have sent ticks of that
  piece, and they would have come again. Drift now goes between two pieces. We saw this while writing
  the simulation's checker, which requires each rank's windows to be its life, cut into parts.
- **That the recorder's notes on its pace were current.** They are as old as the open piece. Of 5,000
  simulated runs, 8 had gaps: steps merged just before a death, or just before the way back to steps.
  Two more cut equal steps by the clock after a node's clock had jumped by seconds. That is a poor
  choice and not a wrong value, so the checker now allows it after a jump.
- **That the step which finds a ring full is the kind that filled it.** In one simulated run of 100,000,
  steps of 1 ms took nearly all of a ring as an outage began, and slow ones took the rest. Those became a gap,
  although the ticks had their time. A burst now counts as too fast for as long as the ring holds any of it.
- **That a rank's last step says when it stopped.** A rank that went on for 25 s without steps was
  taken to have finished early, and its tail was saved as one step. Its finish counts now, and
  starts a new wait. A rank that was killed says less: it might have reached the same count.
- **That the start of a piece and the count of steps could be read one after the other.** Under load
  the count ran ahead, and equal steps of 1 ms looked merged. The simulation has one thread, and
  could not show it; a run of 120,000 steps did.
- **That a call is fast if it does little.** The end of a region of 12 ms now publishes a piece, and
  by then its code has left the caches. On a shared virtual machine with a load of 30 it took 8.5 µs
  in the median, against 2.3 µs for the same call without a piece and 0.4 µs for a warm one. Putting
  that code in one section and prefetching it with its data brought it to 6.0 µs. The 95th
  percentile went from 10-13 µs to 8-10 µs, so the margin is thin. On a virtual machine that ran
  nothing else the median was 5.5 to 6.2 µs, the same after 20 ms and after 1 s, and the worst of 200
  calls took 8 to 21 µs.
- **That a bound would catch a damaged count of steps.** One flipped byte gave 2^40 steps, all of them
  gaps. The count now carries a check of its own.
