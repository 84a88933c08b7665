# A replaced agent understated a function's error

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A function was called from a new place while no agent ran. Its 18 s read as 6.0 ± 4.3 s.

**Cause** A meter's unexplained time counted only for the functions that samples had shown in that meter.

**Fix** Time that an agent finds unexplained from before its start counts for every function of that process. That gave 5.9 ± 14.8 s.

**Test** `tests/bugs/function_names/replaced_agent_understates_a_functions_error.py`.
