# Of two sets that are heavy in turn, fixing one saved next to nothing

**Found by** An independent test of the answers.

**How it showed** 604 ms for a true 14 s.

**Cause** A finding that touches half of its span was levelled to its peers' total over all of it, and the peers are heavy in the other
steps.

**Fix** A periodic or scattered finding is levelled in its own steps only.

**Test** `tests/bugs/report/day_and_night_priced_at_nothing.py`.
