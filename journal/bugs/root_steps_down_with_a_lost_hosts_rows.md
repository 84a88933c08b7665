# A sound root steps down with the only copy of a lost host's rows

**Found by** an independent test of the core, by a model.

**How it showed** A host with one of two ranks and two of four aggregators was lost after 50 steps. None was saved. With
one of four aggregators there, 47 to 49 were.

**Cause** `Root::is_isolated` holds once the lost ranks are silent, after 3.5 s, and `Election::lead` steps down 0.5 s
later. The whole steps would be saved only after 6 s. The root's neighbour wins, the tile goes with the root, and
`OwnedNodes::reassign` (`src/tree/owned_nodes.cc`) drops the only copy of the lost host's rows.

**Fix** A neighbour [leaves the turn to others](neighbours_pass_the_root_back_and_forth.md), and no tile leaves a working aggregator in a failover.

**Test** `tests/bugs/failover/root_steps_down_with_a_lost_hosts_rows.py`.
