# Ranks that at once start their own program again in the background got no trace

**Found by** A reading of the fix for [early helpers](early_helper_costs_the_trace.md).

**How it showed** Each task of a step ran `model input$RANK`, which called `system("model output$RANK &")` at its start. `run`
refused both launches, and said how to name them. Two Python scripts are one program too.

**Cause** The shell between them has gone, so the helper is no descendant. Name, size, executable and time are then those of
[two launches side by side](launches_of_one_name_mix.md), which must not be mixed.

**Fix** Only something that the helper inherits can tell them apart. A rank now leaves
[a mark in one of Laggard's own variables](../attempts-and-helpers.md#helpers).

**Test** `helper_of_the_same_program_costs_the_trace.py`, which failed before.
