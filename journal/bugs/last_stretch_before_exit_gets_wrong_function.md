# If an exit handler called MPI_Finalize, the end of the last function got another's name

**Found by** an independent test of the MPI library.

**How it showed** Up to 1.2 s of a final output went to the loop's function.

**Cause** The recorder had finished, so the stretch could not be ended. The library still told the agent that it had been.

**Fix** It says nothing then, and the agent follows the stretch to the end, as for a rank that is killed.

**Test** `tests/bugs/function_names/last_stretch_before_exit_gets_wrong_function.py`, which failed before.
