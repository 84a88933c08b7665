# In ticks, cells that are equal on all ranks surely cost nothing

**Found by** an independent test of the readers, by a model.

**How it showed** All ranks set 1,000 cells, and one takes half as long again. In steps a cell costs its true time, marked as unsure, and the rank is `slower`. With the same steps cut by the clock, the costs have `unit_ns` 0 and `unsure_ns` 0, so a partitioner weighs each cell by zero, and the report advises moving work. With steps of 300 ms the cost was 31% too high instead.

**Cause** A set count falls into the tick where its step ends, so an era's count jumps by a whole step while its time does not. `in_proportion` in cost_model.cc takes that for evidence against the count.

**Fix** Where some ticks have no count, an era has at least 24 ticks that do, so that one step more or less leaves equal counts even.

**Test** `tests/bugs/counts/equal_cells_cost_nothing_in_ticks.py`.
