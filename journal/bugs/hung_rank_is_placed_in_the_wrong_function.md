# A hung rank was said to be in the function that is usually largest

**Found by** an independent test of the MPI library.

**How it showed** A rank that hung in `converge` had "been in advect for 9.76 s" and "died in advect", though the trace's values were right.

**Cause** The open region was the largest part of the stretch that usually follows the last call.

**Fix** A visit that has lasted 0.3 s at a look is placed by its own latest samples. Either way the place is the innermost region with four fifths
of that time. A rank that crashes at once in a rare function has no sample there, and is placed where it usually is.
No design can mend that from outside the process: its stack is gone before the agent hears of its death. So the text calls that place a guess, and JSON has `guess`.

**Test** `tests/bugs/function_names/hung_rank_is_placed_in_the_wrong_function.py`, which failed before, and
`Translator.WorkIsPlacedWhereItSurelyIsOrWhereALongVisitWasSeen`.
