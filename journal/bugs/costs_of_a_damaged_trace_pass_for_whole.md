# `export --format costs` leaves out damaged blocks without a word, and exits with 0

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 3 takes twice as long in the second of two blocks, and has the speed 0.67. With one bad bit in that block, the costs give it 1.0. Nothing is said, and the status is 0. The export of weights names the damage.

**Cause** `costs_as_json` uses the readers of the report, which pass over unreadable blocks, and does not ask what they left out. This comes from reading the code.

**Fix** The export stops at damage in the blocks that it reads, and names it, as the other exports do.

**Test** `tests/bugs/counts/costs_of_a_damaged_trace_pass_for_whole.py`.
