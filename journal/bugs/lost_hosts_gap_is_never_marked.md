# A lost host's gap is never marked

**Found by** an independent test of the fixes to the core, by a model.

**How it showed** A host was lost for good, and the other rank overflowed its ring and finished 500 steps. The roles,
started by hand, got SIGTERM, and `close` ended the run after 64 steps, with no gap and no warning. Release 1.4.0 marks
a gap that names the lost rank.

**Cause** `Patience::overdue_end` no longer gives rows up for full rings, and a root that stops saves no word of the
steps that it knows of. `Closer::go_on` (`src/salvage/completion.cc`) passes over the other rank's segment if
`!covers_all`, and does not set `may_lack_rows`.

**Fix** If the stores have unsaved rows of only some ranks, `close` saves the gaps that salvage finds, which name the ranks
that they lack. It then makes its own end, marks that as lacking rows, and warns. So the segments stay, and in a file
those gaps give way to rows that come later. A first fix had only the mark, which named nobody.

A `close` that was killed between its gap and its end once let restarted aggregators free the rows of a host that returned. A new root now keeps the rows of a last `missing` gap,
which `salvage/close_killed_before_its_end_drops_late_rows` checks.

**Test** `tests/bugs/ends/lost_hosts_gap_is_never_marked.py`.
