# A rank whose case fails, and that goes on at once, is saved in the wrong cases

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** Its second and third cases were saved in the traces of the first and second, unmarked.

**Cause** Its second case runs beside the others' first, under one name.

**Still open** At that moment it looks like a rank with arguments of its own. Only the next launch shows the shift, and
by then steps are saved. Refusing both launches then was not tried. [With a barrier between the
cases](failed_case_shifts_a_rank_into_other_cases.md) it is mended.

**Test** `launch/failed_rank_that_goes_on_at_once_is_shifted`, which is expected to fail.
