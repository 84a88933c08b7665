# Sentences and captions that did not fit their facts

**Found by** Independent tests of the report and the viewer, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Time that was exactly tokens times a cost was "Stalls", with advice to look for a daemon | Stalls on changing ranks were not held against the counts | If the counts rise with them, they are "Bursts of work" | `test_time_that_follows_widely_varying_counts_is_no_daemon` |
| A rank that is slower for each unit was "Overloaded" | The title went by the kind alone | It is "Slower" | `test_a_rank_that_is_slower_for_each_unit_is_not_called_overloaded` |
| A host with twice the cells got "Times alone cannot tell" in the slower component of a coupled run | The slow group's finding named all its peers, which left none to compare with | That finding sets no rank apart | `test_a_heavy_host_in_the_slower_component_has_more_work` |
| Four stalls on a constant load were "It got better around step 121" | A change passed if it held with the spikes or without them | It must hold without them | `test_a_few_stalls_on_a_constant_load_are_no_lasting_change` |
| A spell that began at once at step 230 "began to grow around step 144" | The end of another cause made a slight climb against the peers | A climb must reach a tenth of the spell | `report/slow_hosts_in_turn_are_moving_load` |
| One rank died and five finished: "interrupted before its processes finished" | The sentence went by the run's state alone | It counts both | `Unseen.ARunThatOutlivedADeathSaysHowManyFinished` |
| The viewer said "held up" while steps arrived, after a rank that was far ahead had died | A death counted until later steps were saved | Only a stop or a long stay counts, and the death is shown at once | `Details.ADeathAloneHoldsNoLiveRunUp` |
| A hang had three lengths on one page | Two were unnamed sums from an earlier note | The page says so | None |
| A damaged count read "cannot read steps 192-255", whose times were drawn | The message named no section | It says "the counts in steps" | `test_damage_to_a_count_is_told_as_that` |
| "After the step's ten slowest" was of another step than the one in view | The caption did not name the step | It does | `test_one_step_in_order_of_slowness_begins_with_its_exact_ten` |
| Beside a rank with ten times the count, a slow rank was blank in the time for each unit | A count had to be ten times its error | Three times, at which a rank that is twice as slow still lies above every sound one. Beside 17 times the count it is blank again | `test_a_slow_rank_stands_out_beside_one_with_ten_times_the_count` |
| Counts that differ by millions were all "123.5 billion, exact" | Four digits were shown | Six are, and they are called rounded | `test_a_large_count_has_six_digits_and_is_not_called_exact` |
| After a choice in a menu, the next key changed that choice | The menu kept the focus | It gives it up, unless it is being browsed with keys | `test_a_menu_gives_the_keys_back_after_a_choice` |
