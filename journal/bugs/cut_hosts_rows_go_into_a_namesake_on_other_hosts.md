# A cut-off host's rows were saved in a namesake on other hosts

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** The second of two launches of one name had a cut-off host's rows of the first.

**Cause** Both were the first of that name on their hosts, and began within 10 s.

**Fix** Under a name that may repeat, rows that had ended before the launch began do not fit.

**Test** `launch/cut_hosts_rows_go_into_a_namesake_on_other_hosts`.
