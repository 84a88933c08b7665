# Launch on a silent host vanishes

**Found by** An independent test of `laggard run`, by a model.

**How it showed** A launch whose hosts are out of the coordinator's hearing until a few seconds after the command's end
vanishes: no trace, no kept rows and no word of it. `run` waits 3 s for the host, reports a good job and returns, which
ends the batch job and kills the host's supervisor.

**Cause** If all known launches were verified, `run` waited for no host, not even one that had never given its last
hello.

**Fix** It waits for those too, names them, and traces any launch that they then tell of. See [silent
hosts](../silent-hosts.md).

**Test** `launch/launch_on_a_silent_host_vanishes`, which fails without the fix.
