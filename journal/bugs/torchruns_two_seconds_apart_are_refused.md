# Torchruns two seconds apart are refused

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** Two torchrun jobs get no trace, though they have hosts and Slurm steps of their own and start 2 s
apart.

**Cause** Namesakes were told apart by their masters alone, and `localhost` tells nothing.

**Fix** Their steps of Slurm tell them apart too. No release had this bug.

**Test** `launch/torchruns_two_seconds_apart_are_refused`.
