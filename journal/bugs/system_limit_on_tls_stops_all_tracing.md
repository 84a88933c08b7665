# System limit on TLS stops all tracing

**Found by** An independent test of salvage, by a model.

**How it showed** Where OpenSSL's configuration has `MaxProtocol = TLSv1.2`, nothing is traced, and no message names
that cause.

**Cause** Only the least version of TLS was set, so the system's greatest stayed below it.

**Fix** Both are set to 1.3.

**Test** `launch/system_limit_on_tls_stops_all_tracing`, which fails without the fix.
