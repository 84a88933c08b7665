# A hang beside an idle server is told as an overload

**Found by** An independent test of the report, by a model.

**How it showed** A rank that blocked for 7 s in a pass of 40 ms was called overloaded. 1.4.0 finds the hang.

**Cause** `longest_like_ns` takes the server's wait, beside the usual work, for an earlier stretch like the hang.

**Fix** See [hangs_in_ticks_pass_for_overloads](hangs_in_ticks_pass_for_overloads.md).

**Test** `report/hang_beside_an_idle_server_is_an_overload`.
