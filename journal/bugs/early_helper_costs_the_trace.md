# Ranks with arguments of their own got no trace if they at once started a helper that records

**Found by** A reading of the fix for [background helpers](background_helper_costs_the_trace.md).

**How it showed** Each task of a step ran `model input$RANK`, which called `system("helper output$RANK &")` at its start. Both
launches were refused.

**Cause** Within 0.5 s, only MPI or one common command showed that the first launch had no process of the second.

**Fix** It is shown too if each launch runs one executable, and those differ.

**Test** `early_helper_costs_the_trace.py`, which failed before.
