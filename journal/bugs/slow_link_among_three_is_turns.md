# Among three ranks, one's slow messages were turns

**Found by** An independent test of the clients.

**How it showed** "41% waiting as they take turns", and no finding.

**Cause** A quarter of the ranks may be slow in a wait, which is none of three.

**Fix** One of three may be.

**Test** `tests/bugs/report/slow_link_among_three_is_turns.py`, which failed before.
