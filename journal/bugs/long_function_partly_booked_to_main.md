# Whole seconds of a long function were booked to main

**Found by** independent tests of the MPI library and of the answers.

**How it showed** Of five checkpoints of 8 s, 6 to 7.7 s went to `main`. So did over 3 s of a stretch of 7.5 s.

**Cause** A visit that goes on lies in a stand-in meter, and its names were kept under that meter. At its end the ring has the
true one, and rows that were read from then on matched no name.

**Fix** An unfinished visit has no meter in the agent. It takes its time from whichever meter of work holds most of the row, and
learns its own at its end. Nor does it borrow the stand-in's profile any more: it has its own samples, and those of peers that
left the same call, if its own allow that. A part of it ends where the samples show other work. A visit that turns out to be a
usual one hands its samples back.

**Test** `tests/bugs/function_names/long_function_partly_booked_to_main.py`, `tests/bugs/function_names/long_stretch_booked_to_main.py`, and
`Translator.AVisitThatGoesOnIsFoundInWhicheverMeterHoldsIt`.

The seeded programs of `bench/books` then showed three more ways into `main`. A function that blocked once for a second was over before the
agent looked, so the agent now glances at the ranks four times a second, and looks where one sleeps if its visit is unusually long. The
samples that were due in some visits were averaged over a span that held a long visit or call, in which the rate had changed. And sleep
that lay before a look was forgotten if its visit ended after it.
