# When heavy ranks finished, all others were called overloaded from then on

**Found by.** Drawn runs with ranks that finish, after [the fix of the stand-ins](finished_ranks_blamed_after_their_end.md).

**How it showed.** Half of 16 ranks were 30% heavier, and three of those finished. Beside the true finding, the report said that all that still ran "took 4.4% longer than the others" from that step on. The true finding said 22%. That was 6 of 200 drawn runs.

**Cause.** A finished rank's stand-in takes the median, so a heavy one seems to fall at its finish. The search can tell that as a rise of all others, and the claim was then measured on the stand-ins.

**Fix.** A claim is measured on ranks that ran. An overload names no rank that had finished before it, and ends with the last of its ranks or of their peers. Keeping the stand-ins heavy was not tried: that is what once made them copy others' rises.
Of 500 fresh drawn runs, one then still named light ranks, for [another reason](finish_leaves_half_heavy.md).

**Test.** `tests/bugs/finished_ranks/heavy_ranks_finish_invents_an_overload.py`, which fails without the fix.
