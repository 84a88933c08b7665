# The report says one thing to do

## The problem

New users tried the report on ROMS, FESOM2 and Athena++. It was true, and they could not act on it. The demo had six savings for one cause, and three lists of scattered ranks.
Nearly every answer ended with the same six lines of caveats. One gave an error of 10.2 s for a function that held under 1 s, and so cast doubt on a right answer. `diff` showed `?` for all 125 functions of four comparisons.

## Options

| Option | Verdict |
|---|---|
| Shorten the one report | Not built. The oracle, the viewer and users' scripts read its sentences, and each dropped figure is one that some reader needs |
| A short report for the terminal, with the longer one behind `--top`, the page and JSON | Chosen. The short one only leaves out and picks, so the longer one's tests cover most of it |
| A decision that prices all findings together | Not built. It would need another playing of the run, and be a seventh figure |
| A decision that takes one finding's saving, or the remedy's | Chosen. The time afterwards is the present one less that saving |

Load that moves takes the saving of rebalancing, and not its own. Its own is that of even steps, which no partition gives.

## When a caveat could change the answer

Each has a size, so each is held against the answer's.

| Caveat | Is told if |
|---|---|
| The error of samples | It could be all of the imbalance of a function that a finding names |
| The tracer's time | It could be all of the decision's saving. Half of it was tried first, and that kept the line for FESOM2, whose saving is up to 12% |
| Ticks | The saving is unsure by over twofold, or nothing was found |
| What may hide work: a GPU, missing waits, time after the last step, names that the kernel refused | Always |

## What came of it

| Trace | Savings, before and after | Lines of caveats, before and after |
|---|---|---|
| The demo, on 1,024 ranks | 6, 1 | 1, 0 |
| Athena++ on two hosts | 2, 1 | 9, 3 |

Following the decision on the tutorial's program gave 5.02 ms a step, where it had promised 4.93 to 7.37 ms for 10.7.

The oracle reads the decision, the short savings and the new sentences too. On 140 fresh runs its score is the same before and after: no false fact, 6 runs with a false statement, 159 of 188 causes named, and 226 of 235 ranges that hold.
The short report had 24 savings for dealing work out that the longer one gives as "less" or not at all, and none was off twofold.

## Wrong guesses

- The decision was first always that of the first finding. On a busy machine the tutorial then advised on a taken core that cost up to 9%, above a moving front of 25 to 43%.
- We first wrote "rank 70 is the worst". Decoded values cannot tell two ranks that are within 2% of each other, and keeping silent there would lose the sentence in most large sets. It now says "among the worst".
- We expected many findings to need that sentence. One run of the oracle's 140 does, since a rank that is far worse usually gets a finding of its own.
- `diff` first gave every doubtful change as a percentage. A test then showed +900% for time that had only changed its name. An exact time in doubt keeps its `?`.
- The error of a difference was first the sum of both runs' errors: ±15.2 s for a function of 2.4 s, in a run of 13 s. No time is negative or over the whole, which now bounds it.

**The errors of sampled functions are still too wide to use.** A trace has only the most by which its *worst* rank may be off, and `diff` compares means. In the two Athena++ traces no function's change passes its error. A narrower figure has to come from the agents.

## Steps at a call site

`--mpi-step MPI_Allreduce` cut 600 cycles of Athena++ into 1,246 steps, and 100 of ROMS into 876. Each program has one site that does come once a step.

| Option | Verdict |
|---|---|
| The agent, which names the sites anyway, marks the chosen one | Not built. It learns of a site a quarter of a second after its first call, and at another moment on each host, so the ranks' steps would differ |
| Reading the symbols inside the program | Not built. It would bring elfutils and the C++ library into every process |
| Each rank runs `laggard find-function` before MPI starts | Chosen. A call then costs one comparison of its return address |
| A hardware breakpoint for a further function | Built earlier, and left in the bundle. It puts a signal handler into the program |
| `backtrace` for a further function | Chosen. It runs only at calls from the named function |
