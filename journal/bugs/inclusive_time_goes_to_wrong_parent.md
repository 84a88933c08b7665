# A region with two callers keeps the first as its parent

**Found by.** An independent test of values, from input to reader.

**How it showed.** `inclusive=True` gave 5 s, with an error of zero, to a region that the rank never entered.

**Cause.** The census kept the lowest rank's parent, and the reader the first block's. An empty parent meant both
"never begun" and "begun in several", so neither could withdraw one.

**Fix.** A region now says which of the two it is. Census and reader join what they learn by one rule,
`common_nesting`: the innermost region around all callers. Dropping the parent at any disagreement was the first idea,
but ranks of an unmodified program name different ancestors of one function, and that would flatten their trees.
Earlier traces lack the mark, so there only two different parents are noticed.

**Test.** `tests/bugs/import/inclusive_time_goes_to_wrong_parent.py`. Also `Nesting.*`.
