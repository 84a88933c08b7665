# A replaced agent understates a function's error

**Found by** an independent test of the clients, by a model.

**How it showed** The agent hung and was killed while a function was called from a new place. Its 18 s were saved as 6.0 s, with a
stated error of 4 to 8 s.

**Cause** `Uncertainty::report` adds a meter's unexplained time only to the functions that samples showed in that meter. A meter
without samples adds nothing to any function inside it. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/function_names/replaced_agent_understates_a_functions_error.py`.
