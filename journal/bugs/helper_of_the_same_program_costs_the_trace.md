# Ranks that at once start their own program again in the background may get no trace

**Found by** A reading of the fix for [early helpers](early_helper_costs_the_trace.md).

**How it showed** Each task of a step ran `model input$RANK`, which called `system("model output$RANK &")` at its start. `run`
refused both launches, and said how to name them. Two Python scripts are one program too.

**Cause** The shell between them has gone, so the helper is no descendant. Name, size, executable and time are then those of
[two launches side by side](launches_of_one_name_mix.md), which must not be mixed.

**Still open** Only something that the helper inherits could tell them apart, such as a variable or a descriptor. The recorder
would have to add that to the program, which is to behave as it does without Laggard. The ranks keep their trace if they all have
one command that the helpers lack, if only they use MPI, or if the helpers begin 0.5 s later.

**Test** `helper_of_the_same_program_costs_the_trace.py`, which is expected to fail.
