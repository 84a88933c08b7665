# One failed stat costs the whole trace

**Found by** An independent test of salvage, by a model.

**How it showed** One `stat` of the secret fails with ESTALE as a host starts. That host's tracer exits at once, and the
whole job has no trace.

**Cause** `read_secret` tried again only after an `Error`, and a failed `stat` threw `filesystem_error`.

**Fix** It tries again after any failure, and [a host that gives up is started
again](host_that_fails_to_start_is_never_retried.md).

**Test** `launch/one_failed_stat_costs_the_whole_trace`, which fails without the fix.
