# Fixes of the tree that were kept aside

| Fix | Now |
|---|---|
| [Two broken links](two-broken-links.md), and no accusation as a cut heals | Carried over |
| [The starter restores the clock](a-clock-that-outlives-its-starter.md), and a reading that only a paused agent has | Carried over |
| [Rare seeds](rare-seeds.md): the ring's times of a death, ticks after a gap, a segment without ticks, ticks that are tried again and again | Carried over |
| [A tail in a full ring](tail-in-a-full-ring.md), and a leaf that hears of an end first | Carried over, so that rings of release 1.4.0 are still read |
| [A stopping aggregator waits for late agents](bugs/sigterm_in_a_rest_saves_old_steps.md) | Carried over |
| A root that holds a lost host's rows does not step down | Written again: [tiles stay where they are](only-copies.md) |
| The checker's excuse for ticks up to an unseen death (`end_stretch`) | Not needed: it hid [a bug](bugs/unseen_death_erases_the_hang_before_it.md) |
| The checker's wider `may_be_cut_short` and `find_places` | Not carried over |
| Its `has_equal_steps` | Carried over. A rank that hangs before its first step was excused as a server, but not if the job was killed seconds later. A review found the new rule slightly looser. The old one fails seed 865, in which no step is whole, so that only ticks can save anything. Release 1.4.0 cuts ticks there too, but of 80 ms, and this one of 5.12 s |
| Four looks a beat at a rank in a long call, where the kernel cannot time deaths | Left out. It would narrow the range of such a death from 1.3 s to 0.3 s, at four times the wake-ups. The trace states that range, and the death lies within it |
| Drafts of rows that wait for names | Left out. They served a bound of 3 s that was never promised, with some 400 lines and an unmeasured cost to the program. A lost host takes up to 5 s of such rows, as the manual says |
| Heirs outside the leaf's rack | [Done](bugs/host_lost_with_its_leaf_takes_the_block.md), where Slurm tells the racks |
| Fewer control messages while a rack is cut off | Not needed: it mends no wrong result |
