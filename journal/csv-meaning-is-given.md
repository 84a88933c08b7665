# A CSV file's meaning is given, or proved by its numbers

**Problem.** The reader guessed which columns are timers, what their unit is, and whether a repeated count adds up. Each
wrong guess had got one more rule, and the next file broke those: `wall_s` was added to `cpu_s` (50 s became 97 s), and
`iter_time` was dropped with all the time that only it had (106 s became 45 s). No list of names can end that, since a
timer inside another has the same numbers as one beside it.

| Option | Verdict |
|---|---|
| Add `wall` and `cpu` to the doubted names | Not built. That list had over 50 words, and `dt_s` under any other name still passed |
| Take every column whose name has a unit | Not built. Both files above have units |
| Take the columns if each step's sum is equal on all ranks | Not built. A constant column passes, and so does an enclosing timer with noise |
| Always require `--timer-columns` | It would refuse tables whose total proves every column |
| **Take one column, or several that add up to the file's total. Otherwise ask** | Chosen |

The proof asks that the sum fit less well without any one column. With the 1% that rounding needs, a learning rate of
0.001 would else pass as a timer.

**The rest of a total** is kept, as an undecided region. As work it would hide the imbalance, since `iter_time` holds
the waiting too. As a wait it would call the computation communication.

**Units.** Fractions were seconds unless a step passed 10 s. Milliseconds of short steps look the same, so that guess is
gone, with the three rules that guarded it.

**Counts.** Rows of calls and rows of equal blocks are the same bytes. Numbers that differ prove blocks. Otherwise a flag says.

**Ticks.** A replay has no clock, so a tick that had grown looked like a slower step. Three cures were weighed.
Carrying the lengths through the recorder and the root needs a second kind of clock for one import. Summing short ticks
into the longest loses detail, and a gap would take its neighbours. Cutting long ticks into even shares of the shortest
loses nothing, and is what widened windows already do. It costs steps: one for each 10 ms of a long run. A plain export
lacked the lengths, so it now has them whenever they differ.

**What stays.** The checks for totals, subtotals and running totals in files with a `region` column change no number.
They only refuse input that breaks the documented meaning, so deleting them would turn refusals into wrong answers.

**Deleted.** `TimerCheck`, the lists of other measures and time steps, the search for units in titles and name endings,
and the rules for equal blocks.

**Cost.** A plain file such as `step,rank,solve_s,halo_s` now needs one flag. Four of the project's own scripts did.

**Cannot be mended.** An array has no mark for a finished rank. Without waits it looks like an idle one, which `replay`
says. In a file with a `region` column, a timer that encloses others but mostly varies by itself breaks the documented meaning unseen.
