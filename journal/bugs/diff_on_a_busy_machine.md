# `diff` calls equal programs faster or slower on a busy machine

**Found by** Runs of LAMMPS, which differed by 8% and 32%.

**How it showed** The verdict was `slower` or `faster`, though the program and its input were the same.

**Cause** The runs did take different times. The verdict is of the time, and one run of each cannot show how much a machine varies between runs.

**Still open** [Stalls at random](diff_ignores_stalls_in_noise.md) now count as noise, and `diff` says when time off the core has a part in a change. A verdict of `unknown`
for those cases would also hide a real slowdown on a host that is always overfull, so the verdict stays. A neighbour that only takes memory bandwidth leaves no mark in a trace at all.

**Test** `Diff.SaysWhenCoresWereTakenAway`, and `tests/bugs/diff/diff_on_a_busy_machine.py`, which
checks that `diff` names the machine's part.
