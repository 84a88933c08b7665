# After a restore, a restarted root waits for a host that was given back

**Found by** the journal of [the first fix](restored_run_waits_for_a_host_given_back.md).

**How it showed** A rank ended after a backup, and its host left. The stores were restored, and the aggregator
restarted. All later steps of the other rank became a `missing` gap.

**Cause** Only the lost records and the aggregators' memory knew of that end.

**Fix** Agents remember the latest roll too. Their rows say which one they have, so it crosses a link only when the other
end lacks it. A root that misses ranks after an `out_of_reach` gap asks the aggregators for it, and lists the lost ends
in a record without steps. That record comes after the gap, since a root cannot know whether a roll is still on its way.

A first version sent the roll with any message that followed an unanswered one. It failed one run in two, when the new
leaf's very first answer was a whole credit.

A restart of every agent and aggregator was [mended later](restore_with_no_role_left_waits_for_a_host.md).

**Test** `tests/bugs/stores/restarted_root_waits_for_a_host_given_back.py` for a death, and
`tests/bugs/stores/restored_run_with_a_new_root_waits_for_a_host.py` for a finish.
