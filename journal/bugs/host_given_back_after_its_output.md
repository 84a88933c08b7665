# Giving back a host that had finished its output lost the rest of the run

**Found by** an independent test of the core.

**How it showed** All after the last common step was a `missing` gap.

**Cause** Its ranks' last time was in no whole step, so the flush saved nothing. The later change to ticks asked for the rows of
an agent that had gone.

**Fix** A stopping agent asks for ticks after 2 s, if all the steps that such a rank marked are settled and its last time is
not. The run returns to steps if the others go on with them. A rank that is ahead by marked steps causes no change, since ticks
would hide who is slow; its rows stay in its leaf, [unless the others end no steps](change_to_ticks_drops_a_drained_hosts_steps.md).

That change first dropped the rows that another stopped agent had left in a leaf (`second_host_given_back_drops_the_firsts_rows`), and a
later one dropped its own (`host_given_back_in_anothers_outage`). A stopping agent now says where its ended ranks' rows end. Ticks keep their
length until those are saved, and a tail causes no change before.

**Test** Those two scripts; `ScheduleChooserTest.DropsNoRowsThatAStoppedAgentHasLeftInALeaf`; `ends/host_given_back_after_its_output`.
