# Counting changes no time

A count belongs to the tick of its call, so a count after a tick's end makes the recorder publish the open piece. Under the MPI library, the work in that piece has no meter yet:
that depends on the call that ends it. The piece then had the time in the meter that stood in, and [a whole function's time went to another](bugs/count_moves_time_to_another_function.md).

We weighed four ways, and built only the last.

| Way | Why not |
|---|---|
| Add to the open piece without publishing it | The agent may already have read that tick, so the count would be lost |
| Hold the count until the work ends | It would lie in a later tick, and a death would lose it |
| End the stretch at the count, as a step does | Where stretches end would depend on the ticks. Counts in inner loops would use meters up, and mix functions that meters keep apart. It also needs a new call in every static recorder |
| Log what the stand-in got, and move it back in the agent | |

The stretches and their samples are then the same with and without counts. Each MPI call costs one more comparison. A path file is 32 kB longer, for 2,048 entries, of which a tick makes at most one.
An agent that is away for longer than those last names the oldest rows as before. The path files of 1.4.0 lack the log, and read as if it were empty.

Our first version read the open piece without asking whether there is one. A static recorder of 1.3 gives none, and the program crashed. `upgrades/earlier_recorders_run_unharmed` found that.
