# A master's name that only the ranks' hosts knew split one job, or got two refused

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** One torchrun job whose hosts had different commands became two launches without a step. Two jobs with
one id, port and command got no trace.

**Cause** Only the coordinator looked names up. Where it could not, the commands decided.

**Fix** Each host looks up its own ranks' master, which they must be able to reach, and tells the addresses with its
rings. They count where the coordinator finds no host for the name.

**Cost** One question to the name server from each host of a launch that has a master.

**Test** `launch/unknown_name_of_a_master_splits_its_job`, `launch/torchruns_with_unknown_masters_are_refused`, and
`ARanksOwnHostTellsWhatAnUnknownNameStandsFor`.
