# A stall of 3 s was left out as output, because it hit an output step

**Found by** An independent test of the operator's tools.

**How it showed** "No stragglers", though that output usually takes 250 ms.

**Cause** Every episode of a periodic series was set aside, whatever its size.

**Fix** One with over three times the usual excess of its series is listed.

**Test** `tests/bugs/report/slow_checkpoint_hidden_as_periodic.py`.
