# A count that all ranks have equally got no cost

**Found by** A p4est program that gave each of three ranks equally many cells, of which some had extra work.

**How it showed** The exported `unit_ns` of a cell was 0, where the program's own timer gave 1,100 ns. Weights from that model left the balance at 0.78 to 0.79.

**Cause** The fit went by how the ranks differ, and took all other time for a fixed part.

**Fix** [Time that one even count could own](../costs-on-p4est.md) is its cost, and is marked in `unsure_ns`. If several could, their costs are `null`.

**Test** `test_equal_cells_on_all_ranks_have_their_cost_marked_as_unsure` and the two after it, in `tests/test_costs.py`.
