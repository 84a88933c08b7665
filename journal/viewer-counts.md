# Counts in the viewer and in Python

**Problem.** A heat map of time shows that a rank is slow, but not whether it has more cells or slower ones. The trace now holds counts, and nothing but exports read them.

**Where a count goes in the page.** These options were weighed on the code, and only the last was built.

| Option | Against it |
|---|---|
| One more line in the list of regions | Every chart, list and tooltip of a region words nanoseconds, and a count has no imbalance time. It also leaves no place for a region divided by a count |
| A chart of its own | The two pictures cannot be compared cell by cell |
| Another thing that the heat map's colour stands for | The charts and lists around it stay those of time |

So the pictured region stays chosen, and is the numerator of the time for each unit.

**Small counts.** A cell keeps its worst value, and a count is stored within 2% of the largest. A rank with 3% of the largest count can therefore decode with a third of its cells, and would
win its cell with three times its true cost. Such ranks are left blank, up to ten times the error, unless their count is exact. What remains is called an estimate. A bound would be
true but useless, since the page has one for each column and it would be that of the smallest rank.

**Long runs.** Times have exact lists and levels, which give a first picture without decoding. Counts have lists too, but ten ranks of 32,768 are no picture, and the time for each
unit has none. So a large view starts blank and fills from the left. Levels for counts would mend that, at a cost in every trace.

**Python.** A flag `counts=True` on `values`, `slowest` and `summary` would have put counts under `regions=` and in columns called `ns`. Four calls of their own share the same code below.
