# Teams that were done earlier than the slowest were "outside any region"

**Found by** The oracle.

**How it showed** A fifth of a run without untimed code was booked so, and the saving of dealing work out was cut from 6.0 s to 0.3 s to fit the
imbalance.

**Cause** The clock follows the slowest team, and all that the mean rank had not recorded counted as untimed.

**Fix** Where the waits show such teams, what their work alone explains of that is time after finishing.

**Test** `Answers.ATeamThatIsDoneEarlierIsNotOutsideAnyRegion`, and seed 9400849 in `tests/test_oracle.py`.
