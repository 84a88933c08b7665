# `diff --group` leaves out a group's tails if ten other ranks have longer ones, and its verdict flips

**Found by** an independent test of the readers, by a model.

**How it showed** The ice takes 1.2 s of steps and 3 s of final output in A, and 1.8 s in all in B. The ten ranks of the ocean write for 4 s. `diff --group ice` says "B is slower: it took 1.8 s against 1.2 s", and no note speaks of tails.

**Cause** `add_tails` has only that list. It sets `lacks_tails`, but that only clears `exact` in the JSON: the verdict and the notes ignore it, though the sum shows how much is unlisted. This comes from reading the code.

**Fix** Where other ranks fill a list, the group's tail there is at most the list's last entry and the unlisted sum. That bound is doubt in the verdict, and a note gives it. The trace has no more: it keeps no tails by group.

**Test** `tests/bugs/diff/diff_of_a_group_drops_its_tails.py`.
