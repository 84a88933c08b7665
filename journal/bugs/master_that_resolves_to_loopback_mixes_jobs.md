# Two jobs were refused if a master's name stood for a loopback address

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** Two torchrun jobs with `--master-addr $(hostname -f)` got no trace on hosts with Debian's `127.0.1.1`.

**Cause** The coordinator found no host for that address, and different commands no longer counted.

**Fix** A name whose addresses are no host's goes by its first part. Where the host is still unknown, different
spellings part launches if the steps or the commands differ too.

**Test** `launch/master_that_resolves_to_loopback_mixes_jobs`.
