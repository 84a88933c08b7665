# The interim trace lacked the last seconds

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** It had 129 to 142 of 180 whole steps.

**Cause** The coordinator asked the root to save them only on a calm launch's long beat.

**Fix** After the 15 s it asks twice a second for three beats, and then copies. Asking in the last 3 s instead still
left out up to 2.7 s, since rows and word of them each travel on a beat.

**Test** `signals/interim_trace_lacks_whole_steps`.
