# "It got better" was said of the step at which it got worse

**Found by** An independent test of the answers.

**How it showed** One long serial first step outweighed a later change.

**Cause** The change was found without spikes, and its direction taken from sums with them.

**Fix** The sums must show the direction that was found. If only spikes hide it, they are left out, and the sentence says so.

**Test** `tests/bugs/report/change_told_backwards.py`.
