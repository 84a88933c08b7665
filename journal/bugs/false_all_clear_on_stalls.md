# Where the budget ended the search for stalls, `stragglers` and the viewer said that there were none

**Found by** An independent test of the report and the viewer.

**How it showed** 13 of 13 planted stalls were missed, with no caveat.

**Cause** Only unsearched and overfull blocks counted as limits, and the page was sent none.

**Fix** Blocks that are one window, blocks whose work is summed, and ticks are limits too. With any limit, the command says "found, but the
search was limited". The page gets the same sentences from `api/episode-limits`, and the report has them as `episode_limits`. The worst stalls
[are now kept](wide_block_erases_the_straggler.md) too.

**Test** `tests/bugs/report/false_all_clear_on_stalls.py`.
