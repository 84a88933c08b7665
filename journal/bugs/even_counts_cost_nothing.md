# A count that all ranks have equally gets no cost

**Found by** A p4est program that gave each of three ranks equally many cells, of which some had extra work.

**How it showed** The exported `unit_ns` of a cell was 0, where the program's own timer gave 1,100 ns. Weights from that model left the balance at 0.78 to 0.79.

**Cause** The fit goes by how the ranks differ.

**Still open** Fit a run whose counts are uneven; the same program's costs were then within 2.5%. How a count changes over the run would show its cost too.

**Test** None.
