# A long name that is taken keeps the command from starting

**Found by** an independent test of the operator's tools, by a model.

**How it showed** The second job with one name of 128 characters exited with 1, saying that `NAME.2` cannot name a run.

**Cause** `reserve_name` in src/launch/recording.cc adds `.2` without shortening the name, and then refuses the result.

**Fix** The name is cut to leave room for its number.

**Test** `tests/bugs/launch/taken_long_name_stops_the_command.py`.
