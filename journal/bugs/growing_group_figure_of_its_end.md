# A group that slows steadily was given the figure of its end for the whole span

**Found by** An independent test of the answers.

**How it showed** 145 ms a step for a true 108 ms.

**Cause** A drift is measured at its end, and only the sentence of slow ranks said so.

**Fix** Groups and slow communication share that sentence: "got steadily slower, and at last took".

**Test** `tests/bugs/report/growing_group_figure_of_its_end.py`.
