# Giving back a host that had finished one step ahead lost the rest of the run

**Found by** an independent test of the core.

**How it showed** With no failure, 40 of 320 turns were saved. The other ranks had gone on to output without steps.

**Cause** The host's last step never became whole. When the run later turned to ticks, its agent had gone.

**Fix** The run turns to ticks while that agent is still there, if for 2 s a rank has marked no step at all, or has made calls for ten
times its longest step. A rank that is merely slow keeps its steps. If ticks are needed only after the agent has gone,
[the gap ends where its ranks did](drained_hosts_leaf_is_lost.md).

**Test** `ends/change_to_ticks_drops_a_drained_hosts_steps`, which fails before the fix;
`ScheduleChooserTest.TicksSaveALeavingHostsLeadOnlyIfOthersEndNoStepsAndItCanResend`.
