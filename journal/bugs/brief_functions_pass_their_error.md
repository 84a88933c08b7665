# A function that runs for only a second or so can be off by more than its stated error

**Found by** `past_functions_go_on_getting_time.py`, in its first form, which failed in 4 runs of 17 on busy cores.

**How it showed** Of 160 functions that ran for 1.3 s one after another, one got 1.96 ± 0.44 s. By the program's own stopwatch, 12 were past their error in 14 runs.
Most were among the first ten. With several busy neighbours on its core, one got 4.5 ± 1.1 s.

**Cause** A division of a stretch is kept until samples surely show another. A function that begins or ends between two looks may have too few for that, and its
neighbour gets its time. The stated error counts chance in the samples and unexplained time, but not this lag.

**Still open** No fix was tried. Following each sample would bring back [wrong blame by chance](programs_with_their_own_books.md). The error could take in one look's
time at each change, but findings name a function only beyond its error, so that needs the plantings in real programs again.

**Test** `tests/bugs/function_names/brief_functions_pass_their_error.py`, which is expected to fail now and then. It did in 3 runs of 13.
