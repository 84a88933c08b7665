# Bugs

Each file has one bug: who found it, how it showed, its cause, its fix with what failed on the way, and its test.
Most have a script of the same name in [tests/bugs](../../tests/bugs/README.md).

## Still open

- [added_times_of_several_regions_share_a_limit](added_times_of_several_regions_share_a_limit.md): Added times of several regions share one limit.
- [calls_sleep_while_pages_move](calls_sleep_while_pages_move.md): A recording call sleeps while the kernel moves the pages that it touches.
- [cold_calls_over_10_us](cold_calls_over_10_us.md): Recording calls take over 10 µs once the program's work has emptied the caches.
- [cut_ring_kills_program](cut_ring_kills_program.md): Cutting a ring's file short kills the program with SIGBUS.
- [diff_in_ticks_takes_periodic_output_for_noise](diff_in_ticks_takes_periodic_output_for_noise.md): In ticks, `diff` takes a program's periodic output for noise, and misses a real gain.
- [diff_on_a_busy_machine](diff_on_a_busy_machine.md): `diff` calls equal programs faster or slower on a busy machine.
- [dlsym_finds_a_private_mpi](dlsym_finds_a_private_mpi.md): `dlsym(RTLD_DEFAULT)` finds the calls of an MPI that a module has loaded privately.
- [drivers_function_takes_all_time](drivers_function_takes_all_time.md): A driver's function takes all of an installed Python program's time.
- [early_plug_in_takes_a_failure_for_a_finish](early_plug_in_takes_a_failure_for_a_finish.md): A plug-in that began before `main` takes `exit(1)` for a finish.
- [error_takes_in_own_regions](error_takes_in_own_regions.md): A function's error takes in the program's own regions.
- [estimates_that_miss](estimates_that_miss.md): Some drawn programs get a false statement, mostly a saving that is off by over twofold.
- [failed_rank_that_goes_on_at_once_is_shifted](failed_rank_that_goes_on_at_once_is_shifted.md): A rank whose case fails, and that goes on at once, is saved in the wrong cases.
- [false_words_on_runs_with_mishaps](false_words_on_runs_with_mishaps.md): Runs that hang, die or have irregular neighbours get false sentences.
- [five_seconds_on_slow_or_starved_hosts](five_seconds_on_slow_or_starved_hosts.md): Saving took over 5 s to resume where links open slowly or cores are starved.
- [fresh_seeds_that_fail](fresh_seeds_that_fail.md): Fresh seeds of the simulation that still fail.
- [host_lost_with_its_leaf_takes_the_block](host_lost_with_its_leaf_takes_the_block.md): A host that is lost with its leaf takes the whole unsaved block.
- [lost_host_dates_an_earlier_death_too_late](lost_host_dates_an_earlier_death_too_late.md): A rank that died before its host was lost can get too late a time of death.
- [step_after_the_way_back_is_no_part_of_a_life](step_after_the_way_back_is_no_part_of_a_life.md): A step just after the way back from ticks fails the check of a rank that has finished.
- [silent_store_holds_up_the_start](silent_store_holds_up_the_start.md): A store's host that never answers keeps all rows on their hosts for 15 s.
- [host_lost_with_no_unsaved_row_is_unknown_to_close](host_lost_with_no_unsaved_row_is_unknown_to_close.md): A host that is lost with no unsaved row is unknown to `close`.
- [host_outlives_its_stores](host_outlives_its_stores.md): A `laggard host` was once found alive 40 minutes after its stores had gone.
- [host_that_returns_after_a_deadline_fills_no_gap](host_that_returns_after_a_deadline_fills_no_gap.md): A host that returns after a deadline fills no gap.
- [hung_wrapper_for_other_hosts](hung_wrapper_for_other_hosts.md): A wrapper that hung on `--version` held back a command with other hosts for 30 s.
- [late_aggregators_never_find_a_sealed_run](late_aggregators_never_find_a_sealed_run.md): Late aggregators never find a run that is all sealed.
- [launch_numbers_can_swap](launch_numbers_can_swap.md): Two launches that begin together can get each other's numbers.
- [least_trace_passes_90_percent](least_trace_passes_90_percent.md): A run of the planned length can take more than 90% of a tiny budget.
- [lost_host_in_a_rest](lost_host_in_a_rest.md): A lost host took up to 10 s of every rank's steps with it.
- [lost_host_takes_its_lead_over_a_long_step](lost_host_takes_its_lead_over_a_long_step.md): A lost host took all that it was over 128 steps ahead.
- [mpi_step_variable_is_ignored_in_fortran](mpi_step_variable_is_ignored_in_fortran.md): LAGGARD_MPI_STEP is ignored in Fortran.
- [own_stores_share_one_disk](own_stores_share_one_disk.md): A job's own stores and its trace file are only as safe as one file system.
- [passing_threads_cost_over_1_percent](passing_threads_cost_over_1_percent.md): Threads that last one step made the tracer take over 1% of a core.
- [paths_merge_before_the_first_look](paths_merge_before_the_first_look.md): Until the agent's first look, paths with one instruction and depth are one.
- [polling_loses_over_1_percent](polling_loses_over_1_percent.md): A program that polls between tiny pieces of work loses far more than 1%.
- [programs_with_their_own_books](programs_with_their_own_books.md): Some seeded programs' traces still differ from their own books.
- [restart_with_one_down](restart_with_one_down.md): With one store down, restarting another stops saving.
- [rings_fill_while_links_reopen](rings_fill_while_links_reopen.md): An outage that ends a second before the rings are full can still overflow them.
- [run_stays_open_after_its_last_hosts](run_stays_open_after_its_last_hosts.md): A run that was started by hand stays open once its last hosts are lost.
- [same_nameless_launches_on_hosts_are_refused](same_nameless_launches_on_hosts_are_refused.md): Two nameless launches of one command that overlap on several hosts are refused.
- [script_cannot_signal_its_own_group](script_cannot_signal_its_own_group.md): Under `run`, a script's `kill -- -$$` finds no group.
- [scripts_sanitizer_options_abort_program](scripts_sanitizer_options_abort_program.md): A sanitized program with its own default options aborts if its script replaces `ASAN_OPTIONS`.
- [second_hang_waits_in_a_tight_budget](second_hang_waits_in_a_tight_budget.md): In a tight budget, a hang can be saved later than after 6 s.
- [short_outage_makes_ticks_of_minutes](short_outage_makes_ticks_of_minutes.md): With small rings, a short outage makes a tick of minutes.
- [short_stops_lose_their_name](short_stops_lose_their_name.md): A short stop of a rank is a stall with no reason.
- [signal_for_run_alone_is_late_or_lost](signal_for_run_alone_is_late_or_lost.md): A signal for `run` alone comes 0.1 s late, and SIGKILL or SIGSTOP not at all.
- [slowed_function_gets_less](slowed_function_gets_less.md): A small function that grows for some seconds can get well under its added time.
- [stalls_on_a_mesh_cost_more_than_up_to](stalls_on_a_mesh_cost_more_than_up_to.md): Stalls on an unstructured mesh cost more than the report's "up to".
- [stall_after_a_set_up_goes_unnamed](stall_after_a_set_up_goes_unnamed.md): A stall after a set-up goes unnamed.
- [steps_lose_their_bound](steps_lose_their_bound.md): With 25% noise, single steps do not stay within 2% in 1 GB.
- [tracer_makes_a_removed_folder_again](tracer_makes_a_removed_folder_again.md): The tracer makes a folder again that the job has removed.
- [tracer_uses_up_the_process_limit](tracer_uses_up_the_process_limit.md): The tracer's processes count towards the user's `ulimit -u`.
- [turns_with_no_queue_go_unnamed](turns_with_no_queue_go_unnamed.md): Turns in every step get no finding if no wait shows their queue.
- [two_disks_lost](two_disks_lost.md): Saved windows vanish when a second disk is lost before the first has recovered.
- [two_launches_mix](two_launches_mix.md): Two nameless launches that each lack a rank are mixed in one trace.
- [unmodified_lammps_loses_over_1_percent](unmodified_lammps_loses_over_1_percent.md): An unmodified LAMMPS loses a little over 1%.

## Saved data: stores, `close` and salvage

- [absent_folder_makes_a_store_forget_segments](absent_folder_makes_a_store_forget_segments.md): A folder that is away for a moment makes a store forget segments.
- [agent_exits_0_with_its_rows_nowhere](agent_exits_0_with_its_rows_nowhere.md): An agent whose rows are neither on the stores nor on disk exits with 0, which tells the operator that the host may go.
- [agents_use_up_the_stores_descriptors](agents_use_up_the_stores_descriptors.md): Agents that have sealed rows can use up the stores' descriptors.
- [aggregators_ignore_a_file_with_one_bad_bit](aggregators_ignore_a_file_with_one_bad_bit.md): One bad bit in a host's file of rows makes all later steps of the run a gap, and the aggregator logs no warning.
- [all_stores_out_leaves_no_trace_file](all_stores_out_leaves_no_trace_file.md): With all long-lived stores out of reach, a job got no file.
- [backups_copied_back_in_place_are_unmarked](backups_copied_back_in_place_are_unmarked.md): Backups that were copied back into the stores' own folders were restored without a mark.
- [backups_from_before_two_replacements_never_serve](backups_from_before_two_replacements_never_serve.md): Backups from before two replacements do not restore the stores.
- [bad_sector_in_log_blames_sound_records](bad_sector_in_log_blames_sound_records.md): One unreadable sector of a log was told as 198 repaired records.
- [bad_sector_keeps_cluster_down](bad_sector_keeps_cluster_down.md): One unreadable sector of a state file kept all stores down.
- [bad_sectors_in_state_and_log_keep_store_down](bad_sectors_in_state_and_log_keep_store_down.md): Bad sectors in both files of one run kept a store down for good.
- [brief_read_error_becomes_a_final_gap](brief_read_error_becomes_a_final_gap.md): Reads of a sound file of kept rows fail for a moment in salvage. The steps become a gap for good, with status 0 and no warning.
- [close_at_the_jobs_out_passes_for_its_trace](close_at_the_jobs_out_passes_for_its_trace.md): A file that `close` wrote at a job's `--out` passed for its trace.
- [close_drops_a_given_folder_of_another_owner](close_drops_a_given_folder_of_another_owner.md): `close --rows A --rows B` ignores the readable folder B if the caller owns A and not B, and says that rows "have not come".
- [close_drops_segments_on_slow_disks](close_drops_segments_on_slow_disks.md): `close` ends a run for good without the rows that its hosts sealed on the stores, if fetching them stalls for 2 s.
- [close_ends_a_live_job_after_an_outage](close_ends_a_live_job_after_an_outage.md): `close` ends a live job just after an outage of the stores.
- [close_fails_to_fetch_from_one_store](close_fails_to_fetch_from_one_store.md): `close --out` exits with 1 as it fetches a closed run from the one store that is left, if that holds a segment of it.
- [close_gives_a_job_its_namesakes_rows](close_gives_a_job_its_namesakes_rows.md): `close` makes a trace of an earlier job's rows for a later job of that name, though it is given that job's own file.
- [close_if_any_ignores_late_segments](close_if_any_ignores_late_segments.md): `close --rows --if-any` leaves out segments that came after an earlier `close`.
- [close_if_any_marks_no_lacking_rows](close_if_any_marks_no_lacking_rows.md): `close --rows --if-any` ends a run that lacks rows with no mark.
- [close_killed_before_its_end_drops_late_rows](close_killed_before_its_end_drops_late_rows.md): A `close` that was killed before its end cost the rows that came later.
- [close_never_asks_the_third_store_for_a_segment](close_never_asks_the_third_store_for_a_segment.md): `close` ends a run for good without any of its sealed rows, though a serving store has sound copies of them all.
- [close_on_full_stores_blames_a_live_root](close_on_full_stores_blames_a_live_root.md): On full stores, `close` said that a killed run was still being recorded.
- [close_rows_drops_saved_windows](close_rows_drops_saved_windows.md): `close --rows` turned saved windows into a gap, without a word.
- [close_rows_gives_another_jobs_trace](close_rows_gives_another_jobs_trace.md): `close --rows` wrote another job's trace.
- [close_rows_in_ticks_trusts_old_backups](close_rows_in_ticks_trusts_old_backups.md): `close --rows` trusted old backups, in ticks or once they were restored.
- [close_rows_invents_time_for_killed_ranks](close_rows_invents_time_for_killed_ranks.md): Ranks that were killed in a container went on getting ticks.
- [close_run_flag_ignored_with_data](close_run_flag_ignored_with_data.md): `close --run NAME --data` ignored the name.
- [close_takes_running_ranks_rows_for_their_last](close_takes_running_ranks_rows_for_their_last.md): After a plain `close`, `close --rows` can no longer add a host's last rows, if its rank was once sealed as it ran.
- [close_trusts_a_recovering_stores_list_of_segments](close_trusts_a_recovering_stores_list_of_segments.md): `close` ends a run for good without its sealed rows, on the word of a store that has not yet copied its segments.
- [close_trusts_a_retired_folder](close_trusts_a_retired_folder.md): `close --data` counted a replaced store's old folder as a witness.
- [close_waits_a_minute_for_a_root_that_is_back](close_waits_a_minute_for_a_root_that_is_back.md): `close` waits a minute before it refuses a run whose root came back.
- [close_with_an_earlier_attempts_rows_destroys_the_runs_own](close_with_an_earlier_attempts_rows_destroys_the_runs_own.md): `close --rows` with an earlier attempt's files ends the run and has its segments deleted.
- [close_with_the_jobs_file_ends_a_live_job](close_with_the_jobs_file_ends_a_live_job.md): Just after an outage of the stores, `close` with a job's own cluster file still ends that live job for good.
- [closed_job_goes_on_untraced_in_silence](closed_job_goes_on_untraced_in_silence.md): A suspended job that was closed lost its later steps in silence.
- [damaged_first_record_stops_kept_rows](damaged_first_record_stops_kept_rows.md): One bad bit in the only folder's first record kept `close --rows` from saving any rows.
- [damaged_names_in_kept_rows_pass_for_whole](damaged_names_in_kept_rows_pass_for_whole.md): Damage to the files that name a program's code gave kept rows wrong names.
- [damaged_ring_header_drops_all_kept_rows](damaged_ring_header_drops_all_kept_rows.md): One bad bit in a kept ring's header dropped all kept rows in silence.
- [deadline_frees_rows_of_a_host_that_stays_away](deadline_frees_rows_of_a_host_that_stays_away.md): A deadline freed the rows for a host that stayed away until the run's end.
- [doubt_about_a_segment_outlasts_the_rings](doubt_about_a_segment_outlasts_the_rings.md): An aggregator that starts 3 s late costs steps, though the rings last 10 s, if a host was given back meanwhile.
- [emptied_store_waits_a_minute_for_moved_peers](emptied_store_waits_a_minute_for_moved_peers.md): An emptied store waits up to a minute for peers that were replaced.
- [end_seen_then_not](end_seen_then_not.md): One reader saw a run's end, and the next did not.
- [failed_file_calls_cost_close_its_rows](failed_file_calls_cost_close_its_rows.md): A few failed file calls made `close` leave out the sealed rows in silence.
- [file_from_rows_alone](file_from_rows_alone.md): A file from kept rows alone had the wrong date, and said too much about its first gap.
- [file_that_never_opens_keeps_its_store_down](file_that_never_opens_keeps_its_store_down.md): One run's file that never opens keeps its store from starting.
- [finish_in_lost_steps_is_dated_at_their_end](finish_in_lost_steps_is_dated_at_their_end.md): A finish in steps that two lost disks took along was dated at their end.
- [folder_without_the_run_stops_salvage](folder_without_the_run_stops_salvage.md): A folder that never had the run kept `close` from passing a damaged record.
- [follower_hangs_after_a_restore](follower_hangs_after_a_restore.md): A follower hangs after a restore.
- [follower_outlives_a_restore](follower_outlives_a_restore.md): A follower that had read past the stores' backups waited for ever after their restore.
- [foreign_folder_among_a_jobs_own](foreign_folder_among_a_jobs_own.md): One foreign folder among a job's own kept it from writing any trace.
- [foreign_spare_folder_stops_salvage](foreign_spare_folder_stops_salvage.md): Another user's folder was taken for kept rows.
- [forked_child_keeps_an_unseen_rank_alive](forked_child_keeps_an_unseen_rank_alive.md): A forked child keeps a killed rank alive, where the tracer cannot see it.
- [full_disk_is_blamed_on_peers_segments](full_disk_is_blamed_on_peers_segments.md): A store whose disk has no room for a segment stays `recovering` for good after a restart, and never says why.
- [full_stores_leave_no_trace_file](full_stores_leave_no_trace_file.md): Full long-lived stores left a job without its file.
- [gossip_starves_recovery_on_thin_links](gossip_starves_recovery_on_thin_links.md): Gossip about thousands of runs kept a store from recovering over thin links.
- [half_copied_rows_end_the_run](half_copied_rows_end_the_run.md): Rows that were still being copied ended the run on the stores for good.
- [hanging_rows_disk_holds_the_agent](hanging_rows_disk_holds_the_agent.md): A hanging disk for `--rows` keeps a stopped agent from leaving.
- [hung_file_system_keeps_no_rows_anywhere](hung_file_system_keeps_no_rows_anywhere.md): If the job's file system hangs at the end, no host keeps its rows anywhere, though each has a sound temporary folder.
- [hung_log_is_hidden_by_other_runs](hung_log_is_hidden_by_other_runs.md): A log that hangs is not shown while another run saves.
- [hung_reads_leave_status_content](hung_reads_leave_status_content.md): Reads that hang showed in neither `runs` nor `status`.
- [hung_segments_leave_status_content](hung_segments_leave_status_content.md): Disks that hang on segments show in neither `runs` nor `status`.
- [hung_stores_hold_up_a_jobs_tracer](hung_stores_hold_up_a_jobs_tracer.md): If the disks of the long-lived stores hang, a short job gets no trace at all, and a longer one loses steps.
- [interrupted_close_leaves_its_copies](interrupted_close_leaves_its_copies.md): An interrupted `close` left its copies beside the trace.
- [job_array_is_turned_away_by_sound_stores](job_array_is_turned_away_by_sound_stores.md): Most jobs of an array that share one `--run` are not saved on the long-lived stores, though all three are serving.
- [keeping_rows_trips_over_a_draft](keeping_rows_trips_over_a_draft.md): A host's rows missed the shared disk if a file vanished during their copy.
- [lagging_store_turns_saved_steps_into_gaps](lagging_store_turns_saved_steps_into_gaps.md): With two long-lived stores out, `run` copied the third however far behind it was.
- [late_mount_lets_a_job_write_over_a_run](late_mount_lets_a_job_write_over_a_run.md): Stores that start before their disks are mounted let a later job write over a saved run.
- [late_rows_are_lost](late_rows_are_lost.md): Rows that came after a run's end on long-lived stores were lost.
- [later_job_deletes_a_sealed_run](later_job_deletes_a_sealed_run.md): A later job takes the name of a run that has only segments, and its end deletes them.
- [later_run_sweeps_kept_rows_away](later_run_sweeps_kept_rows_away.md): A later run deleted rows that were kept in shared memory.
- [listings_lose_their_output_in_silence](listings_lose_their_output_in_silence.md): `runs` and `status` exited with 0 when their output could not be written.
- [live_backup_commits_a_lost_vote](live_backup_commits_a_lost_vote.md): A folder copied during a change of root committed a vote that was never chosen.
- [live_backup_drops_its_last_saved_block](live_backup_drops_its_last_saved_block.md): A backup of running stores lost a block that was saved before it began.
- [long_run_unreadable_on_slow_file_system](long_run_unreadable_on_slow_file_system.md): A long run could not be read from stores on a slow file system.
- [lost_disk_returns_after_the_close](lost_disk_returns_after_the_close.md): A lost disk that came back after its run had gone on made the run unreadable.
- [lost_disk_returns_to_a_run_begun_anew](lost_disk_returns_to_a_run_begun_anew.md): A lost disk that came back made a run unreadable, if the third store had never heard of it.
- [lost_hosts_gap_is_never_marked](lost_hosts_gap_is_never_marked.md): A lost host's gap is never marked.
- [lost_hosts_gap_names_every_rank](lost_hosts_gap_names_every_rank.md): Under `laggard run`, the gap that a lost host leaves names every rank of the job as missing.
- [moved_aggregator_refuses_a_late_ranks_segment](moved_aggregator_refuses_a_late_ranks_segment.md): Moved aggregator refuses a late ranks segment.
- [moved_aggregator_refuses_the_runs_own_segment](moved_aggregator_refuses_the_runs_own_segment.md): An aggregator that is first started at another address than planned refuses the run's own sealed rows, and they are lost.
- [moved_stores_leave_no_trace_file](moved_stores_leave_no_trace_file.md): A job whose three stores had all moved got no file.
- [new_folder_of_rows_is_not_synced](new_folder_of_rows_is_not_synced.md): An agent's new folder of rows is not synced.
- [new_run_takes_old_segments_from_the_stores](new_run_takes_old_segments_from_the_stores.md): A new run is saved with an earlier attempt's rows from the stores, and ended at once. Its own ranks are not traced.
- [new_schedule_gives_up_a_slow_segment](new_schedule_gives_up_a_slow_segment.md): A new schedule gives up the rows of a segment that is slow to come.
- [old_close_ends_a_new_run_without_its_segments](old_close_ends_a_new_run_without_its_segments.md): `close` of release 1.3 ends a run of format 4 without the rows that its hosts sealed, and no later `close` gets them.
- [old_folder_brings_back_removed_run](old_folder_brings_back_removed_run.md): A restored folder wrecked a newer run that had a removed run's name.
- [old_job_cannot_fail_over](old_job_cannot_fail_over.md): A job of release 1.0 could not replace a silent root on later stores.
- [one_bad_bit_drops_all_sealed_rows_in_silence](one_bad_bit_drops_all_sealed_rows_in_silence.md): One bad bit in a segment makes `close --data` leave out every sealed step of every rank, with status 0 and no word.
- [one_bad_bit_in_the_last_folder_gives_no_trace](one_bad_bit_in_the_last_folder_gives_no_trace.md): One damaged record in the only folder gave no trace at all.
- [one_failed_stat_ends_a_starting_store](one_failed_stat_ends_a_starting_store.md): One failed `stat` ends a starting store.
- [one_stale_folder_passes_for_the_whole](one_stale_folder_passes_for_the_whole.md): Without a shared disk, `run` took one stale folder for the whole run.
- [one_store_and_two_in_the_manual](one_store_and_two_in_the_manual.md): The manual contradicted itself on what one store can do, and what its loss costs.
- [one_uncopyable_record_keeps_stores_recovering](one_uncopyable_record_keeps_stores_recovering.md): One record without a sound copy made `status` say that nothing could be saved.
- [out_of_reach_ticks_blame_the_rings](out_of_reach_ticks_blame_the_rings.md): Ticks that only unreachable stores had were cut out, or blamed on the rings.
- [oversized_segment_is_silently_kept_in_memory](oversized_segment_is_silently_kept_in_memory.md): A finished rank with over 128 MiB unsaved is "sealed", but its segment goes to no store and no disk, and nothing says so.
- [partial_copy_beside_whole_rows_makes_a_gap](partial_copy_beside_whole_rows_makes_a_gap.md): A partial copy of a host's rows spoilt the whole one beside it.
- [printed_command_finds_its_out_taken](printed_command_finds_its_out_taken.md): The command that `run` printed refused, because the tracer had written its `--out` meanwhile.
- [read_errors_at_a_start_erase_all_runs](read_errors_at_a_start_erase_all_runs.md): Read errors as the stores start make every run vanish, and a later job writes over it.
- [reader_stays_with_the_slow_store](reader_stays_with_the_slow_store.md): A reader stayed with the one slow store.
- [refused_segment_keeps_a_store_recovering](refused_segment_keeps_a_store_recovering.md): A store that has refused a segment for the logs' sake stays `recovering` after a restart, on a nearly empty disk.
- [removed_lock_file_stops_saving](removed_lock_file_stops_saving.md): A removed lock file stops saving.
- [repaired_host_cannot_replace_another_store](repaired_host_cannot_replace_another_store.md): A host whose store was replaced cannot replace another store.
- [replacement_retires_the_only_holder](replacement_retires_the_only_holder.md): A replacement retires a sound store while another recovers from it.
- [replacement_skips_a_segment_after_a_read_error](replacement_skips_a_segment_after_a_read_error.md): A replacement leaves out the segments that its peer fails to read for a moment.
- [restart_after_a_restore_forgets_the_loss](restart_after_a_restore_forgets_the_loss.md): A restart soon after a restore forgets that open runs lack windows.
- [restarted_root_waits_for_a_host_given_back](restarted_root_waits_for_a_host_given_back.md): After a restore, a restarted root waits for a host that was given back.
- [restore_at_a_restart_takes_a_reserved_name](restore_at_a_restart_takes_a_reserved_name.md): At a restart of all three stores, a backup brought a removed run back under a reserved name.
- [restore_takes_a_reserved_name](restore_takes_a_reserved_name.md): A restored folder took the name that a live job had reserved.
- [restore_with_no_role_left_waits_for_a_host](restore_with_no_role_left_waits_for_a_host.md): After a restore, a job whose roles all restart waits for a host that was given back.
- [restore_with_restarted_roles_blames_the_rings](restore_with_restarted_roles_blames_the_rings.md): After a restore, restarted roles blame the rings.
- [restored_backups_of_1_2_are_unmarked](restored_backups_of_1_2_are_unmarked.md): Backups from before the upgrade, or without their roster, were restored without a mark.
- [restored_copy_stops_live_stores](restored_copy_stops_live_stores.md): A trial restore at other addresses made the live stores exit.
- [restored_run_waits_for_a_host_given_back](restored_run_waits_for_a_host_given_back.md): After a restore, a running job waits for a host that was given back.
- [restored_run_with_a_new_root_waits_for_a_host](restored_run_with_a_new_root_waits_for_a_host.md): After a restore, a new root waits for a host whose rank had finished.
- [retry_after_only_a_header_mixes_two_jobs](retry_after_only_a_header_mixes_two_jobs.md): A retry of a job that saved only its header is mixed with that job's sealed rows.
- [retry_deletes_the_rows_of_the_attempt_before](retry_deletes_the_rows_of_the_attempt_before.md): A retry deletes the rows of the attempt before it.
- [retry_with_a_late_host_takes_old_rows](retry_with_a_late_host_takes_old_rows.md): A retry whose host is late takes that host's rows of the attempt before.
- [returning_host_with_a_hung_rank_hands_nothing_over](returning_host_with_a_hung_rank_hands_nothing_over.md): A returning host with a hung rank hands nothing over.
- [root_after_a_close_sends_agents_away](root_after_a_close_sends_agents_away.md): A root that came after a `close` sent the agents away with their rows.
- [rows_are_freed_for_a_gap_that_they_could_fill](rows_are_freed_for_a_gap_that_they_could_fill.md): Rows were freed for a gap that they could have filled.
- [rows_kept_once_lack_later_ranks](rows_kept_once_lack_later_ranks.md): A host keeps its rows only once. A rank that starts there afterwards is in no file, so every step is lost.
- [rows_left_in_shared_memory_cannot_be_closed](rows_left_in_shared_memory_cannot_be_closed.md): With the trace's disk full, the last rows were deleted or of no use.
- [rows_of_1_2_give_sleep_to_all_ranks](rows_of_1_2_give_sleep_to_all_ranks.md): Rows that release 1.2 kept gave every rank one rank's sleep.
- [rows_that_a_root_gave_up_are_ignored](rows_that_a_root_gave_up_are_ignored.md): Kept rows that a root had given up were ignored, and deleted.
- [run_cannot_be_closed_after_two_lost_disks](run_cannot_be_closed_after_two_lost_disks.md): After two lost disks a run could not be closed, or its loss was not marked.
- [run_deletes_rows_that_it_did_not_save](run_deletes_rows_that_it_did_not_save.md): Kept rows became a gap if the agent that read them was held up, and were then deleted.
- [run_deletes_sound_rings_for_a_damaged_copy](run_deletes_sound_rings_for_a_damaged_copy.md): `run` takes a trace made from a damaged file of kept rows for whole, and deletes the sound rings and all kept rows.
- [run_empties_folder_behind_a_link](run_empties_folder_behind_a_link.md): `run` emptied a folder behind another user's link.
- [run_with_only_segments_is_not_found](run_with_only_segments_is_not_found.md): `runs` and `close` deny a run that has only segments.
- [running_ranks_sealed_without_a_clock_are_never_read](running_ranks_sealed_without_a_clock_are_never_read.md): Running ranks that were sealed without the clock are never read.
- [salvage_adds_its_patience_to_the_runs_length](salvage_adds_its_patience_to_the_runs_length.md): Salvage added its own patience to a run's length.
- [salvage_drops_whole_steps_after_a_lost_host](salvage_drops_whole_steps_after_a_lost_host.md): A lost host whose rank had finished takes the whole rest of the run with it, though every later row is on disk.
- [salvage_forgets_who_died_first](salvage_forgets_who_died_first.md): A trace that `run` completes from kept rows does not say who died first, though the agents saw the deaths 4 s apart.
- [salvage_shifts_a_right_calendar_by_rank_0s](salvage_shifts_a_right_calendar_by_rank_0s.md): Salvage shifts a right calendar by rank 0s.
- [sealed_rank_without_ticks_ends_elsewhere](sealed_rank_without_ticks_ends_elsewhere.md): Sealed rank without ticks ends elsewhere.
- [sealed_rows_of_a_run_without_a_record_are_refused](sealed_rows_of_a_run_without_a_record_are_refused.md): A run whose rows are all sealed on the stores gets no trace, if its aggregator died before the first record.
- [sealed_time_after_the_last_step_is_never_read](sealed_time_after_the_last_step_is_never_read.md): Sealed time after the last step is never read.
- [second_close_hides_unread_segments](second_close_hides_unread_segments.md): `close --out` of a closed run says nothing of segments that it cannot read.
- [second_jobs_segments_displace_the_runs_own](second_jobs_segments_displace_the_runs_own.md): `close` ends a run without the rows that its hosts sealed, if a second job was ever started under its name.
- [secret_change_after_replacements](secret_change_after_replacements.md): Changing the secret after two replacements left all stores recovering.
- [segments_fill_a_hidden_quota](segments_fill_a_hidden_quota.md): Segments fill a quota that `df` does not show.
- [segments_fill_the_stores_and_stop_saving](segments_fill_the_stores_and_stop_saving.md): Segments take all the stores' room, so the log cannot grow, so the segments are never settled. Saving stops for good.
- [segments_miss_replaced_stores](segments_miss_replaced_stores.md): Segments reach no store once all three have been replaced.
- [sigterm_in_an_outage_deletes_whole_steps](sigterm_in_an_outage_deletes_whole_steps.md): SIGTERM during a host's outage deleted its whole steps.
- [simulation_loses_moved_stores](simulation_loses_moved_stores.md): A simulation whose three stores had all moved got no file.
- [simulation_on_full_stores_leaves_no_file](simulation_on_full_stores_leaves_no_file.md): A simulation that was stopped on full stores got no file.
- [slow_disk_and_dead_store_unseat_the_root](slow_disk_and_dead_store_unseat_the_root.md): A slow disk and a dead store unseat each root.
- [slow_disks_cannot_close](slow_disks_cannot_close.md): `close` gave up on sound stores with slow disks.
- [slow_link_cannot_read](slow_link_cannot_read.md): Nothing large could be read over a slow link.
- [slow_step_keeps_a_stopping_agent_from_sealing](slow_step_keeps_a_stopping_agent_from_sealing.md): A slow step keeps a stopping agent from sealing.
- [slow_store_delays_the_command](slow_store_delays_the_command.md): One store behind a thin link held a job's command back.
- [snapshot_at_the_jobs_out_hides_the_live_run](snapshot_at_the_jobs_out_hides_the_live_run.md): A backup's trace at a live job's `--out` hid the job from its readers.
- [sound_store_yields_to_its_own_fork](sound_store_yields_to_its_own_fork.md): A sound store sets its log aside after two others were taken for lost.
- [stale_kept_rows_keep_a_whole_run_open](stale_kept_rows_keep_a_whole_run_open.md): Stale kept rows keep a whole run open.
- [stale_reservation_displaces_a_saved_run](stale_reservation_displaces_a_saved_run.md): An ended run vanishes after one lost disk, if an earlier job had asked for its name in vain.
- [stale_segment_passes_for_a_hosts_last_rows](stale_segment_passes_for_a_hosts_last_rows.md): `close --rows` ends a run for good without a host's last rows, if its agent was once restarted in an outage.
- [stalled_disk_sends_rows_out_of_reach](stalled_disk_sends_rows_out_of_reach.md): If the job's file system stalls for 40 s at the end, `run` no longer waits for the rows, and its trace lacks them.
- [standby_aggregator_misses_replaced_stores](standby_aggregator_misses_replaced_stores.md): After the stores were replaced, a root's death stops a hand-started run for good.
- [status_blames_ranks_for_full_stores](status_blames_ranks_for_full_stores.md): While two stores are full, `status` says that a step waits for ranks that recorded it hundreds of steps ago.
- [status_calls_a_stopped_job_recording](status_calls_a_stopped_job_recording.md): The first `status` after a root went silent said that it was recording.
- [status_prints_nothing_while_disks_hang](status_prints_nothing_while_disks_hang.md): While two stores' disks hang, `status --run NAME` prints nothing on standard output, with or without `--json`.
- [status_says_full_stores_can_save](status_says_full_stores_can_save.md): `status` said that full stores can save.
- [status_says_hanging_disks_can_save](status_says_hanging_disks_can_save.md): `status` and `runs` showed no problem while two stores' disks hung.
- [step_that_ends_while_its_agent_stops_is_not_sealed](step_that_ends_while_its_agent_stops_is_not_sealed.md): A long step that ends while its agent stops is not sealed.
- [stopping_agent_seals_nothing_of_running_ranks](stopping_agent_seals_nothing_of_running_ranks.md): An agent that gets SIGTERM in an outage leaves without the whole steps of ranks that still run, with status 0 and no word.
- [stopping_agent_seals_nothing_of_stepless_ranks](stopping_agent_seals_nothing_of_stepless_ranks.md): A stopping agent seals nothing of a rank without steps, and exits with 0.
- [third_replacement_never_joins](third_replacement_never_joins.md): With the first cluster file, the third store's replacement never joined.
- [time_limit_with_stores_out_leaves_no_trace](time_limit_with_stores_out_leaves_no_trace.md): At a time limit with the stores silent, the trace came after SIGKILL.
- [two_disks_restored_from_backups_unmarked](two_disks_restored_from_backups_unmarked.md): Two lost disks that are restored from backups took saved windows with them, unmarked.
- [two_disks_restored_under_a_live_job](two_disks_restored_under_a_live_job.md): A job never saved again once two stores were restored under it.
- [two_lost_disks_leave_a_store_recovering](two_lost_disks_leave_a_store_recovering.md): After two lost disks under live jobs, stores could stay `recovering` for ever.
- [two_old_folders_close_in_silence](two_old_folders_close_in_silence.md): `close` on two backups did not say that the run may have gone on.
- [unopenable_state_keeps_all_stores_down](unopenable_state_keeps_all_stores_down.md): One state file that cannot be opened keeps all three stores from serving.
- [unreadable_kept_file_is_not_named](unreadable_kept_file_is_not_named.md): `close --rows` passes over a file that it may not read, names neither it nor the error, and exits 0 with those steps a gap.
- [unreadable_state_keeps_store_down](unreadable_state_keeps_store_down.md): A store never started if neither slot of one state file could be read.
- [unseen_ranks_outlive_their_kill](unseen_ranks_outlive_their_kill.md): Killed ranks that the tracer could not see went on getting ticks.
- [unused_names_fill_the_stores](unused_names_fill_the_stores.md): Jobs that recorded nothing used up the stores' 10,000 runs.
- [upgraded_store_serves_nothing_on_a_full_disk](upgraded_store_serves_nothing_on_a_full_disk.md): A store with a full disk serves nothing once it is upgraded.

## The tree: agents, aggregators and the network

- [added_time_over_39_hours_is_ring_full](added_time_over_39_hours_is_ring_full.md): An added time that took a step past 39 hours was accepted, and the gap blamed a full ring.
- [bad_first_partition_unnamed](bad_first_partition_unnamed.md): Ranks that differed by degrees until a first rebalance got no finding.
- [brief_outage_saves_the_standby_ticks](brief_outage_saves_the_standby_ticks.md): Brief outage saves the standby ticks.
- [broken_link_never_reported](broken_link_never_reported.md): With two aggregators, a broken link from an agent was never reported.
- [budgets_ticks_never_shorten](budgets_ticks_never_shorten.md): Ticks that the budget had lengthened stayed long.
- [change_to_ticks_drops_a_drained_hosts_steps](change_to_ticks_drops_a_drained_hosts_steps.md): Giving back a host that had finished one step ahead lost the rest of the run.
- [change_to_ticks_drops_a_lost_hosts_steps](change_to_ticks_drops_a_lost_hosts_steps.md): Change to ticks drops a lost hosts steps.
- [checker_expects_a_rank_that_had_not_started](checker_expects_a_rank_that_had_not_started.md): The simulation's checker expects a run to wait for a rank that has not started.
- [climb_dated_late](climb_dated_late.md): A climb from the first step on was dated from its middle.
- [common_outage_within_the_rings_makes_a_gap](common_outage_within_the_rings_makes_a_gap.md): An outage of all hosts that the rings outlasted made a gap as it healed.
- [congested_link_shifts_a_hosts_ticks](congested_link_shifts_a_hosts_ticks.md): A congested link shifted a host's ticks by its delay.
- [counts_cost_the_times_their_room](counts_cost_the_times_their_room.md): Counts cost the times their room.
- [cut_host_gets_a_stale_clock](cut_host_gets_a_stale_clock.md): Cut host gets a stale clock.
- [deaf_root_in_a_rest](deaf_root_in_a_rest.md): Saving paused for over 5 s when the root's host went deaf in a rest.
- [deaf_root_keeps_the_lease](deaf_root_keeps_the_lease.md): A root that reached only the stores held the run for good.
- [death_burns_budget](death_burns_budget.md): After a rank's death, records of gaps spent a small budget.
- [death_in_a_restart_is_dated_decades_late](death_in_a_restart_is_dated_decades_late.md): A death during a restart was dated decades late.
- [death_in_a_tight_budget_loses_the_steps_before_it](death_in_a_tight_budget_loses_the_steps_before_it.md): Death in a tight budget loses the steps before it.
- [death_in_an_agents_outage_costs_all_its_ticks](death_in_an_agents_outage_costs_all_its_ticks.md): A death in an agent's outage cost all ranks the ticks until it was back.
- [deaths_apart_lose_a_long_tick](deaths_apart_lose_a_long_tick.md): Ranks that are killed seconds apart lose a tick that an outage has lengthened.
- [diff_from_a_time_on_flips_verdict](diff_from_a_time_on_flips_verdict.md): Over budget, `diff --steps 7s-` calls a faster run slower.
- [drained_host_is_waited_for](drained_host_is_waited_for.md): A drained host was waited for again, if no further step came soon.
- [drained_host_keeps_ticks_too_short](drained_host_keeps_ticks_too_short.md): In ticks, giving back a host during another's outage made a gap.
- [drained_host_was_ahead](drained_host_was_ahead.md): The last steps of a drained host that was ahead waited in its leaf.
- [drained_hosts_leaf_is_lost](drained_hosts_leaf_is_lost.md): If a drained host's last rows were lost with their leaf, so were all later steps.
- [dropped_counts_are_blamed_on_the_ranks](dropped_counts_are_blamed_on_the_ranks.md): Dropped counts are blamed on the ranks.
- [early_finish_near_the_end_turns_to_clock](early_finish_near_the_end_turns_to_clock.md): An early finish just after a long step still turned the run to the clock.
- [early_finish_turns_to_clock](early_finish_turns_to_clock.md): A rank that finished early after one long step turned the run to the clock.
- [early_finisher_turns_a_short_run_to_ticks](early_finisher_turns_a_short_run_to_ticks.md): Early finisher turns a short run to ticks.
- [early_finishers_last_work_turns_to_ticks](early_finishers_last_work_turns_to_ticks.md): Early finishers last work turns to ticks.
- [early_finishers_output_in_parts_turns_to_ticks](early_finishers_output_in_parts_turns_to_ticks.md): An early finisher's output in parts turned the run to ticks.
- [encoder_that_never_ends](encoder_that_never_ends.md): An encoder that never ended, or was killed for its memory, stopped saving again and again.
- [excerpt_of_running_totals_has_a_huge_first_step](excerpt_of_running_totals_has_a_huge_first_step.md): An excerpt of running totals had a huge first step.
- [expected_steps_starves_ticks](expected_steps_starves_ticks.md): A true --expected-steps starved a run in ticks.
- [failure_during_a_hang](failure_during_a_hang.md): A failure during a hang put off saving the steps before it.
- [fallback_that_is_a_gap_is_tried_for_ever](fallback_that_is_a_gap_is_tried_for_ever.md): A fallback that begins with a gap is tried for ever.
- [final_output_stretches_the_run](final_output_stretches_the_run.md): Steps that lay beside a finished rank's were added to the run's length.
- [finish_after_a_pause_makes_gap](finish_after_a_pause_makes_gap.md): `exit(0)` in a signal handler just after a pause made a gap.
- [finish_before_a_change_is_unlisted](finish_before_a_change_is_unlisted.md): A rank that finished just before a change of schedule was never listed as finished.
- [finish_in_a_gap_is_unlisted_in_a_small_budget](finish_in_a_gap_is_unlisted_in_a_small_budget.md): In a small budget, ranks that finished in a gap were never listed.
- [finish_in_a_gap_lists_others_again](finish_in_a_gap_lists_others_again.md): In a small budget, a rank that ends unheard has earlier ones listed again.
- [finish_in_the_first_gap_is_unlisted](finish_in_the_first_gap_is_unlisted.md): Ranks that finished in a gap at the run's start were never listed as finished.
- [finish_told_late_ends_the_run](finish_told_late_ends_the_run.md): An outage past the deadline ended a live run, if an old finish was told late.
- [finished_after_its_last_save](finished_after_its_last_save.md): Some finished ranks were still waited for after a failover.
- [finished_host_seals_nothing_without_a_root](finished_host_seals_nothing_without_a_root.md): An agent that has never heard the run's clock does not seal its finished ranks' rows, though all three stores serve. If its host then goes, all those steps are lost.
- [finished_neighbour_spoils_the_standby](finished_neighbour_spoils_the_standby.md): Finished neighbour spoils the standby.
- [finished_rank_changes_group](finished_rank_changes_group.md): A finished rank moves to another component after a common phase.
- [finished_rank_stretches_the_first_tick](finished_rank_stretches_the_first_tick.md): A rank that finished with the last common step made the first tick too long.
- [finished_ranks_are_listed_twice](finished_ranks_are_listed_twice.md): In a small budget, finished ranks were listed twice, and readers subtracted them twice.
- [finished_ranks_forgotten](finished_ranks_forgotten.md): Finished ranks were waited for again after a failover.
- [finished_ranks_ring_limits_the_others](finished_ranks_ring_limits_the_others.md): A finished rank's small ring made a short outage a gap.
- [finished_ranks_tail_turns_the_end_to_ticks](finished_ranks_tail_turns_the_end_to_ticks.md): A rank that finished early after its output turned the others' last steps into ticks.
- [first_tick_after_a_gap_is_partial](first_tick_after_a_gap_is_partial.md): The first long tick after a gap lacked seconds of a rank's time, unmarked.
- [flood_of_stalls_takes_the_room_of_lone_ones](flood_of_stalls_takes_the_room_of_lone_ones.md): In a run of several tiles, stalls that recur took the room that is kept for lone ones.
- [flush_mark_keeps_the_clock](flush_mark_keeps_the_clock.md): A flush that was asked for in steps was chased in ticks.
- [full_store_keeps_a_root_that_cannot_save](full_store_keeps_a_root_that_cannot_save.md): A store with a full disk keeps a root in office that cannot save.
- [full_tick_room_loses_time_unmarked](full_tick_room_loses_time_unmarked.md): With the smallest rings, part of a tick's time was missing, with no gap.
- [gap_records_burn_budget](gap_records_burn_budget.md): An outage past the deadline wrote a record each second.
- [giving_up_on_one_host_drops_the_others_rows](giving_up_on_one_host_drops_the_others_rows.md): Giving up a lost host's last steps drops later steps of the others.
- [groups_stay_after_a_finish](groups_stay_after_a_finish.md): Groups that form after a rank has finished are not stored, if the run had several by then.
- [hang_before_a_first_step_is_unsaved](hang_before_a_first_step_is_unsaved.md): A hang in one of the first two steps is saved late.
- [hang_is_not_saved_on_a_starved_root](hang_is_not_saved_on_a_starved_root.md): A hang is not saved while the root keeps losing its core.
- [hang_unsaved_in_tight_budget](hang_unsaved_in_tight_budget.md): A hang was never saved where the budget asks for wide blocks.
- [hanging_file_holds_up_the_job](hanging_file_holds_up_the_job.md): A file or name server that did not answer kept a batch job from starting.
- [healthy_run_is_held_up](healthy_run_is_held_up.md): `status` says that ranks hold up a healthy run.
- [heir_loses_the_election_and_the_block](heir_loses_the_election_and_the_block.md): Heir loses the election and the block.
- [host_given_back_after_its_output](host_given_back_after_its_output.md): Giving back a host that had finished its output lost the rest of the run.
- [host_given_back_far_ahead](host_given_back_far_ahead.md): A finished host that was given back far ahead took its last steps with it.
- [host_given_back_in_a_tight_budget](host_given_back_in_a_tight_budget.md): With small rings and a tight budget, giving back a host stops all saving.
- [host_listed_by_its_address_has_no_heir](host_listed_by_its_address_has_no_heir.md): A host that the cluster file called by its address sent no second copy.
- [idle_block_crashes_the_root](idle_block_crashes_the_root.md): Over budget, a block in which no rank was in any region killed every root.
- [kill_in_an_outage_loses_a_long_tick](kill_in_an_outage_loses_a_long_tick.md): A kill during an outage lost far more than 2.6 s.
- [killed_aggregator_drops_the_standby](killed_aggregator_drops_the_standby.md): A killed aggregator drops the standby of a run that is over.
- [killed_run_loses_its_last_ticks](killed_run_loses_its_last_ticks.md): A run in ticks that was killed while it hung lost its last second or two.
- [killed_stranger_ends_run](killed_stranger_ends_run.md): A second job under a live run's name could end the run, or keep it from ending.
- [lag_hides_its_parts](lag_hides_its_parts.md): A region that tripled was not named, if other regions of that rank rose with it.
- [last_block_counted_twice](last_block_counted_twice.md): The last block of steps was saved again as empty ticks.
- [last_gap_adds_no_time](last_gap_adds_no_time.md): A run that ended in a gap was told as shorter than it was.
- [last_open_region_lost_in_ticks](last_open_region_lost_in_ticks.md): A rank that stayed in an open region after its last step was saved as zero in ticks.
- [late_agent_shifts_long_ticks](late_agent_shifts_long_ticks.md): Ticks that a rank cut before its agent's first look are shifted by up to their length.
- [late_rank_still_shortens_the_run](late_rank_still_shortens_the_run.md): A run was still saved too short if one of two equal ranks began late.
- [late_rank_that_catches_up_shifts_calendar_times](late_rank_that_catches_up_shifts_calendar_times.md): A late rank without ticks shifted the steps' calendar times.
- [late_slow_rank_shortens_the_run](late_slow_rank_shortens_the_run.md): A run was saved too short if its slowest rank began late.
- [leaf_fails_during_a_save_makes_the_job_a_stranger](leaf_fails_during_a_save_makes_the_job_a_stranger.md): If a drained host's leaf died during a save, the job never saved again.
- [library_named_like_the_systems_has_no_functions](library_named_like_the_systems_has_no_functions.md): A library whose name begins like one of the system's has no functions.
- [link_that_drops_large_packets](link_that_drops_large_packets.md): A root whose host lost large packets kept the run, and saved nothing.
- [live_viewer_keeps_figures_of_old_groups](live_viewer_keeps_figures_of_old_groups.md): A live viewer keeps the figures of groups that have changed.
- [lone_rank_without_steps](lone_rank_without_steps.md): With one rank of three recording and no steps, `run` took 29 s and said that rows were to come.
- [long_cut_meets_a_deadline_that_was_not_set](long_cut_meets_a_deadline_that_was_not_set.md): A cut of over 900 s meets a deadline that nobody set.
- [long_outage_loses_what_the_rings_held](long_outage_loses_what_the_rings_held.md): One host's long outage also loses the steps that every ring held.
- [long_regions_burn_budget](long_regions_burn_budget.md): In ticks, regions of over 6 s spent a tight budget early.
- [long_step_in_an_outage_halves_rings](long_step_in_an_outage_halves_rings.md): One long value among the unsaved ones halved the rings in an outage.
- [long_steps_begin_as_ticks](long_steps_begin_as_ticks.md): A long call late in a step turned the run to the clock.
- [long_steps_burn_budget](long_steps_burn_budget.md): Steps of over 6 s spent a tight budget on blocks of one step.
- [losing_a_tenth_of_10000_hosts](losing_a_tenth_of_10000_hosts.md): Losing a tenth of 10,000 hosts did not finish in the simulation.
- [lossy_root_loses_steps](lossy_root_loses_steps.md): A root that loses packets stays the root until the rings overflow.
- [lost_host_takes_a_stepless_run](lost_host_takes_a_stepless_run.md): Lost host takes a stepless run.
- [lost_hosts_gap_blames_the_survivors](lost_hosts_gap_blames_the_survivors.md): The later part of a lost host's gap blamed the survivors' rings.
- [lost_hosts_ranks_are_left_out](lost_hosts_ranks_are_left_out.md): A killed job's last list leaves out a lost host's ranks without a word.
- [lost_root_host_takes_all_unsaved_ticks](lost_root_host_takes_all_unsaved_ticks.md): Lost root host takes all unsaved ticks.
- [many_hosts](many_hosts.md): The check of 1,000 machines had not passed.
- [mpi_step_variable_is_ignored_with_own_regions](mpi_step_variable_is_ignored_with_own_regions.md): `LAGGARD_MPI_STEP` was ignored beside own regions.
- [namesake_moves_the_runs_clock](namesake_moves_the_runs_clock.md): An aggregator of another job with the same name and secret puts a run's clock forward for good, by its calendar's error.
- [namesakes_plan_frees_unsaved_rows](namesakes_plan_frees_unsaved_rows.md): An agent frees its unsaved rows on the word of another job's root, if that has the same name and secret and is further on.
- [nearly_empty_rings_count_as_full](nearly_empty_rings_count_as_full.md): Nearly empty rings count as full if a step enters few of many regions.
- [new_agent_forgets_a_death_before_the_first_root](new_agent_forgets_a_death_before_the_first_root.md): New agent forgets a death before the first root.
- [new_region_of_the_same_length_makes_a_gap](new_region_of_the_same_length_makes_a_gap.md): A region that was first named in mid-run could make sound steps a gap.
- [new_root_ends_a_live_run_for_an_old_finish](new_root_ends_a_live_run_for_an_old_finish.md): A new root ends a live run in an outage, for a finish that came long before.
- [old_segment_displaces_a_lost_hosts_standby](old_segment_displaces_a_lost_hosts_standby.md): An old segment's block ended the standby that had a lost host's time.
- [one_broken_link_stops_saving](one_broken_link_stops_saving.md): One broken link stops saving.
- [one_death_leaves_part_of_a_long_tick](one_death_leaves_part_of_a_long_tick.md): A killed rank's part of a long tick was saved beside the others' whole ones.
- [one_long_step_halves_rings](one_long_step_halves_rings.md): One long value halved the rings for good.
- [one_long_step_hides_the_tail](one_long_step_hides_the_tail.md): After one long step, a kill lost all the time after the last step.
- [one_long_step_puts_off_the_standby](one_long_step_puts_off_the_standby.md): After one long step, a lost host takes up to two minutes.
- [one_ranks_drift_dates_an_overload](one_ranks_drift_dates_an_overload.md): An overload of two ranks "began to grow" long before it began.
- [one_slow_step_turns_to_clock](one_slow_step_turns_to_clock.md): One stall of a rank that nobody waited for turned the run to the clock.
- [only_block_keeps_room_for_another](only_block_keeps_room_for_another.md): A run's only block keeps room for a last one.
- [only_host_with_ranks_takes_its_rest](only_host_with_ranks_takes_its_rest.md): The only host with ranks took up to 10 s, or a whole stepless run, with it.
- [orderly_restarts_make_a_budget_gap](orderly_restarts_make_a_budget_gap.md): Orderly restarts of an agent made a gap in a tight budget.
- [outage_beside_finished_ranks_ends_the_run](outage_beside_finished_ranks_ends_the_run.md): An outage past the deadline ended a live run, if other ranks had finished long before.
- [outage_within_the_rings_is_given_up](outage_within_the_rings_is_given_up.md): One agent's outage that the rings outlast makes a gap.
- [pause_at_the_end_costs_all_steps](pause_at_the_end_costs_all_steps.md): Pause at the end costs all steps.
- [paused_agent_gets_a_stale_clock](paused_agent_gets_a_stale_clock.md): An agent that was paused across the launch saved its ranks' time too early.
- [paused_reader_drops_the_end_it_heard](paused_reader_drops_the_end_it_heard.md): A paused reader dropped the end that it had heard.
- [planted_stalls_spared_crowds](planted_stalls_spared_crowds.md): The benchmark of stalls planted on fewer ranks than the manual covers.
- [programs_own_sum_starves_expected_steps](programs_own_sum_starves_expected_steps.md): A program that summed its own steps left most of the budget unspent.
- [python_weighs_a_repeated_region_twice](python_weighs_a_repeated_region_twice.md): Python weighed a region twice if it was selected twice.
- [rank_under_a_second_late_shifts_calendar_times](rank_under_a_second_late_shifts_calendar_times.md): A rank that is under a second late shifts all calendar times.
- [rebooted_host_drops_the_standby](rebooted_host_drops_the_standby.md): A tile went back to a rebooted host, and left the only copy of its standby behind.
- [restarted_clock_adds_the_calendars_step](restarted_clock_adds_the_calendars_step.md): Restarted clock adds the calendars step.
- [restarted_clock_shifts_ticks](restarted_clock_shifts_ticks.md): A host that first met a restarted root had its time saved too early.
- [restarted_root_adds_a_small_calendar_step](restarted_root_adds_a_small_calendar_step.md): Restarted root adds a small calendar step.
- [returning_aggregator_drops_a_drained_hosts_rows](returning_aggregator_drops_a_drained_hosts_rows.md): An aggregator's return dropped the rows of a host that was given back.
- [returning_aggregator_leaves_the_run_open](returning_aggregator_leaves_the_run_open.md): A deadline that passes after the last rank frees rows, or leaves the run open.
- [returning_aggregator_takes_a_lost_hosts_tile](returning_aggregator_takes_a_lost_hosts_tile.md): An aggregator that returned just after a host was lost took its tile, and the only copy went.
- [root_falls_back_for_ever](root_falls_back_for_ever.md): A root changed between two lengths of ticks for ever, and the run never ended.
- [root_steps_down_with_a_lost_hosts_rows](root_steps_down_with_a_lost_hosts_rows.md): A sound root steps down with the only copy of a lost host's rows.
- [root_that_returns_with_two_stores_never_ends](root_that_returns_with_two_stores_never_ends.md): A root that returned with two stores never ended a run that had lost a host.
- [run_never_ends_after_its_standby_is_saved](run_never_ends_after_its_standby_is_saved.md): Run never ends after its standby is saved.
- [second_deaf_root_is_late](second_deaf_root_is_late.md): A deaf root that ended its rest by itself still held up saving for 6 s.
- [second_jobs_aggregator_takes_the_run](second_jobs_aggregator_takes_the_run.md): A second job under a live run's name took the run at its next change of root.
- [second_sigterm_saves_nothing](second_sigterm_saves_nothing.md): A second SIGTERM with a lower mark saved nothing.
- [set_up_and_first_steps_become_one_tick](set_up_and_first_steps_become_one_tick.md): Set up and first steps become one tick.
- [short_memory_makes_uncodable_gaps](short_memory_makes_uncodable_gaps.md): An aggregator that was short of memory made sound steps gaps.
- [short_tail_is_dropped](short_tail_is_dropped.md): A short piece of work between the last step and `MPI_Finalize` is in no step.
- [sigterm_burns_budget](sigterm_burns_budget.md): One SIGTERM spent the budget on tiny blocks.
- [sigterm_in_a_rest_saves_old_steps](sigterm_in_a_rest_saves_old_steps.md): SIGTERM to an aggregator in a rest left up to 10 s of whole steps unsaved.
- [sigterm_leaves_late_rows_unsaved](sigterm_leaves_late_rows_unsaved.md): Sigterm leaves late rows unsaved.
- [sigterm_saves_nothing_of_a_stepless_run](sigterm_saves_nothing_of_a_stepless_run.md): SIGTERM to the roles saves nothing of a run that awaits its first step.
- [slow_aggregator_keeps_its_tile](slow_aggregator_keeps_its_tile.md): An aggregator on a thin link keeps its tile beside an idle one.
- [slow_calls_after_the_last_step_are_lost](slow_calls_after_the_last_step_are_lost.md): Long regions after the last step were lost with a kill.
- [slow_disk_no_root](slow_disk_no_root.md): Candidates for root outbid each other for ever.
- [slow_early_finisher_turns_to_ticks](slow_early_finisher_turns_to_ticks.md): An early finisher's last work still turns a run to ticks if the others' steps get quicker without it.
- [slow_first_step_turns_to_ticks](slow_first_step_turns_to_ticks.md): Slow first step turns to ticks.
- [slow_name_blocks_all_links](slow_name_blocks_all_links.md): One slow name kept a process from all named hosts.
- [slow_rank_given_up](slow_rank_given_up.md): A slow process was given up because another host was away.
- [slow_rank_is_given_up_for_a_finished_one](slow_rank_is_given_up_for_a_finished_one.md): Slow rank is given up for a finished one.
- [slow_root_link_saves_nothing](slow_root_link_saves_nothing.md): A root on a link of 20 Mbit/s never saved a large block.
- [slow_save_at_the_end_drops_steps](slow_save_at_the_end_drops_steps.md): A stall of the stores at a job's end made a final gap.
- [slow_steps_put_off_the_standby](slow_steps_put_off_the_standby.md): Slow steps put off the standby.
- [slow_uplink_moves_tiles_to_and_fro](slow_uplink_moves_tiles_to_and_fro.md): A slow link from an agent was taken for a broken one.
- [spare_host_given_back_before_the_first_block](spare_host_given_back_before_the_first_block.md): Ranks that ended before any step was saved were waited for again.
- [spent_budget_in_ticks_passes_the_cap](spent_budget_in_ticks_passes_the_cap.md): A run in ticks whose budget was spent could pass it by some bytes.
- [standby_holds_only_128_ticks](standby_holds_only_128_ticks.md): The standby holds only its first 128 ticks.
- [standby_is_unused_if_the_lost_host_stepped_on](standby_is_unused_if_the_lost_host_stepped_on.md): A lost host that had stepped on kept only two blocks of the wait.
- [status_after_a_failover_in_a_rest](status_after_a_failover_in_a_rest.md): After a failover in a rest, status called healthy ranks silent.
- [steps_only_rank_saved_as_zero](steps_only_rank_saved_as_zero.md): A late rank without ticks was saved as zero.
- [steps_stay_ticks_after_a_quick_component](steps_stay_ticks_after_a_quick_component.md): Steps did not return after a component with more steps had finished.
- [stopped_inside_a_call](stopped_inside_a_call.md): A process that was stopped inside a recording call got no more ticks.
- [stopping_aggregator_saves_nothing](stopping_aggregator_saves_nothing.md): In a tight budget, a stopping aggregator saved nothing though there was room.
- [stopping_aggregators_drop_the_standby](stopping_aggregators_drop_the_standby.md): Stopping aggregators drop the standby.
- [store_outage_drops_a_drained_hosts_rows](store_outage_drops_a_drained_hosts_rows.md): An outage of two stores could drop the rows of a host that was given back.
- [survivors_pass_the_root_and_drop_a_lost_hosts_rows](survivors_pass_the_root_and_drop_a_lost_hosts_rows.md): Survivors passed the root among them, and dropped a lost host's rows.
- [tail_is_lost_with_a_full_ring](tail_is_lost_with_a_full_ring.md): Tail is lost with a full ring.
- [thin_link_loses_every_term](thin_link_loses_every_term.md): On a link of 2 Mbit/s no root lasted until a block was saved.
- [threads_of_old_pythons_are_called_sleep](threads_of_old_pythons_are_called_sleep.md): Before CPython 3.11, functions on a pool's thread were saved as the main thread's sleep.
- [throughout_with_holes](throughout_with_holes.md): A rank that was slow in three steps of four was slow "throughout".
- [throughout_with_short_holes_in_ticks](throughout_with_short_holes_in_ticks.md): In ticks, a rank is slow "throughout" despite lulls of under half a second.
- [ticks_after_a_lost_finished_host_are_dropped](ticks_after_a_lost_finished_host_are_dropped.md): Ticks after a lost finished host are dropped.
- [ticks_run_away_after_an_outage](ticks_run_away_after_an_outage.md): Ticks doubled without end, and nothing was saved.
- [ticks_stay_long_after_an_outage](ticks_stay_long_after_an_outage.md): After an outage, ticks stayed long if a rank idled or a finished host was given back.
- [ticks_zero_after_gap](ticks_zero_after_gap.md): After a gap, working ranks were saved as zero.
- [times_of_steps_in_gaps](times_of_steps_in_gaps.md): The report read the time of a step that lies in a gap.
- [two_lost_disks_make_the_job_a_stranger](two_lost_disks_make_the_job_a_stranger.md): After two lost disks, a job with finished ranks never saved again.
- [two_short_outages_pass_the_deadline](two_short_outages_pass_the_deadline.md): Outages that the rings outlasted were given up at the deadline.
- [unconfirmed_replacement_blocks_another](unconfirmed_replacement_blocks_another.md): A store's replacement that could never start kept a lost store from being replaced.
- [unsaved_change_to_ticks_frees_steps](unsaved_change_to_ticks_frees_steps.md): A change to ticks that was never saved cost steps, as a false `ring_full` gap.
- [unseen_death_erases_the_hang_before_it](unseen_death_erases_the_hang_before_it.md): Unseen death erases the hang before it.
- [whole_steps_wait_for_a_standby](whole_steps_wait_for_a_standby.md): Whole steps wait for a standby, and go with their leaf.
- [wide_block_erases_the_straggler](wide_block_erases_the_straggler.md): A block of one window erased the straggler.
- [wider_blocks_drop_a_drained_hosts_rows](wider_blocks_drop_a_drained_hosts_rows.md): Wider blocks made a leaf drop the rows of a host that was given back.
- [woken_agent_spoils_rings](woken_agent_spoils_rings.md): An agent that woke beside its successor spoiled the rings.

## The job: `run`, and the libraries' start and end

- [app_file_gets_no_trace](app_file_gets_no_trace.md): Open MPI's `--app` got no trace.
- [array_with_one_work_dir_runs_untraced](array_with_one_work_dir_runs_untraced.md): Jobs of an array with one `--work-dir` ran without a trace.
- [background_helper_costs_the_trace](background_helper_costs_the_trace.md): A program lost its trace if its ranks started helpers that record.
- [cancel_of_a_suspended_job_loses_its_steps](cancel_of_a_suspended_job_loses_its_steps.md): A suspended job that is cancelled or requeued loses its open block, and leaves no trace.
- [chained_jobs_grow_their_variables](chained_jobs_grow_their_variables.md): Jobs that submit each other made `LD_PRELOAD` grow.
- [child_without_fork_handlers_finishes_handles](child_without_fork_handlers_finishes_handles.md): A child of _Fork, vfork or clone that calls exit(0) finishes its parent's handles, whose later rows are lost.
- [cleared_shared_memory_loses_the_next_launch](cleared_shared_memory_loses_the_next_launch.md): Cleared shared memory loses the next launch.
- [command_that_tidies_up_loses_its_trace](command_that_tidies_up_loses_its_trace.md): A command that emptied the folder of `--out` lost its trace.
- [ctrl_c_does_not_leave_loop_with_timeout](ctrl_c_does_not_leave_loop_with_timeout.md): Ctrl-C did not end a loop over `laggard run -- timeout ...`.
- [ctrl_c_does_nothing_with_timeout](ctrl_c_does_nothing_with_timeout.md): At a terminal, `laggard run -- timeout 1h PROGRAM` ignored Ctrl-C.
- [cut_first_host_ends_the_trace_of_running_ranks](cut_first_host_ends_the_trace_of_running_ranks.md): Cut first host ends the trace of running ranks.
- [cut_host_keeps_no_rows_at_a_cancel](cut_host_keeps_no_rows_at_a_cancel.md): A cut-off host kept no rows when its job was cancelled.
- [cut_host_that_missed_a_launch_loses_the_next](cut_host_that_missed_a_launch_loses_the_next.md): A cut-off host that had no part in one launch lost the next.
- [cut_hosts_rows_go_into_a_namesake_on_other_hosts](cut_hosts_rows_go_into_a_namesake_on_other_hosts.md): A cut-off host's rows were saved in a namesake on other hosts.
- [cut_hosts_rows_go_into_the_next_programs_trace](cut_hosts_rows_go_into_the_next_programs_trace.md): A cut-off host's rows were saved in the next program's trace.
- [dead_node_delays_anothers_revival](dead_node_delays_anothers_revival.md): A dead node put off the revival of another's tracer.
- [dead_node_of_a_heterogeneous_job_kills_the_tracer](dead_node_of_a_heterogeneous_job_kills_the_tracer.md): A dead node of a heterogeneous job killed each new tracer.
- [dead_spare_host_costs_the_trace](dead_spare_host_costs_the_trace.md): Under `mpirun --novm`, a dead spare host cost the trace.
- [dead_spare_tracer_waits_for_a_launchs_end](dead_spare_tracer_waits_for_a_launchs_end.md): A tracer that died on a spare host stayed dead while a launch ran.
- [deleted_logs_lose_saved_windows](deleted_logs_lose_saved_windows.md): Deleting all `*.log` below `--out` loses saved windows.
- [dlsym_for_a_newer_call_ends_program](dlsym_for_a_newer_call_ends_program.md): `dlsym` found wrappers of calls that the program's MPI lacks, or of no MPI at all.
- [each_job_holds_25_ports](each_job_holds_25_ports.md): Each job holds 25 ports.
- [earlier_recorders_are_traced](earlier_recorders_are_traced.md): The manual disagreed on earlier recorders, and on regions past the limit.
- [early_death_of_run_strands_its_host](early_death_of_run_strands_its_host.md): If all `run` processes died just as tracing began, the host stayed for 30 minutes.
- [early_helper_costs_the_trace](early_helper_costs_the_trace.md): Ranks with arguments of their own got no trace if they at once started a helper that records.
- [emptied_folder_loses_saved_windows](emptied_folder_loses_saved_windows.md): Emptying the folder of `--out` during a launch loses its saved windows.
- [empty_preload_in_export_gets_no_trace](empty_preload_in_export_gets_no_trace.md): `srun --export=ALL,LD_PRELOAD=` got no trace.
- [empty_preload_in_x_gets_no_trace](empty_preload_in_x_gets_no_trace.md): `-x LD_PRELOAD=` and `-genv LD_PRELOAD=` got no trace.
- [empty_work_dir_is_passed_over](empty_work_dir_is_passed_over.md): In a batch job an empty `--work-dir` was passed over.
- [env_list_in_a_file_stops_the_program](env_list_in_a_file_stops_the_program.md): Open MPI refused to start the program if `mca_base_env_list` was set in a file.
- [exit_0_in_signal_handler_makes_gap](exit_0_in_signal_handler_makes_gap.md): `exit(0)` in a signal handler now and then made a gap that blamed a stray write.
- [exit_0_on_another_thread_is_a_death](exit_0_on_another_thread_is_a_death.md): An exit with status 0 was a death unless the recording thread made it.
- [export_none_in_small_letters_gets_no_trace](export_none_in_small_letters_gets_no_trace.md): `--export=none` in small letters got no trace.
- [failed_case_shifts_a_rank_into_other_cases](failed_case_shifts_a_rank_into_other_cases.md): A failed case shifted one rank into the other cases' traces.
- [failed_launches_keep_their_ports](failed_launches_keep_their_ports.md): Failed launches keep their ports.
- [failing_supervisor_deletes_live_rings](failing_supervisor_deletes_live_rings.md): A supervisor that met a passing error deleted the rings of running ranks.
- [first_step_setting_overridden](first_step_setting_overridden.md): The MPI library turned a program's first steps into ticks.
- [forked_child_hangs_without_tracer](forked_child_hangs_without_tracer.md): Without a tracer, a forked child could hang in `laggard_region`.
- [fortran_nan_time_kills_program](fortran_nan_time_kills_program.md): Fortran NaN time kills program.
- [genv_with_equals_gets_no_trace](genv_with_equals_gets_no_trace.md): `mpiexec -genv NAME=VALUE -hosts ...` got no trace.
- [given_work_dir_is_open_to_others](given_work_dir_is_open_to_others.md): Others could read the logs in a `--work-dir` that the user had made.
- [group_kill_misses_own_group](group_kill_misses_own_group.md): SIGKILL and SIGSTOP for the job's group missed a command that had taken its own.
- [healed_host_ends_a_live_run](healed_host_ends_a_live_run.md): Without a coordinator, a host that had been cut off ended a live run.
- [healed_host_gets_no_store_back](healed_host_gets_no_store_back.md): Healed host gets no store back.
- [helper_of_the_same_program_costs_the_trace](helper_of_the_same_program_costs_the_trace.md): Ranks that at once start their own program again in the background got no trace.
- [host_cut_off_before_its_launch_loses_all](host_cut_off_before_its_launch_loses_all.md): A host that was cut off just before its rank started cost the launch all its steps.
- [host_file_for_each_program_gets_no_trace](host_file_for_each_program_gets_no_trace.md): A coupled job with a host file for each program got no trace.
- [host_file_in_a_pipe_gets_no_trace](host_file_in_a_pipe_gets_no_trace.md): A host file in a pipe gave no trace.
- [host_launcher_splits_paths](host_launcher_splits_paths.md): With a host launcher like ssh, a folder with a space in its name got no trace.
- [host_listed_twice_is_awaited](host_listed_twice_is_awaited.md): Host listed twice is awaited.
- [host_silent_since_before_its_launch_is_not_awaited](host_silent_since_before_its_launch_is_not_awaited.md): Host silent since before its launch is not awaited.
- [host_takes_another_users_ring_folder](host_takes_another_users_ring_folder.md): `laggard host` took a ring folder that another user had made.
- [host_that_fails_to_start_is_never_retried](host_that_fails_to_start_is_never_retried.md): Host that fails to start is never retried.
- [host_that_returns_empty_loses_the_next_launch](host_that_returns_empty_loses_the_next_launch.md): A host that came back with empty shared memory lost the next launch.
- [hosts_killed_between_launches_stay_dead](hosts_killed_between_launches_stay_dead.md): Hosts killed between launches stay dead.
- [hosts_name_one_function_differently](hosts_name_one_function_differently.md): A function is divided among its callers on one host and not on another, or only from some time on.
- [hosts_of_one_name](hosts_of_one_name.md): Two hosts of one name counted as one.
- [hosts_with_own_commands_split_a_torchrun_job](hosts_with_own_commands_split_a_torchrun_job.md): Hosts with their own commands and names for the master split a torchrun job.
- [hung_file_holds_up_the_command](hung_file_holds_up_the_command.md): Outside a batch job, the command waited for as long as a file of the tracer's hung.
- [hung_launcher_holds_up_the_command](hung_launcher_holds_up_the_command.md): A hung `mpirun --version` or `ompi_info` held the command back for 30 s each.
- [hydras_variables_get_no_trace](hydras_variables_get_no_trace.md): Two of MPICH's variables left a job without a trace.
- [idle_nodes_given_back_stop_saving](idle_nodes_given_back_stop_saving.md): A job that gives two idle nodes back saves nothing more.
- [idle_tasks_split_a_torchrun_job](idle_tasks_split_a_torchrun_job.md): Idle tasks split a torchrun job.
- [ignored_stop_hangs_run_later](ignored_stop_hangs_run_later.md): `run` could stay stopped after its command had gone on.
- [interim_trace_lacks_whole_steps](interim_trace_lacks_whole_steps.md): The interim trace lacked the last seconds.
- [job_from_an_array_task_takes_its_parents_time](job_from_an_array_task_takes_its_parents_time.md): Job from an array task takes its parent's time.
- [job_that_a_rank_submits_runs_untraced](job_that_a_rank_submits_runs_untraced.md): A job that a rank had submitted ran untraced.
- [job_that_has_lost_a_node_gets_no_trace](job_that_has_lost_a_node_gets_no_trace.md): A new `run` in a job that had lost a node got no trace.
- [job_that_shrinks_loses_its_finished_launch](job_that_shrinks_loses_its_finished_launch.md): A job that shrank right after a launch lost that launch's open block.
- [jobs_that_end_together_lose_their_traces](jobs_that_end_together_lose_their_traces.md): Jobs that ended together in one folder lost their traces to the temporary folder.
- [kept_rows_of_a_late_starting_host_are_left_out](kept_rows_of_a_late_starting_host_are_left_out.md): Kept rows of a late starting host are left out.
- [kept_rows_wait_for_a_clock](kept_rows_wait_for_a_clock.md): Kept rows could not be saved if one host's agent had never heard from the tree.
- [kill_0_on_a_busy_host_ends_tracing](kill_0_on_a_busy_host_ends_tracing.md): On a very busy host, a subshell's `kill 0` could still end the tracing of later launches.
- [kokkos_tool_in_an_option_drops_ours](kokkos_tool_in_an_option_drops_ours.md): A Kokkos tool in a launcher's option took the place of ours.
- [kokkos_turns_own_steps_into_ticks](kokkos_turns_own_steps_into_ticks.md): With `--kokkos`, a program's own steps became ticks if its set-up took over 3 s.
- [large_stack_limit_stops_the_command](large_stack_limit_stops_the_command.md): Where no thread could start, `run` refused to start the command.
- [late_host_costs_the_whole_trace](late_host_costs_the_whole_trace.md): Late host costs the whole trace.
- [late_launch_plans_for_the_whole_job](late_launch_plans_for_the_whole_job.md): A launch that begins late plans its budget for the whole job's time.
- [late_module_loses_steps_and_doubles_time](late_module_loses_steps_and_doubles_time.md): A module with Laggard calls that was loaded after `MPI_Init` lost its steps, and its added times counted twice.
- [later_launch_after_run_has_died](later_launch_after_run_has_died.md): After all three `laggard run` processes had died, a later launch was traced only as far as its rings held.
- [later_launch_elsewhere_after_run_has_died](later_launch_elsewhere_after_run_has_died.md): After `run`'s processes had died, a later launch on other hosts was traced only as far as its rings held.
- [later_launch_misses_replaced_stores](later_launch_misses_replaced_stores.md): A job does not follow stores that are replaced between its launches.
- [later_launch_without_runs_host](later_launch_without_runs_host.md): If all `run` processes died and their host was not the job's, later launches were traced only as far as their rings held.
- [launch_on_a_cut_host_is_traced_twice](launch_on_a_cut_host_is_traced_twice.md): A launch on a host that is cut off for 20 s is traced twice.
- [launch_on_a_silent_host_vanishes](launch_on_a_silent_host_vanishes.md): Launch on a silent host vanishes.
- [launch_with_a_late_rank_is_given_up](launch_with_a_late_rank_is_given_up.md): Launch with a late rank is given up.
- [launcher_that_fails_once_is_not_retried](launcher_that_fails_once_is_not_retried.md): A launcher that failed on every host was not run again.
- [launches_in_a_long_outage_get_no_trace](launches_in_a_long_outage_get_no_trace.md): Quick launches that end in a long outage could get no trace.
- [launches_of_one_name_mix](launches_of_one_name_mix.md): Two launches that began together under one name were mixed.
- [launches_race_for_a_cut_hosts_rows](launches_race_for_a_cut_hosts_rows.md): Launches raced for a cut-off host's rows.
- [launches_with_own_commands_on_own_hosts_are_refused](launches_with_own_commands_on_own_hosts_are_refused.md): Launches with own commands on own hosts are refused.
- [long_script_runs_out_of_descriptors](long_script_runs_out_of_descriptors.md): Each launch cost the supervisor 11 descriptors for good.
- [lost_host_of_two_takes_the_open_block](lost_host_of_two_takes_the_open_block.md): In a job of two hosts, losing the one with two stores takes the whole open block.
- [lost_ranks_of_two_hosts_are_outside_every_region](lost_ranks_of_two_hosts_are_outside_every_region.md): In a job of two hosts, the lost ranks are said to be outside every region.
- [lost_spare_node_kills_the_tracer_everywhere](lost_spare_node_kills_the_tracer_everywhere.md): A dead spare node killed the tracer on all others.
- [many_hosts_pass_the_limit_of_a_word](many_hosts_pass_the_limit_of_a_word.md): Under PALS there was no trace from 3,197 hosts up.
- [master_that_resolves_to_loopback_mixes_jobs](master_that_resolves_to_loopback_mixes_jobs.md): Two jobs were refused if a master's name stood for a loopback address.
- [master_with_two_names_splits_its_launch](master_with_two_names_splits_its_launch.md): Master with two names splits its launch.
- [mixed_launch_stays_on_long_lived_stores](mixed_launch_stays_on_long_lived_stores.md): A mixed launch stays on long-lived stores as a sound run.
- [mpi_finalize_ends_a_live_session](mpi_finalize_ends_a_live_session.md): `MPI_Finalize` ended the trace while an MPI session went on.
- [mpi_library_alone_stops_an_earlier_program](mpi_library_alone_stops_an_earlier_program.md): The MPI library alone kept a program with the recorder of 1.4.0 from starting.
- [mpi_waits_use_up_the_programs_name_bytes](mpi_waits_use_up_the_programs_name_bytes.md): MPI's waits used up the program's `name_bytes`.
- [nameless_launches_get_no_trace](nameless_launches_get_no_trace.md): Two nameless launches of one size that overlapped got no trace.
- [nameless_launches_on_hosts_get_no_trace](nameless_launches_on_hosts_get_no_trace.md): Nameless launches that overlapped on several hosts got no trace, though their commands differed.
- [new_coordinator_forgets_an_absent_host](new_coordinator_forgets_an_absent_host.md): A restarted coordinator forgot a host that had never joined.
- [new_srun_switches_change_the_programs_arguments](new_srun_switches_change_the_programs_arguments.md): After a new switch of `srun`, the program's own `--export` was rewritten.
- [no_trace_at_time_limit_with_cgroups](no_trace_at_time_limit_with_cgroups.md): Where Slurm tracks processes by cgroup, a program that outlived SIGTERM left no trace.
- [old_recorder_follows_the_calendar](old_recorder_follows_the_calendar.md): With the static recorder of 1.1, a jump of the calendar stretched the run.
- [one_failed_stat_costs_the_whole_trace](one_failed_stat_costs_the_whole_trace.md): One failed stat costs the whole trace.
- [one_pcontrol_turns_own_steps_into_ticks](one_pcontrol_turns_own_steps_into_ticks.md): One `MPI_Pcontrol(1)` turned a program's last steps into ticks.
- [one_silent_host_makes_all_ranks_unheard](one_silent_host_makes_all_ranks_unheard.md): One silent host makes all ranks unheard.
- [one_srun_torchrun_for_each_host_saves_nothing](one_srun_torchrun_for_each_host_saves_nothing.md): One srun torchrun for each host saves nothing.
- [open_handles_die_at_exit_0](open_handles_die_at_exit_0.md): Open handles die at an exit with status 0.
- [other_signals_kill_the_job](other_signals_kill_the_job.md): A warning signal other than six known ones killed `run`, and the job with it.
- [out_taken_before_a_late_tracer](out_taken_before_a_late_tracer.md): If `--out` appeared while the tracer was late, there was no trace.
- [outer_timeout_never_reaches_own_group](outer_timeout_never_reaches_own_group.md): Under `timeout`, `run` swallowed the signal if its command had taken its own group.
- [own_asan_options_abort_program](own_asan_options_abort_program.md): A sanitized program aborted under `run` if its script set `ASAN_OPTIONS`.
- [own_group_gets_job_signal_twice](own_group_gets_job_signal_twice.md): A command with a group of its own got a signal to every process twice.
- [own_sanitizer_defaults_abort_program](own_sanitizer_defaults_abort_program.md): A sanitized program with its own default options aborted if the command set `ASAN_OPTIONS`.
- [patient_handles_wait_for_a_killed_tracer](patient_handles_wait_for_a_killed_tracer.md): A patient program waited for ever for a tracer that was killed.
- [patient_handles_wait_for_an_ended_tracer](patient_handles_wait_for_an_ended_tracer.md): A patient program waited for a tracer that had ended.
- [port_range_gets_no_trace](port_range_gets_no_trace.md): With a range of ports for Open MPI's daemons, a job on several hosts got no trace.
- [preload_for_one_program_unloads_the_other](preload_for_one_program_unloads_the_other.md): A tool that was preloaded into one program of `srun A : B` left the other untraced.
- [printed_close_lacks_a_late_hosts_rows](printed_close_lacks_a_late_hosts_rows.md): The printed `close` left out a late host's rows.
- [programs_app_argument_is_replaced](programs_app_argument_is_replaced.md): A program's own `--app FILE` was replaced after an mpirun switch that `run` does not know.
- [programs_of_one_name_are_one_group](programs_of_one_name_are_one_group.md): Two programs whose files had one name were one group.
- [python_parent_is_apart_from_its_workers](python_parent_is_apart_from_its_workers.md): A Python parent is apart from its workers.
- [quoted_none_cuts_export_list](quoted_none_cuts_export_list.md): A quoted value with `none` in it cut `srun --export` short.
- [rank_file_gets_no_trace](rank_file_gets_no_trace.md): Open MPI's rank file got no trace.
- [rank_file_in_a_setting_gets_no_trace](rank_file_in_a_setting_gets_no_trace.md): Open MPI got no trace if a variable named its rank file.
- [rank_file_in_the_users_settings_gets_no_trace](rank_file_in_the_users_settings_gets_no_trace.md): Open MPI got no trace if the user's file of settings named a rank file.
- [refused_init_ends_recording](refused_init_ends_recording.md): A `laggard_init` that was refused turned the recorder off for good.
- [relative_hosts_get_no_trace](relative_hosts_get_no_trace.md): Hosts that were chosen by position, as in `-H +n0`, got no trace.
- [renamed_folder_leaves_the_trace_in_tmp](renamed_folder_leaves_the_trace_in_tmp.md): A script that renames its output folder leaves the trace among the node's temporary files.
- [replaced_program_stops_saving](replaced_program_stops_saving.md): A rebuild or an upgrade under a running job stopped its saving.
- [retries_use_up_a_jobs_steps](retries_use_up_a_jobs_steps.md): Retries on a dead host could use up a job's steps.
- [retry_under_hydras_port_range_saves_nothing](retry_under_hydras_port_range_saves_nothing.md): Retry under Hydra's port range saves nothing.
- [role_hangs_between_fork_and_exec](role_hangs_between_fork_and_exec.md): Under the address sanitizer, a role can hang before it starts.
- [rounds_of_a_wrapper_are_saved_crosswise](rounds_of_a_wrapper_are_saved_crosswise.md): Rounds of a wrapper are saved crosswise.
- [run_killed_before_a_late_tracer](run_killed_before_a_late_tracer.md): If `run` was killed while the tracer was late, there was no trace.
- [run_saves_no_standby_of_a_lost_host](run_saves_no_standby_of_a_lost_host.md): Run saves no standby of a lost host.
- [script_ends_the_trace_of_ranks_that_go_on](script_ends_the_trace_of_ranks_that_go_on.md): A script's death ended the trace of ranks that went on after SIGTERM.
- [scripts_coupled_srun_loses_a_program](scripts_coupled_srun_loses_a_program.md): If a script's `srun A : B` preloaded a tool into B alone, A was not traced.
- [scripts_own_kill_0_ends_tracing](scripts_own_kill_0_ends_tracing.md): A script's own `kill 0` ended the tracing of later launches.
- [scripts_srun_drops_users_preload](scripts_srun_drops_users_preload.md): A script's `srun --export=ALL,LD_PRELOAD=LIB` lost LIB.
- [scripts_srun_with_a_list_of_exports_gets_no_trace](scripts_srun_with_a_list_of_exports_gets_no_trace.md): A script's `srun --export=NONE` got no trace.
- [second_copy_lacks_the_kept_rows](second_copy_lacks_the_kept_rows.md): The "second copy" of a trace that was completed from kept rows lacks those steps.
- [second_job_on_given_aggregators_ends_the_first](second_job_on_given_aggregators_ends_the_first.md): A second `run` with the same aggregators ended the live job's run, and took its trace.
- [second_killed_tracer_is_revived_late](second_killed_tracer_is_revived_late.md): A second host's killed tracer comes back too late for a cancel.
- [sent_sigint_lets_script_go_on](sent_sigint_lets_script_go_on.md): SIGINT that a program sent to a script's group did not end the script.
- [serial_tool_takes_trace](serial_tool_takes_trace.md): A serial tool in the job's script took the trace file.
- [settings_in_a_tune_file_get_no_trace](settings_in_a_tune_file_get_no_trace.md): Settings in Open MPI's `--tune` file did not reach the tracer's mpirun.
- [short_options_and_open_quotes_of_srun](short_options_and_open_quotes_of_srun.md): `srun --exp=A=1` got no trace, and an apostrophe in a script's `--export` spoiled its variable.
- [signal_by_mpirun_words_is_swallowed](signal_by_mpirun_words_is_swallowed.md): `pkill -f 'mpirun -np 2'` did not reach Open MPI's mpirun.
- [signal_by_pidof_is_swallowed](signal_by_pidof_is_swallowed.md): A signal to the processes of Laggard's executable never reached the command.
- [signal_to_the_group_arrives_twice](signal_to_the_group_arrives_twice.md): A signal to the process group reached the command twice.
- [slow_batch_systems_signal_arrives_twice](slow_batch_systems_signal_arrives_twice.md): A slow batch system's signal reached the command twice.
- [slow_login_splits_a_launch_of_hydra](slow_login_splits_a_launch_of_hydra.md): Slow login splits a launch of hydra.
- [slow_squeue_misses_the_time_limit](slow_squeue_misses_the_time_limit.md): If `squeue` was slow, a job that trapped SIGTERM left no trace at its end.
- [slow_tracer_holds_up_the_command](slow_tracer_holds_up_the_command.md): The command waited up to 10 s for a slow tracer, and a batch job then lost its trace.
- [spare_host_that_fails_to_start_stays_dead](spare_host_that_fails_to_start_stays_dead.md): A spare host whose tracer failed to start never got one.
- [spare_hosts_write_no_trace_of_a_lost_host](spare_hosts_write_no_trace_of_a_lost_host.md): Spare hosts write no trace when the host with `run` and all ranks is lost.
- [spawned_python_workers_are_groups](spawned_python_workers_are_groups.md): Each worker that Python spawns is a group.
- [squeues_variables_end_the_trace_at_a_warning](squeues_variables_end_the_trace_at_a_warning.md): squeue's variables end the trace at a warning.
- [srun_switches_are_misread](srun_switches_are_misread.md): After an unknown switch of `srun`, the program's own `--export` was rewritten.
- [static_ports_stop_the_program](static_ports_stop_the_program.md): With Open MPI's static ports, the tracer's `mpirun` took them from the user's.
- [static_recorder_drops_a_plug_ins_regions](static_recorder_drops_a_plug_ins_regions.md): A static recorder dropped a plug-in's regions.
- [static_recorder_gets_no_waits](static_recorder_gets_no_waits.md): With the static recorder, the MPI and Kokkos libraries recorded nothing.
- [static_recorder_splits_a_launch](static_recorder_splits_a_launch.md): With the static recorder, `--mpi` or `--kokkos` recorded each process twice.
- [status_calls_a_finished_launch_stuck](status_calls_a_finished_launch_stuck.md): `status` calls a job's finished launch stuck.
- [subshells_kill_0_ends_tracing](subshells_kill_0_ends_tracing.md): A subshell's `kill 0` ended the tracing of later launches.
- [suspended_ranks_of_mpich_lose_their_last_steps](suspended_ranks_of_mpich_lose_their_last_steps.md): A suspended job of MPICH loses its last second of steps.
- [sweep_takes_a_live_folder](sweep_takes_a_live_folder.md): After a jump of the calendar, another run swept a live job's rings.
- [sweep_with_a_double_share_is_set_aside](sweep_with_a_double_share_is_set_aside.md): A sweep in which one rank has a double share was taken for mixed turns.
- [system_limit_on_tls_stops_all_tracing](system_limit_on_tls_stops_all_tracing.md): System limit on TLS stops all tracing.
- [taken_long_name_stops_the_command](taken_long_name_stops_the_command.md): A long name that is taken keeps the command from starting.
- [taken_names_delay_the_command](taken_names_delay_the_command.md): Each earlier job of the same name held the command back by 14 ms.
- [task_farm_loses_its_last_launches](task_farm_loses_its_last_launches.md): Launches that had no roles 42 s after their script's end were given up and deleted.
- [test_counts_the_kernels_own_page_fault](test_counts_the_kernels_own_page_fault.md): A test took the kernel's own page fault for the recorder's.
- [torchrun_restart_loses_the_trace](torchrun_restart_loses_the_trace.md): After torchrun restarted its workers on several hosts, every step was a gap.
- [torchruns_two_seconds_apart_are_refused](torchruns_two_seconds_apart_are_refused.md): Torchruns two seconds apart are refused.
- [tracer_killed_between_launches_is_revived_late](tracer_killed_between_launches_is_revived_late.md): A tracer that is killed between launches comes back too late for a cancel.
- [tracer_killed_just_before_a_cancel](tracer_killed_just_before_a_cancel.md): A tracer that was killed just before `scancel` took the last steps.
- [tracer_late_on_all_hosts_is_not_awaited](tracer_late_on_all_hosts_is_not_awaited.md): A tracer that was late on all hosts was not awaited.
- [tracer_stays_dead_once_a_node_is_down](tracer_stays_dead_once_a_node_is_down.md): No tracer was started again once Slurm had taken a node away.
- [tracer_uses_up_the_soft_process_limit](tracer_uses_up_the_soft_process_limit.md): The tracer used up a job's soft `ulimit -u`.
- [two_lost_spare_nodes_stop_saving_on_sound_stores](two_lost_spare_nodes_stop_saving_on_sound_stores.md): Two lost spare nodes stop saving for good, though the long-lived stores are sound.
- [two_programs_of_a_step_lose_a_cut_hosts_rows](two_programs_of_a_step_lose_a_cut_hosts_rows.md): Two programs of one step lost a cut-off host's rows.
- [two_python_scripts_are_one_group](two_python_scripts_are_one_group.md): Two Python scripts were one group.
- [two_stores_stay_on_one_host](two_stores_stay_on_one_host.md): Two stores stay on one host.
- [two_torchruns_on_different_hosts_are_mixed](two_torchruns_on_different_hosts_are_mixed.md): Two torchruns on different hosts are mixed.
- [two_torchruns_with_local_masters_are_mixed](two_torchruns_with_local_masters_are_mixed.md): Two torchruns with local masters are mixed.
- [underscore_exit_0_is_a_death](underscore_exit_0_is_a_death.md): A process that leaves by `_exit(0)` is said to have died.
- [unknown_name_of_a_master_splits_its_job](unknown_name_of_a_master_splits_its_job.md): A master's name that only the ranks' hosts knew split one job, or got two refused.
- [unloaded_plug_in_counts_as_a_death](unloaded_plug_in_counts_as_a_death.md): A process that unloaded its static recorder, and exited with 0, was saved as dead.
- [unloaded_static_recorder_crashes_exit](unloaded_static_recorder_crashes_exit.md): A plug-in with the static recorder crashed the program once it was unloaded.
- [unreadable_cluster_file_stops_the_job](unreadable_cluster_file_stops_the_job.md): In a batch job, a cluster file that could not be read kept the program from running.
- [unsynced_identity_spoils_kept_rows](unsynced_identity_spoils_kept_rows.md): A power cut could empty the identity of kept rows, and `close` then refused them all.
- [untraced_job_loses_its_asan_option](untraced_job_loses_its_asan_option.md): A batch job that ran untraced lost its own `verify_asan_link_order=0`.
- [unused_second_mpi_kills_program](unused_second_mpi_kills_program.md): A Python program died under `run` if one of its modules was linked with another MPI.
- [users_preload_is_dropped](users_preload_is_dropped.md): `srun --export=ALL,LD_PRELOAD=LIB` ran the ranks without the library.
- [warning_in_an_outage_ends_the_trace](warning_in_an_outage_ends_the_trace.md): A warning in an outage ended the trace if Slurm was silent.
- [warning_while_slurm_is_silent_ends_the_trace](warning_while_slurm_is_silent_ends_the_trace.md): A warning ended the trace if Slurm was silent.
- [work_before_laggard_finish_is_dropped](work_before_laggard_finish_is_dropped.md): Work after the last step was missing if `laggard_finish` came before `MPI_Finalize`.
- [work_in_an_exit_handler_is_dropped](work_in_an_exit_handler_is_dropped.md): If an exit handler or a global's destructor called `MPI_Finalize`, its time was lost.
- [work_in_finalize_callbacks_is_dropped](work_in_finalize_callbacks_is_dropped.md): Work in `MPI_Finalize`'s callbacks was missing, with no gap.

## Booking: the recorder, the MPI library and naming

- [agent_keeps_soft_file_limit](agent_keeps_soft_file_limit.md): With the usual limit of open files, an agent stopped sampling some of 128 ranks.
- [arrays_on_the_stack_blame_wrong_function](arrays_on_the_stack_blame_wrong_function.md): With MPI calls at many depths of the stack, all ranks got the host's mix of functions.
- [background_thread_invents_idle_threads](background_thread_invents_idle_threads.md): A background thread made a third of an even OpenMP loop idle.
- [blocked_rank_is_placed_in_main](blocked_rank_is_placed_in_main.md): A rank that blocked after queueing had part of its sleep in other functions, and "died in main".
- [blocking_between_polls_is_work](blocking_between_polls_is_work.md): A loop of polls that rests in a plain `read` is booked as work.
- [brief_functions_pass_their_error](brief_functions_pass_their_error.md): A function that runs for only a second or so could be off by more than its stated error.
- [bytes_make_a_last_step_and_a_false_finding](bytes_make_a_last_step_and_a_false_finding.md): Bytes make a last step and a false finding.
- [call_faults_on_its_own_code](call_faults_on_its_own_code.md): A recording call took a page fault on its own code.
- [cancelled_progress_thread_hides_io](cancelled_progress_thread_hides_io.md): After a progress thread was cancelled in its nap, all blocking was `MPI on other threads`.
- [change_of_function_is_dated_wrongly](change_of_function_is_dated_wrongly.md): A change of function is dated wrongly.
- [clang_openmp_loops_share_one_name](clang_openmp_loops_share_one_name.md): Built with clang, all OpenMP loops of a program were one region.
- [clang_programs_get_no_lines](clang_programs_get_no_lines.md): Programs that clang built had no source lines, and no inlined functions.
- [clock_setting_loses_names](clock_setting_loses_names.md): After laggard_set("clock", "monotonic"), samples were not placed.
- [communication_threads_bytes_are_zero](communication_threads_bytes_are_zero.md): Communication threads' bytes are zero.
- [computing_beside_a_communication_thread_loses_its_name](computing_beside_a_communication_thread_loses_its_name.md): Beside a communication thread, computing was saved as sleep.
- [console_script_takes_all_time](console_script_takes_all_time.md): An installed Python program has all its time in the script that starts it.
- [count_goes_to_the_tick_before](count_goes_to_the_tick_before.md): A count can be saved a tick early where a host's clock lay apart.
- [count_in_a_tail_is_dropped](count_in_a_tail_is_dropped.md): Count in a tail is dropped.
- [count_lists_shrink_after_ranks_end](count_lists_shrink_after_ranks_end.md): Count lists shrink after ranks end.
- [count_moves_time_to_another_function](count_moves_time_to_another_function.md): Count moves time to another function.
- [count_past_the_limit_reads_as_exact_zero](count_past_the_limit_reads_as_exact_zero.md): Count past the limit reads as exact zero.
- [count_set_after_the_last_step_counts_once_more](count_set_after_the_last_step_counts_once_more.md): With summed steps, a count that was set after the last step counted once more.
- [crash_in_container_invents_time](crash_in_container_invents_time.md): A crash of ranks in a container stretches the run.
- [crowded_ranks_get_no_samples](crowded_ranks_get_no_samples.md): Where many ranks took turns on few cores, hardly a sample was taken.
- [cxx_templates_are_named_after_return_types](cxx_templates_are_named_after_return_types.md): C++ templates were named after their return types.
- [driver_script_takes_all_time](driver_script_takes_all_time.md): An installed Python program had all its time in the user's driver script.
- [each_launch_leaks_shared_memory](each_launch_leaks_shared_memory.md): Each launch could leave 1.4 MB a rank in shared memory until the job's end.
- [earlier_mpi_librarys_naps_become_work](earlier_mpi_librarys_naps_become_work.md): Naps between polls became work, if release 1.2's MPI library had recorded them.
- [earlier_samples_called_exact](earlier_samples_called_exact.md): Readers called the sampled times in traces of releases 1.1 and 1.2 exact.
- [early_region_number_given_twice](early_region_number_given_twice.md): A region that was named before set-up lost its number to a later one.
- [empty_rank_gets_a_wild_speed](empty_rank_gets_a_wild_speed.md): Empty rank gets a wild speed.
- [even_pool_is_called_uneven](even_pool_is_called_uneven.md): A pool whose threads had equal tasks was told to deal its work out evenly.
- [facts_that_misleading_answers_lacked](facts_that_misleading_answers_lacked.md): A rank blocked in `MPI_Finalize` was finished, a hung rank a group, and crowded threads a lost core.
- [final_output_leaves_one_rank_in_the_costs](final_output_leaves_one_rank_in_the_costs.md): Final output leaves one rank in the costs.
- [finalize_callbacks_behind_a_tool_are_dropped](finalize_callbacks_behind_a_tool_are_dropped.md): Behind another profiling tool, work in `MPI_Finalize`'s callbacks is missing.
- [finished_request_in_a_copy_turns_naps_into_work](finished_request_in_a_copy_turns_naps_into_work.md): A loop of polls and naps was work again, if its requests were copied or its polls lay apart.
- [finished_request_turns_naps_into_work](finished_request_turns_naps_into_work.md): A loop of tests and naps was work, if the last request that it tested had completed.
- [first_of_two_naps_is_work](first_of_two_naps_is_work.md): If a polling loop napped twice in a round, the first nap was work.
- [fortran_names_do_not_compile](fortran_names_do_not_compile.md): Fortran that follows the manual does not compile.
- [function_vanishes_after_setup](function_vanishes_after_setup.md): A function vanished from one rank when its peer slowed down.
- [guest_loses_its_last_step_in_an_exit_handler](guest_loses_its_last_step_in_an_exit_handler.md): A program with its own recorder that left by `_exit` in an exit handler lost its last step.
- [handles_get_false_savings](handles_get_false_savings.md): Rows that were handed in faster than their times got savings of 0 ns, or of 2,432%.
- [hung_rank_is_placed_in_the_wrong_function](hung_rank_is_placed_in_the_wrong_function.md): A hung rank was said to be in the function that is usually largest.
- [idle_threads_of_other_jobs_take_names](idle_threads_of_other_jobs_take_names.md): Idle threads of a user's other jobs took the locked memory for samples.
- [kept_rows_give_work_to_the_caller_of_mpi](kept_rows_give_work_to_the_caller_of_mpi.md): Kept rows gave work to the routine that calls MPI.
- [kernel_time_loses_its_name_in_silence](kernel_time_loses_its_name_in_silence.md): For an ordinary user, time in the kernel lost its name, and nothing said why.
- [killed_rank_died_in_main](killed_rank_died_in_main.md): A rank that was killed in a long function had sometimes "died in main".
- [kokkos_before_mpi_gives_empty_trace](kokkos_before_mpi_gives_empty_trace.md): With `--kokkos`, starting Kokkos before MPI lost steps, waits and work.
- [large_count_halves_the_ring](large_count_halves_the_ring.md): Large count halves the ring.
- [large_count_in_ticks_blames_the_ring](large_count_in_ticks_blames_the_ring.md): Large count in ticks blames the ring.
- [largest_wait_is_other_waits](largest_wait_is_other_waits.md): Beside 40 own regions, a wait that grew late got no name.
- [last_seconds_on_a_shared_core_go_to_main](last_seconds_on_a_shared_core_go_to_main.md): On a shared core, part of a program's last function was saved as `main`.
- [last_stretch_before_exit_gets_wrong_function](last_stretch_before_exit_gets_wrong_function.md): If an exit handler called MPI_Finalize, the end of the last function got another's name.
- [late_mpi_resets_function_pointers](late_mpi_resets_function_pointers.md): Loading MPI reset a variable of the program.
- [late_paths_merge_for_a_beat](late_paths_merge_for_a_beat.md): Paths with one instruction and depth were told apart at one a second.
- [late_wait_of_a_large_program_has_no_name](late_wait_of_a_large_program_has_no_name.md): After a set-up with 240 large stretches, the largest wait had no name.
- [lazy_deepbind_module_is_untimed](lazy_deepbind_module_is_untimed.md): A module that was loaded lazily with `RTLD_DEEPBIND` was not timed.
- [linked_profiler_moves_waits_to_another_caller](linked_profiler_moves_waits_to_another_caller.md): Behind a linked profiler, all waits of one call went to one caller.
- [linked_program_loses_its_last_step_at_exit](linked_program_loses_its_last_step_at_exit.md): A program that links the MPI library and left by `_exit` in an exit handler lost its last step.
- [loaded_recorder_ends_at_mpi_finalize](loaded_recorder_ends_at_mpi_finalize.md): A program that loads the recorder itself lost its regions after `MPI_Finalize`.
- [long_function_partly_booked_to_main](long_function_partly_booked_to_main.md): Whole seconds of a long function were booked to main.
- [long_poll_booked_as_work](long_poll_booked_as_work.md): Time inside MPI_Test was booked as the program's work.
- [long_sleep_after_polls_is_a_wait_in_ticks](long_sleep_after_polls_is_a_wait_in_ticks.md): In ticks, a long sleep after a loop of polls is saved as waiting.
- [long_timed_wait_between_polls_is_work_in_ticks](long_timed_wait_between_polls_is_work_in_ticks.md): In ticks, a long timed wait between polls is saved as work.
- [longjmp_turns_waits_into_work](longjmp_turns_waits_into_work.md): After a longjmp out of an MPI call, deeper calls went untimed.
- [lost_core_between_polls_is_wait](lost_core_between_polls_is_wait.md): A rank that shared its core was shown as waiting, if it tested several requests as it computed.
- [lost_core_in_a_slow_spin_is_work](lost_core_in_a_slow_spin_is_work.md): A spin that was mostly between its polls had much of a lost core booked as work.
- [lost_core_mispriced](lost_core_mispriced.md): A lost core was priced too low, and stops were dated too early. It no longer shows.
- [many_persistent_sends_go_uncounted](many_persistent_sends_go_uncounted.md): Most of 100,000 persistent sends went uncounted.
- [mean_count_passes_its_largest](mean_count_passes_its_largest.md): Mean count passes its largest.
- [missed_ends_swallow_later_regions](missed_ends_swallow_later_regions.md): After 63 missed ends, later regions' time went to the wrong one.
- [mpi_started_on_a_passing_thread_ends_trace](mpi_started_on_a_passing_thread_ends_trace.md): The trace ended in silence with the thread that had started MPI.
- [mpi_step_in_omp_single_loses_steps](mpi_step_in_omp_single_loses_steps.md): With the step's collective in `omp single`, ranks ended different steps.
- [mpi_waits_push_out_own_regions](mpi_waits_push_out_own_regions.md): MPI waits push out own regions.
- [mpi_waits_shorten_the_rings_outage](mpi_waits_shorten_the_rings_outage.md): MPI's waits shorten the outage that a ring outlasts.
- [name_leaves_deaths_and_tails_unnamed](name_leaves_deaths_and_tails_unnamed.md): `name` left deaths and tails unnamed.
- [name_refuses_program_with_a_space](name_refuses_program_with_a_space.md): `name` refused a program with a space in its name.
- [naming_a_late_region_takes_over_10_us](naming_a_late_region_takes_over_10_us.md): Naming a region past the 128th took over 10 µs.
- [nonblocking_output_is_a_wait](nonblocking_output_is_a_wait.md): Independent output was booked as waiting if it was nonblocking.
- [one_count_uses_up_anothers_limit](one_count_uses_up_anothers_limit.md): One count uses up another's limit.
- [one_visit_spoils_a_hosts_samples](one_visit_spoils_a_hosts_samples.md): One ill-timed look could cost a host its functions, or crash its agent.
- [open_file_request_slows_every_poll](open_file_request_slows_every_poll.md): An outstanding nonblocking write slowed each call on many requests.
- [openmp_barrier_between_polls_is_mpi_wait](openmp_barrier_between_polls_is_mpi_wait.md): OpenMP loops between polls were booked as waiting in MPI_Test.
- [other_threads_waits_are_a_coin_toss](other_threads_waits_are_a_coin_toss.md): `MPI on other threads` took whole seconds or nothing.
- [output_before_a_wait_for_a_thread_is_a_wait](output_before_a_wait_for_a_thread_is_a_wait.md): Output before a wait for a thread is saved as a wait.
- [output_beside_a_communication_thread_loses_its_name](output_beside_a_communication_thread_loses_its_name.md): Beside a communication thread, output and computing lost time to the function that waits for it.
- [output_beside_a_message_is_a_wait](output_beside_a_message_is_a_wait.md): Output is a wait if one `MPI_Waitall` covers it and a message.
- [output_beside_a_null_request_is_a_wait](output_beside_a_null_request_is_a_wait.md): Output beside a null request is a wait.
- [outside_region_lost_with_mpi_library](outside_region_lost_with_mpi_library.md): laggard_outside held only until the first MPI call.
- [overloads_blame_the_wrong_line](overloads_blame_the_wrong_line.md): A finding cites the line of a balanced function of the same name.
- [overwritten_plug_in_keeps_its_old_names](overwritten_plug_in_keeps_its_old_names.md): A plug-in that was written over kept its old names.
- [own_count_of_bytes_is_doubled](own_count_of_bytes_is_doubled.md): Own count of bytes is doubled.
- [own_finish_loses_other_threads_bytes](own_finish_loses_other_threads_bytes.md): A program's own finish loses its other threads' bytes.
- [own_region_around_an_estimate_is_exact](own_region_around_an_estimate_is_exact.md): An own region around an estimate is called exact.
- [own_regions_hide_other_threads_waits](own_regions_hide_other_threads_waits.md): With regions of its own, a program's sleep for another thread's MPI call was work.
- [past_functions_go_on_getting_time](past_functions_go_on_getting_time.md): Late in a run of many phases, functions go on getting time after their last call.
- [paused_agent_turns_waits_into_work](paused_agent_turns_waits_into_work.md): A paused agent turns waits for a thread into work.
- [pcontrol_doubles_kokkos_steps](pcontrol_doubles_kokkos_steps.md): MPI_Pcontrol ended steps although LAGGARD_KOKKOS_STEP named them.
- [pcontrol_off_on_in_a_thread_ends_steps](pcontrol_off_on_in_a_thread_ends_steps.md): Switching profiling off and on in a helper thread lost the program's steps.
- [persistent_sends_go_uncounted](persistent_sends_go_uncounted.md): Persistent sends go uncounted.
- [polled_work_is_wait_after_agent_restart](polled_work_is_wait_after_agent_restart.md): Computing between polls was saved as waiting, for as long as the agent was away.
- [polling_regions_become_other_work](polling_regions_become_other_work.md): Time in a program's own regions was saved as `other work`, if they polled.
- [polls_of_own_window_are_work](polls_of_own_window_are_work.md): A rank that polled its own window was saved as working.
- [progress_thread_hides_own_regions_stall](progress_thread_hides_own_regions_stall.md): Beside a progress thread, a stall in the program's own input region was an MPI wait.
- [progress_thread_turns_a_pools_work_into_waits](progress_thread_turns_a_pools_work_into_waits.md): Beside a progress thread, a thread pool's work was saved as waiting.
- [python_threads_are_called_sleep](python_threads_are_called_sleep.md): Python functions on a pool's thread were saved as the main thread's sleep.
- [reachable_static_recorder_is_refused](reachable_static_recorder_is_refused.md): `--mpi` refused a static recorder whose calls it could reach.
- [rebuilt_program_loses_its_names](rebuilt_program_loses_its_names.md): A rebuilt program lost its names.
- [regions_after_mpi_finalize_vanish](regions_after_mpi_finalize_vanish.md): Kokkos regions after `MPI_Finalize` were missing, with no gap.
- [reloaded_fortran_plugin_crashes](reloaded_fortran_plugin_crashes.md): A program that loaded a Fortran plug-in again crashed under `run`.
- [replaced_agent_understates_a_functions_error](replaced_agent_understates_a_functions_error.md): A replaced agent understated a function's error.
- [rows_of_1_1_lose_their_names](rows_of_1_1_lose_their_names.md): Rows that release 1.1 kept lost all their names.
- [salvage_blames_the_wrong_function](salvage_blames_the_wrong_function.md): Rows that were completed from kept rows had the wrong functions.
- [salvages_root_reads_a_dead_cluster](salvages_root_reads_a_dead_cluster.md): `close` took 20 s, since its root read a local variable that had gone.
- [sampled_times_called_exact](sampled_times_called_exact.md): The report blamed the wrong function, and sampled times were called exact.
- [sampling_error_passes_the_run](sampling_error_passes_the_run.md): A sampling error was longer than the run.
- [shared_core_inflates_sleep_past_stated_error](shared_core_inflates_sleep_past_stated_error.md): On a shared core, a function that sleeps got far more than its time and stated error.
- [short_lived_threads_are_called_sleep](short_lived_threads_are_called_sleep.md): Work on threads that each step starts is saved as the main thread's sleep.
- [short_own_regions_between_polls_vanish](short_own_regions_between_polls_vanish.md): An own region of under a microsecond between polls lost its time.
- [short_shared_memory_invents_a_group](short_shared_memory_invents_a_group.md): With little shared memory, the last ranks had no names and became a group.
- [short_shared_memory_loses_names_in_silence](short_shared_memory_loses_names_in_silence.md): Nothing said that a rank without its path file had no names.
- [skip_shifts_summed_steps](skip_shifts_summed_steps.md): With summed steps, a skipped step shifts that rank's later rows.
- [sleep_after_polling_loop_is_wait](sleep_after_polling_loop_is_wait.md): A sleep after a loop of polls and naps was saved as waiting.
- [sleep_elsewhere_turns_work_into_waits](sleep_elsewhere_turns_work_into_waits.md): Computing between polls was booked as waiting, if the rank blocked anywhere else.
- [sleep_in_a_wait_region_is_taken_from_work](sleep_in_a_wait_region_is_taken_from_work.md): Sleep in a wait region is taken from the work before it.
- [sleep_stays_with_an_earlier_function](sleep_stays_with_an_earlier_function.md): Sleep that moved to another function stayed with an earlier one.
- [small_ring_at_all_limits_is_unreadable](small_ring_at_all_limits_is_unreadable.md): A small ring at all limits is unreadable.
- [solver_threads_bytes_are_zero](solver_threads_bytes_are_zero.md): A solver thread's bytes are zero.
- [solver_threads_work_is_a_wait](solver_threads_work_is_a_wait.md): A solver thread's work is saved as a wait.
- [spin_in_omp_single_is_work_beside_overlap](spin_in_omp_single_is_work_beside_overlap.md): Another thread's waiting is work if the main thread computes through other waits.
- [spin_through_a_region_is_work](spin_through_a_region_is_work.md): A loop that waits on MPI_Test was booked as work, if the function that polls had a region.
- [spinning_pool_hides_other_threads_waits](spinning_pool_hides_other_threads_waits.md): Beside OpenMP workers that spin when idle, the wait for a communication thread was work.
- [stall_beside_a_communication_thread_is_a_wait](stall_beside_a_communication_thread_is_a_wait.md): Beside a communication thread, one rank's stall was saved mostly as a wait.
- [static_recorder_in_library_takes_failure_for_finish](static_recorder_in_library_takes_failure_for_finish.md): `exit(1)` counted as a finish if a library's constructor had started the static recorder.
- [status_of_nonblocking_output_is_a_wait](status_of_nonblocking_output_is_a_wait.md): Independent output was waiting if `MPI_Request_get_status` polled it.
- [stopped_inside_an_add](stopped_inside_an_add.md): A stop of over 3 s inside `laggard_add` makes a gap of one tick.
- [submodule_procedures_share_one_name](submodule_procedures_share_one_name.md): All procedures of a Fortran submodule are one region.
- [sum_steps_starves_expected_steps](sum_steps_starves_expected_steps.md): With `--sum-steps`, a true `--expected-steps` left most of the budget unspent.
- [time_outside_regions_is_other_work](time_outside_regions_is_other_work.md): With the MPI library linked, the time outside a program's regions was `other work`.
- [timed_wait_between_polls_is_work](timed_wait_between_polls_is_work.md): A loop that napped in a timed wait was booked as work.
- [tool_on_one_rank_takes_its_place](tool_on_one_rank_takes_its_place.md): A tool that rank 0's wrapper ran first was saved as rank 0 of the model.
- [two_hosts_lose_the_function](two_hosts_lose_the_function.md): On two hosts, the guilty function often went unnamed.
- [uneven_pool_with_timed_waits_looks_even](uneven_pool_with_timed_waits_looks_even.md): An uneven pool whose workers wait with a time limit looked even.
- [valgrind_fails_under_run](valgrind_fails_under_run.md): A program that is clean under valgrind fails under `run`.
- [wait_in_omp_single_is_work](wait_in_omp_single_is_work.md): Waiting in MPI inside `omp single` was work, if another thread took it.
- [wait_named_like_its_function_is_work](wait_named_like_its_function_is_work.md): An own wait with its function's name was saved as work.
- [waiting_threads_function_gets_the_work](waiting_threads_function_gets_the_work.md): The main thread's output is saved under the function of a thread that only waits in MPI.
- [weighted_partition_blames_a_sound_host](weighted_partition_blames_a_sound_host.md): Weighted partition blames a sound host.
- [work_after_a_nap_vanishes](work_after_a_nap_vanishes.md): Computing between a nap and the next poll vanished from its function or region.
- [work_after_a_polling_loop_is_wait](work_after_a_polling_loop_is_wait.md): Computing after a loop of polls and naps was booked as waiting, if a step ended first.
- [work_after_last_step_is_dropped](work_after_last_step_is_dropped.md): Work between the last step and MPI_Finalize was missing from the trace.
- [work_before_step_end_gets_wrong_function](work_before_step_end_gets_wrong_function.md): A function that ran at the end of some steps vanished, and another got its time.
- [work_between_puts_is_a_wait](work_between_puts_is_a_wait.md): Work between calls of MPI_Put is a wait.

## The answer: `report`, `stragglers` and `diff`

- [all_clear_for_what_was_not_seen](all_clear_for_what_was_not_seen.md): A trace that cannot show a loss gets an all-clear.
- [analysis_crash_ends_its_host](analysis_crash_ends_its_host.md): A crash of the analysis ended the viewer, or the Python program that asked for it.
- [async_checkpoint](async_checkpoint.md): An uneven checkpoint that cost 5.3% had "no pattern".
- [bad_link_beside_other_causes](bad_link_beside_other_causes.md): A bad link is not named beside other causes, and over budget takes in their victims.
- [balanced_fast_host_gets_speed_1](balanced_fast_host_gets_speed_1.md): Where a balancer has made up for a fast host, the exported costs give all ranks the speed 1.
- [barrier_is_taken_for_the_gpus_wait](barrier_is_taken_for_the_gpus_wait.md): With a GPU's times added, the barrier was left out instead of the GPU's wait.
- [break_even_counts_gap](break_even_counts_gap.md): A gap lowered what one rebalance may cost.
- [change_at_halfway_is_missed](change_at_halfway_is_missed.md): An overload that began exactly halfway was missed or misdated.
- [change_invented_by_budget](change_invented_by_budget.md): A run that never changes "got worse", because the budget narrowed its windows.
- [change_judged_by_one_window_width](change_judged_by_one_window_width.md): Over budget, a plain spell was told as "It got better", or missed.
- [change_told_backwards](change_told_backwards.md): "It got better" was said of the step at which it got worse.
- [checkpoints_in_ticks_are_told_as_growth](checkpoints_in_ticks_are_told_as_growth.md): In ticks, a regular checkpoint was imbalance that grows, or still several findings.
- [checkpoints_in_ticks_fall_apart](checkpoints_in_ticks_fall_apart.md): In ticks, one rank's regular checkpoint was five or six findings.
- [commented_out_region_is_counted](commented_out_region_is_counted.md): A region whose rows are all commented out is counted in silence.
- [count_of_one_rank_blames_anothers_hardware](count_of_one_rank_blames_anothers_hardware.md): A count that only rank 0 states makes another rank "Slower", and is given the cost of all work.
- [coupled_regions_balance](coupled_regions_balance.md): In a coupled run, `diff` and the report's JSON compared a region's ranks with those that never enter it.
- [data_stalls_waited_for_in_step_time](data_stalls_waited_for_in_step_time.md): Rare long stalls get an all-clear if the others wait inside their work.
- [day_and_night_priced_at_nothing](day_and_night_priced_at_nothing.md): Of two sets that are heavy in turn, fixing one saved next to nothing.
- [death_in_lost_steps_makes_another_the_first](death_in_lost_steps_makes_another_the_first.md): A death in lost steps makes another the first.
- [death_makes_a_constant_load_move](death_makes_a_constant_load_move.md): A death made a constant load seem to move.
- [decoding_error_is_idle_after_finishing](decoding_error_is_idle_after_finishing.md): Without a clock, the error of decoding lengthens the run and is told as "idle after finishing".
- [decoding_inflates_a_small_excess](decoding_inflates_a_small_excess.md): A host that is 8% slower is said to be 14% slower.
- [diff_averages_a_first_gap](diff_averages_a_first_gap.md): `diff` prices a first gap at the average, though the clock knows its length.
- [diff_by_time_is_always_same](diff_by_time_is_always_same.md): `diff` gave verdicts on totals that were only the length of what was read.
- [diff_calls_a_run_slower_than_its_trace_of_1_4](diff_calls_a_run_slower_than_its_trace_of_1_4.md): Diff calls a run slower than its trace of 1.4.
- [diff_calls_the_busiest_of_teams_the_mean](diff_calls_the_busiest_of_teams_the_mean.md): `diff` called the busiest of several teams the mean process.
- [diff_checkpoints_hide_slowdown](diff_checkpoints_hide_slowdown.md): `diff` missed a slowdown of 15% beside checkpoints that go by the clock.
- [diff_drops_recorded_waits](diff_drops_recorded_waits.md): `diff` called a run faster that took half as long again.
- [diff_ignores_stalls_in_noise](diff_ignores_stalls_in_noise.md): `diff` called equal runs different if steps stall at random.
- [diff_in_ticks_calls_15_percent_the_same](diff_in_ticks_calls_15_percent_the_same.md): In ticks, `diff` called a run that was 15% slower the same.
- [diff_leaves_out_a_hang](diff_leaves_out_a_hang.md): `diff` gives a hung run 2 s where `report` says 11 s.
- [diff_leaves_out_the_tails](diff_leaves_out_the_tails.md): `diff` leaves out the tails.
- [diff_mixes_two_measures](diff_mixes_two_measures.md): `diff` called the very same work 58% faster.
- [diff_of_a_group_calls_an_untimed_end_exact](diff_of_a_group_calls_an_untimed_end_exact.md): `diff --group` calls a total exact that lacks an end in no region.
- [diff_of_a_group_drops_its_tails](diff_of_a_group_drops_its_tails.md): `diff --group` leaves out a group's tails if ten other ranks have longer ones, and its verdict flips.
- [diff_of_a_group_times_the_other](diff_of_a_group_times_the_other.md): `diff --group` times steps that only another group ran.
- [diff_of_a_killed_run_averages_its_set_up](diff_of_a_killed_run_averages_its_set_up.md): `diff` calls a killed run slower though each of its steps is twice as fast.
- [diff_of_equal_timings_with_ends_in_a_window](diff_of_equal_timings_with_ends_in_a_window.md): `diff` of equal timings with ends in a window.
- [diff_of_overlapping_regions](diff_of_overlapping_regions.md): `diff` gave regions' differences of several times the total's, without a word.
- [diff_open_range_flips_verdict](diff_open_range_flips_verdict.md): Over budget, `diff --steps 100-` called a faster run slower.
- [diff_takes_12_percent_for_noise](diff_takes_12_percent_for_noise.md): `diff` took 12% for noise where long and short steps alternate.
- [diff_takes_every_second_step_for_noise](diff_takes_every_second_step_for_noise.md): `diff` takes a change in every second step for noise, up to 18%.
- [diff_takes_labels_of_time_for_summed_steps](diff_takes_labels_of_time_for_summed_steps.md): `diff` takes steps for summed ones if their labels rise 2% faster.
- [diff_takes_summed_steps_for_slower_ones](diff_takes_summed_steps_for_slower_ones.md): `diff` calls the same program many times slower if one run summed its steps.
- [diff_takes_sums_of_ten_for_slower_sums_of_four](diff_takes_sums_of_ten_for_slower_sums_of_four.md): `diff` calls the same program slower if one run summed four steps and the other ten.
- [diff_without_a_clock_counts_finished_ranks](diff_without_a_clock_counts_finished_ranks.md): Without a clock, ranks that finish early make a run look faster.
- [drift_blamed_twice](drift_blamed_twice.md): Drifting ranks were named again as "the heaviest of the rest".
- [early_finisher_freezes_groups](early_finisher_freezes_groups.md): One rank's finish freezes the groups, and stops their copies.
- [early_finisher_is_the_worst_straggler](early_finisher_is_the_worst_straggler.md): A rank that finishes early is listed as the worst straggler.
- [early_finishers_lose_their_nature](early_finishers_lose_their_nature.md): Of a host that finishes early, `report` cannot tell more work from a slower machine, though the counts do.
- [early_teams_are_outside_any_region](early_teams_are_outside_any_region.md): Teams that were done earlier than the slowest were "outside any region".
- [empty_ranks_make_half_the_others_heavy](empty_ranks_make_half_the_others_heavy.md): Beside a few empty ranks, a finding says that ranks took 21% longer for 1.05 times the cells at the same cost.
- [endless_loop_in_ticks_is_an_overload](endless_loop_in_ticks_is_an_overload.md): An endless loop in ticks is told as an overload.
- [equal_cells_cost_nothing_in_ticks](equal_cells_cost_nothing_in_ticks.md): In ticks, cells that are equal on all ranks surely cost nothing.
- [even_counts_cost_nothing](even_counts_cost_nothing.md): The exported cost of a count is zero if all ranks have equally many.
- [even_load_is_told_as_growing](even_load_is_told_as_growing.md): A rank that was evenly slow was told as imbalance that grows and falls back.
- [export_of_many_regions_does_not_replay](export_of_many_regions_does_not_replay.md): The CSV export of a trace with over 256 regions does not replay.
- [exported_csv_with_na_replays_as_zeros](exported_csv_with_na_replays_as_zeros.md): An export whose empty cells became NA replays as all zeros.
- [false_all_clear_on_stalls](false_all_clear_on_stalls.md): Where the budget ended the search for stalls, `stragglers` and the viewer said that there were none.
- [few_ranks_at_a_lock_get_an_all_clear](few_ranks_at_a_lock_get_an_all_clear.md): Few ranks that write under a lock in every step got no finding.
- [final_output_counts_as_work_of_all](final_output_counts_as_work_of_all.md): One rank's output after the others had finished was booked as the work of all.
- [final_output_halves_rank_0s_speed](final_output_halves_rank_0s_speed.md): One final output, or reading the input, halves rank 0's speed in the exported costs.
- [final_restart_makes_load_move](final_restart_makes_load_move.md): A fixed load and a final restart file were called "Moving load".
- [finish_leaves_half_heavy](finish_leaves_half_heavy.md): Light ranks were named in an overload because they completed a pattern.
- [finish_makes_stalls_of_the_rest_in_ticks](finish_makes_stalls_of_the_rest_in_ticks.md): In ticks, steady ranks were listed as stalled once another had finished.
- [finished_group_gets_anothers_hang](finished_group_gets_anothers_hang.md): `report --group` gives a group that had finished the hang of another group.
- [finished_group_has_a_slowdown](finished_group_has_a_slowdown.md): `report --group` called the life of a group that ends early a slowdown.
- [finished_group_makes_the_other_slow](finished_group_makes_the_other_slow.md): After one group had finished, the other was a "slow group".
- [finished_group_stands_still](finished_group_stands_still.md): A report on steps after a group's end invents a standstill.
- [finished_ranks_are_called_overloaded](finished_ranks_are_called_overloaded.md): Ranks that have finished are called overloaded, or end another's overload.
- [finished_ranks_blamed_after_their_end](finished_ranks_blamed_after_their_end.md): Finished ranks are blamed for another rank's later slowness.
- [folded_regions_unmarked_in_answers](folded_regions_unmarked_in_answers.md): `report` and `diff` gave part of a folded region's time as all of it.
- [free_running_slow_rank_unseen](free_running_slow_rank_unseen.md): A slow rank that ran on after the others had finished got "Load balance is 1.00".
- [frequent_stalls_are_not_listed](frequent_stalls_are_not_listed.md): Stalls were not listed once most steps had one.
- [gap_makes_at_least_false](gap_makes_at_least_false.md): A gap turned a typical stall into a false "at least".
- [gpu_times_shrink_the_saving](gpu_times_shrink_the_saving.md): With a GPU's times added, a fix that saves a third of the run would save at most a fifth.
- [group_denies_barrier](group_denies_barrier.md): `report --group` denied a barrier that all ranks meet in.
- [group_report_counts_finished_ranks](group_report_counts_finished_ranks.md): `report --group` and `diff` counted finished ranks as zero.
- [group_takes_all_cost](group_takes_all_cost.md): Savings of 288 s and 136 s stood beside an imbalance of 327 s.
- [growing_group_figure_of_its_end](growing_group_figure_of_its_end.md): A group that slows steadily was given the figure of its end for the whole span.
- [halves_that_swap_have_no_pattern](halves_that_swap_have_no_pattern.md): Two halves that are heavy in turn lost 30% of the run to "no pattern".
- [hang_beside_an_idle_server_is_an_overload](hang_beside_an_idle_server_is_an_overload.md): A hang beside an idle server is told as an overload.
- [hang_in_polls_has_no_finding](hang_in_polls_has_no_finding.md): A hang has no finding if the other ranks wait by polling.
- [hang_in_steps_gets_an_all_clear](hang_in_steps_gets_an_all_clear.md): A job that hung after its last step got an all-clear.
- [hang_is_a_change_for_the_better](hang_is_a_change_for_the_better.md): A hang is told as a change for the better, and its start as a stall.
- [hang_lowers_the_share_of_waiting](hang_lowers_the_share_of_waiting.md): A hang after the last step lowers the share of waiting, and a death lies after the run.
- [hangs_in_ticks_pass_for_overloads](hangs_in_ticks_pass_for_overloads.md): In ticks, three kinds of hang and a periodic stall were told as overloads.
- [heavy_ranks_finish_invents_an_overload](heavy_ranks_finish_invents_an_overload.md): When heavy ranks finished, all others were called overloaded from then on.
- [hiccup_of_the_others_hides_a_stall](hiccup_of_the_others_hides_a_stall.md): Among few ranks, a long stall can go unlisted if most ranks are held up near its edge.
- [host_that_is_slow_in_one_region_is_missed](host_that_is_slow_in_one_region_is_missed.md): A slow host with less work is missed if it is as quick as any in a small region.
- [identical_ranks_blamed](identical_ranks_blamed.md): Sixteen ranks with identical times had ten "overloaded" ones.
- [idle_rank_counted_twice](idle_rank_counted_twice.md): With an idle rank, the same waiting was both a finding and "a further" loss.
- [idle_server_makes_a_killed_run_a_hang](idle_server_makes_a_killed_run_a_hang.md): A sound run in ticks that meets its time limit is called a hang, if one rank was idle.
- [imbalance_may_cost_nothing_beside_a_sure_saving](imbalance_may_cost_nothing_beside_a_sure_saving.md): The imbalance might have cost nothing, above a finding that surely saved 12%.
- [joint_lag_vanishes_from_its_regions](joint_lag_vanishes_from_its_regions.md): `stragglers --regions` misses a stall that is part of a lag in several regions.
- [lags_excess_lacks_its_small_parts](lags_excess_lacks_its_small_parts.md): A lag through several regions is listed with only one part.
- [land_tiles](land_tiles.md): An ocean with land lost 34% to imbalance that never changes, and got "No process or host stands out".
- [larger_periodic_output_called_stragglers](larger_periodic_output_called_stragglers.md): Regular checkpoints were listed as stalls beside smaller output.
- [last_stage_is_worth_its_whole_head](last_stage_is_worth_its_whole_head.md): A balanced pipeline's last stage is worth all the time of its extra region.
- [lasting_differences_at_scale](lasting_differences_at_scale.md): At 32,768 ranks, lasting differences of 6% were "no pattern".
- [lasting_load_of_a_periodic_region_is_called_noise](lasting_load_of_a_periodic_region_is_called_noise.md): Lasting differences in a region that runs every tenth step are called noise.
- [late_output_dated_from_step_0](late_output_dated_from_step_0.md): Periodic work that begins late or stops early was told as lasting the whole run.
- [late_spell](late_spell.md): Two causes at one time were joined into one false claim.
- [light_rank_completes_a_pattern](light_rank_completes_a_pattern.md): A light rank is named because it completes a pattern.
- [lists_of_ends_in_a_window_invent_imbalance](lists_of_ends_in_a_window_invent_imbalance.md): The viewer and Python invent an imbalance where ranks end inside a widened window.
- [long_regrids_hide_the_growth_in_ticks](long_regrids_hide_the_growth_in_ticks.md): In ticks, growth until a long regrid was only uneven steps.
- [long_run_blames_wrong_rank](long_run_blames_wrong_rank.md): In a long run of few ranks, one rank got the stalls of all the others.
- [long_run_dilutes_output_step](long_run_dilutes_output_step.md): In a long run, rank 0's output step was told as several steps of a fraction of its length.
- [long_stalls_in_ticks_name_no_rank](long_stalls_in_ticks_name_no_rank.md): In ticks, two long stalls of one rank were uneven steps of all.
- [long_steps_in_ticks_raise_a_cells_cost_by_half](long_steps_in_ticks_raise_a_cells_cost_by_half.md): In ticks, a run of a few long steps gets a cost for each cell that is half too high.
- [lost_block_misdates_a_finish](lost_block_misdates_a_finish.md): A finish in a damaged block is dated at the block's end.
- [lost_cores_hide_a_spell](lost_cores_hide_a_spell.md): On a busy host, a rank's spell of fourfold work got no finding.
- [more_cells_called_slow_host](more_cells_called_slow_host.md): A host whose ranks have more cells is called a slow host.
- [mostly_in_names_the_wrong_region](mostly_in_names_the_wrong_region.md): The slowest ranks were said to be ahead in the wrong region.
- [neighbours_pass_the_root_back_and_forth](neighbours_pass_the_root_back_and_forth.md): Neighbours pass the root back and forth.
- [one_of_two_ranks_is_slow_in_the_wrong_region](one_of_two_ranks_is_slow_in_the_wrong_region.md): Of two ranks, the slow one was blamed in the wrong region, or not at all.
- [one_stop_hides_untimed_work](one_stop_hides_untimed_work.md): Any stop or lost core hid untimed work.
- [outage_is_told_as_damage](outage_is_told_as_damage.md): Stores that fell silent during an analysis were told as damage.
- [output_in_three_regions_called_stragglers](output_in_three_regions_called_stragglers.md): Regular output that runs through three regions fills the list of stragglers.
- [overload_in_long_steps_is_told_as_late_stalls](overload_in_long_steps_is_told_as_late_stalls.md): In ticks, a rank that is 20% overloaded in every step of a second is told as stalls, at half their cost.
- [own_lost_core_hides_a_spell](own_lost_core_hides_a_spell.md): A rank's spell of overload is missed if it loses its core at about that time.
- [own_stop_hides_untimed_work](own_stop_hides_untimed_work.md): A rank's stop inside a region hid its own untimed work.
- [parallel_pack_called_taking_turns](parallel_pack_called_taking_turns.md): A routine that all ranks run at once is said to run one after another.
- [peers_time_after_deaths_is_wrong](peers_time_after_deaths_is_wrong.md): A finding compared ranks with a dead one.
- [pipeline_in_ticks_is_slow_communication](pipeline_in_ticks_is_slow_communication.md): In ticks, a sweep from rank to rank was slow communication, or no finding.
- [python_scripts_of_one_name_are_one_group](python_scripts_of_one_name_are_one_group.md): Two Python scripts of one name were one group.
- [quick_team_is_called_overloaded](quick_team_is_called_overloaded.md): In ticks, a team that never waits and finishes first is called overloaded.
- [rank_0s_output_is_blamed_on_its_hardware](rank_0s_output_is_blamed_on_its_hardware.md): With a count of cells, rank 0's output is told as slower cells and blamed on the hardware.
- [rank_blocked_in_finalize_is_said_to_work](rank_blocked_in_finalize_is_said_to_work.md): A rank that was blocked in MPI_Finalize was said to work.
- [rank_that_reads_the_input_is_a_slow_group](rank_that_reads_the_input_is_a_slow_group.md): A rank that read the input was called a slow group.
- [rank_that_stops_is_not_the_one_that_left](rank_that_stops_is_not_the_one_that_left.md): A rank that ended the job with STOP seemed to have got furthest.
- [rank_with_one_step_less_gets_a_low_weight](rank_with_one_step_less_gets_a_low_weight.md): Ranks with the same work in every step get unequal weights if one of them finishes exactly one step early.
- [rebalancing_interval_goes_by_the_last_tick](rebalancing_interval_goes_by_the_last_tick.md): In ticks, the advised interval of rebalancing was a random part of the one that was priced.
- [region_every_few_steps_is_a_stall](region_every_few_steps_is_a_stall.md): In widened windows, a region that runs every few steps was listed as a stall.
- [region_of_a_minority_is_a_sure_fixed_cost](region_of_a_minority_is_a_sure_fixed_cost.md): A region that under half of the ranks run, at 20 us a cell, is exported as a sure fixed cost of every rank.
- [region_table_wrong_after_a_group_ends](region_table_wrong_after_a_group_ends.md): After a group had finished, the table of regions gave no imbalance to one that lost 15 s.
- [remedies_priced_for_the_set_up](remedies_priced_for_the_set_up.md): A set-up of many quick steps took the advice to rebalance away.
- [report_crashes_on_empty_steps](report_crashes_on_empty_steps.md): `report` died of SIGSEGV if half of the steps recorded no time.
- [report_crashes_on_two_components](report_crashes_on_two_components.md): `report` died of SIGSEGV on some runs whose halves have regions of their own.
- [report_of_an_ensemble_takes_minutes](report_of_an_ensemble_takes_minutes.md): The report of 2,048 groups took minutes.
- [report_of_ends_in_a_window_invents_imbalance](report_of_ends_in_a_window_invents_imbalance.md): If heavy ranks stay while others end inside a widened window, the report's lower bound of the imbalance is false.
- [report_samples_miss_who_is_slow](report_samples_miss_who_is_slow.md): At 32,768 ranks the report misstated who was slow, and for how long.
- [rhythm_in_ticks_is_called_an_overload](rhythm_in_ticks_is_called_an_overload.md): In ticks, regular checkpoints and spells are called an overload.
- [rows_beside_a_slow_host_get_a_slow_link](rows_beside_a_slow_host_get_a_slow_link.md): The hosts beside a slow one are said to have slow links.
- [same_cost_each_is_not_the_same](same_cost_each_is_not_the_same.md): "At the same cost each" was said of costs that differ.
- [saving_hides_what_it_needs](saving_hides_what_it_needs.md): A saving does not say that it needs other fixes first.
- [saving_on_an_uneven_sheet_is_too_low](saving_on_an_uneven_sheet_is_too_low.md): A saving was one figure, and a third too low.
- [saving_over_the_run](saving_over_the_run.md): Where the recorded times exceed the clock's, the report saved several times the run.
- [saving_passes_cost](saving_passes_cost.md): Dealing work out was said to save more than the imbalance cost.
- [second_phase_in_ticks_saves_nothing](second_phase_in_ticks_saves_nothing.md): In ticks, a rank that cost a fifth of the run would save at most 1%.
- [shared_final_output_halves_rank_0s_speed](shared_final_output_halves_rank_0s_speed.md): One final output still halves rank 0's exported speed if the others take a small part in it.
- [short_tick_inflates_an_averaged_share](short_tick_inflates_an_averaged_share.md): In averaged ticks, a share of the time could be far too high.
- [slow_checkpoint_hidden_as_periodic](slow_checkpoint_hidden_as_periodic.md): A stall of 3 s was left out as output, because it hit an output step.
- [slow_cores_after_a_slow_host_go_unnamed](slow_cores_after_a_slow_host_go_unnamed.md): Two slow cores after a slow host got no finding.
- [slow_group_met_seldom_is_mispriced](slow_group_met_seldom_is_mispriced.md): A slow group that the others meet only now and then, or its heavy ranks, were priced wrongly.
- [slow_host_among_even_ranks_goes_unnamed](slow_host_among_even_ranks_goes_unnamed.md): A slow host with less work is not found if the other ranks have equally many cells.
- [slow_host_takes_sound_ranks_along](slow_host_takes_sound_ranks_along.md): A slow host's finding named sound ranks too.
- [slow_hosts_in_turn_are_moving_load](slow_hosts_in_turn_are_moving_load.md): Hosts that were slow in turn were called extra work that moves.
- [slow_hosts_with_less_work_get_an_all_clear](slow_hosts_with_less_work_get_an_all_clear.md): Slow hosts with less work are not found once they are a third of the hosts.
- [slow_link_among_three_is_turns](slow_link_among_three_is_turns.md): Among three ranks, one's slow messages were turns.
- [slow_step_lists_single_stalls](slow_step_lists_single_stalls.md): `stragglers` lists a step that is slow on all ranks as stalls of single ranks.
- [slow_writer_of_a_second_group_vanishes](slow_writer_of_a_second_group_vanishes.md): A checkpoint's slow writer was named only in the first group.
- [slow_writer_vanishes_in_a_slowdown](slow_writer_vanishes_in_a_slowdown.md): A rank that was far slower in a checkpoint of all was in no finding.
- [slowdown_of_all_that_were_quicker](slowdown_of_all_that_were_quicker.md): "All processes took longer" was said of steps in which a quarter were quicker.
- [small_pipeline_gets_an_all_clear](small_pipeline_gets_an_all_clear.md): A sweep over fewer than eight ranks got no finding.
- [small_shares_of_many_hide_a_regions_imbalance](small_shares_of_many_hide_a_regions_imbalance.md): Many ranks' small shares of a region hid the imbalance of the few that work there.
- [small_wait_hides_a_rebalancing_from_diff](small_wait_hides_a_rebalancing_from_diff.md): One small wait in a replayed file makes `diff` miss a rebalancing that `report` puts at a third of the run.
- [sound_host_with_fewer_cells_is_called_slow](sound_host_with_fewer_cells_is_called_slow.md): A sound host with fewer cells is surely called slow if a region takes a fixed time.
- [speeds_leave_out_the_main_work_if_it_is_rare](speeds_leave_out_the_main_work_if_it_is_rare.md): The exported speeds leave out the main work if it runs in under a tenth of the steps.
- [staggered_ends_priced_at_half](staggered_ends_priced_at_half.md): Ranks that finish at different times were priced at half.
- [stall_before_a_finish_unlisted](stall_before_a_finish_unlisted.md): A stall that falls back just before its rank finishes is not listed.
- [stall_from_step_0_unlisted](stall_from_step_0_unlisted.md): A stall in the first 20 steps was not listed.
- [stall_in_a_rare_function_is_not_listed](stall_in_a_rare_function_is_not_listed.md): In an unmodified program with steps, a stall in a function that seldom runs is not listed.
- [stall_in_short_step_missed](stall_in_short_step_missed.md): A threefold stall was not listed if the steps around it were longer for every rank.
- [stall_is_cut_where_ticks_double](stall_is_cut_where_ticks_double.md): A stall was listed as two where the ticks double.
- [stall_of_most_ranks_in_a_slow_step_is_not_listed](stall_of_most_ranks_in_a_slow_step_is_not_listed.md): A stall of most ranks is not listed in a step that is slow for all.
- [stall_that_begins_inside_a_step_unlisted](stall_that_begins_inside_a_step_unlisted.md): A long stall that began or ended inside a step was not listed.
- [stall_with_gap_missed](stall_with_gap_missed.md): A long stall vanished from `stragglers` if one step inside it was a gap.
- [stalls_among_neighbours_in_ticks_are_moving_load](stalls_among_neighbours_in_ticks_are_moving_load.md): In ticks, stalls of several ranks in turn are called moving load.
- [stalls_of_a_busy_rank_are_not_plain](stalls_of_a_busy_rank_are_not_plain.md): In ticks, long stalls of a rank that hardly ever waits were uneven steps of all.
- [stalls_of_one_rank_blamed_on_all](stalls_of_one_rank_blamed_on_all.md): In ticks, one rank's stalls among neighbours were often nobody's, or everybody's.
- [busy_machine_adds_ranks_to_ones_stalls](busy_machine_adds_ranks_to_ones_stalls.md): In ticks, a busy machine added other ranks to one rank's stalls.
- [stop_between_regions_is_priced_too_low](stop_between_regions_is_priced_too_low.md): A stop between two regions is priced too low.
- [stop_between_regions_saves_nothing](stop_between_regions_saves_nothing.md): A stop between two regions was priced at nothing.
- [stop_counted_twice](stop_counted_twice.md): One stop gave two findings, which saved more than the run took.
- [stop_hides_an_overloaded_rank](stop_hides_an_overloaded_rank.md): One stop hid another rank's overload.
- [stop_hides_who_waits_for_whom](stop_hides_who_waits_for_whom.md): One stop kept the report from learning who waits for whom.
- [stop_in_wait_mispriced](stop_in_wait_mispriced.md): A stop at the end of a wait was priced at its length over the number of ranks.
- [stop_of_all_counts_as_work](stop_of_all_counts_as_work.md): A stop of all ranks counted as work in the headline.
- [straggler_is_found_twice_beside_a_supposed_cost](straggler_is_found_twice_beside_a_supposed_cost.md): One straggler gets two findings where half of the hosts have a lower count.
- [stride_hides_ranks](stride_hides_ranks.md): Ranks 0, 8, 16 and 24-31 were worded "one rank in 8".
- [suspended_job_blames_a_sound_rank](suspended_job_blames_a_sound_rank.md): A suspended job was told that one rank is overloaded.
- [suspension_is_taken_from_the_imbalance](suspension_is_taken_from_the_imbalance.md): A suspension of all ranks was taken out of the imbalance.
- [swinging_load_underpriced](swinging_load_underpriced.md): A load that moves quickly was priced at a quarter of its cost.
- [three_random_stalls_make_a_period](three_random_stalls_make_a_period.md): Three random stalls at even distances became periodic work.
- [threefold_checkpoint_passes_for_periodic](threefold_checkpoint_passes_for_periodic.md): A stall on a step of periodic output is not listed.
- [throughout_with_holes_in_ticks](throughout_with_holes_in_ticks.md): In ticks, a rank that was slow half of the time was slow "throughout".
- [ticks_of_an_end_are_called_steps](ticks_of_an_end_are_called_steps.md): The tick of an end was called a step.
- [time_added_at_the_end_is_running_on](time_added_at_the_end_is_running_on.md): A time that rank 0 adds after its last step is told as that rank running on alone.
- [time_limit_in_an_output_is_a_hang_in_ticks](time_limit_in_an_output_is_a_hang_in_ticks.md): In ticks, a time limit that falls into an ordinary output is called a hang.
- [time_limit_in_an_output_is_a_hang_over_budget](time_limit_in_an_output_is_a_hang_over_budget.md): In a tight budget, a time limit that falls into an ordinary output is called a hang.
- [totals_get_idle_time_after_finishing](totals_get_idle_time_after_finishing.md): A trace of one step got about 1% "idle after finishing".
- [totals_said_to_change_within_steps](totals_said_to_change_within_steps.md): The imbalance in a trace of one step is said to change within a few steps.
- [turns_of_a_few_writers_counted_twice](turns_of_a_few_writers_counted_twice.md): Output in turn was also a slowdown in the barrier.
- [two_first_deaths_hide_who_died_first](two_first_deaths_hide_who_died_first.md): Two first deaths hid who died first.
- [uneven_checkpoint_is_called_noise](uneven_checkpoint_is_called_noise.md): A checkpoint whose size grows with the rank was told as noise.
- [untimed_end_gets_an_all_clear](untimed_end_gets_an_all_clear.md): `report` says that a run of 7 s took 2 s and was well balanced, if it ends outside every region.
- [untimed_invented](untimed_invented.md): At the fifth rung, the report invented time outside any region.
- [untimed_set_up_is_a_standstill](untimed_set_up_is_a_standstill.md): In ticks, one rank's untimed set-up was a standstill.
- [untimed_work_among_many_is_turns](untimed_work_among_many_is_turns.md): Among many ranks, waiting for one rank's untimed work was called turns.
- [untimed_work_called_turns](untimed_work_called_turns.md): Waiting for a rank that is slow outside any region was called "waiting as they take turns".
- [untimed_work_in_turn_priced_at_half](untimed_work_in_turn_priced_at_half.md): Untimed work on different ranks at different times was priced at half.
- [wait_that_returns_at_the_kill_is_work](wait_that_returns_at_the_kill_is_work.md): A wait that returned as the job was killed counted as work.
- [weights_are_credited_with_rank_0s_output](weights_are_credited_with_rank_0s_output.md): Fixed weights were credited with rank 0's output.
- [who_was_slowest_over_budget](who_was_slowest_over_budget.md): Over budget, "Who was the slowest" gave one rank all the steps of a window, unmarked.
- [wide_window_counts_finished_ranks](wide_window_counts_finished_ranks.md): Ranks that finish inside a window without lists invent imbalance.
- [words_that_did_not_fit](words_that_did_not_fit.md): Sentences and captions that did not fit their facts.
- [worst_stall_is_lost_over_budget](worst_stall_is_lost_over_budget.md): Over budget, the worst stall was lost if it lasted.

## Readers: values in and out, Python and the viewer

- [added_times_pass_for_old_samples](added_times_pass_for_old_samples.md): A program that adds its own timers, with one called `other work`, has all its times called estimates.
- [busy_ranks_in_ticks_all_have_speed_1](busy_ranks_in_ticks_all_have_speed_1.md): In ticks, ranks that never wait all get the speed 1, and their units cost nothing.
- [calls_that_repeat_one_count_are_added_up](calls_that_repeat_one_count_are_added_up.md): Calls that repeat one count are added up.
- [commented_csv_row_is_data](commented_csv_row_is_data.md): A CSV row that is commented out is counted as data.
- [components_with_own_regions_are_merged](components_with_own_regions_are_merged.md): Components that number their ranks from 0 are merged without a word, if their regions differ.
- [constant_column_hides_the_threads](constant_column_hides_the_threads.md): A column `program` or `run` before `thread` lets the threads' times be added up.
- [costs_of_a_damaged_trace_pass_for_whole](costs_of_a_damaged_trace_pass_for_whole.md): `export --format costs` leaves out damaged blocks without a word, and exits with 0.
- [csv_milliseconds_read_as_nanoseconds](csv_milliseconds_read_as_nanoseconds.md): Whole milliseconds without a unit are read as nanoseconds.
- [csv_numbers_that_look_like_times](csv_numbers_that_look_like_times.md): Rows of totals, running totals and noisy measures in a CSV file are read as times.
- [damage_forgets_scattered_finished_ranks](damage_forgets_scattered_finished_ranks.md): Damage made scattered ranks that had finished look idle, and nothing said so.
- [damaged_block_forgets_finished_ranks](damaged_block_forgets_finished_ranks.md): One flipped bit makes `report` wrong about all later, sound blocks.
- [damaged_first_block_loses_all_hosts](damaged_first_block_loses_all_hosts.md): One flipped bit in the first block takes the hosts from the whole trace.
- [each_step_export_fills_tmpdir](each_step_export_fills_tmpdir.md): `export --each-step` keeps a whole wide block in the temporary folder.
- [each_step_ignores_stored_stalls](each_step_ignores_stored_stalls.md): `--each-step` does not give stored stalls exactly.
- [empty_placement_spoils_later_blocks](empty_placement_spoils_later_blocks.md): Damage to the first two blocks made the whole trace unreadable.
- [enclosing_timer_is_counted_twice](enclosing_timer_is_counted_twice.md): An enclosing timer is counted twice.
- [export_of_a_long_window_does_not_replay](export_of_a_long_window_does_not_replay.md): Export of a long window does not replay.
- [export_writes_into_another_users_pipe](export_writes_into_another_users_pipe.md): `export` wrote into another user's pipe.
- [exported_array_forgets_finished_ranks](exported_array_forgets_finished_ranks.md): An exported array replayed with an overload that it never had.
- [exported_csv_forgets_finished_ranks](exported_csv_forgets_finished_ranks.md): An exported run replays with an overload that it never had.
- [final_output_lowers_rank_0s_weight](final_output_lowers_rank_0s_weight.md): A brief final output lowers the exported weight of the rank that writes it.
- [folded_region_reads_as_exact_zero](folded_region_reads_as_exact_zero.md): A region that a block folded reads as an exact zero.
- [follower_gives_up](follower_gives_up.md): `--follow` exits if it starts during an outage, or with a time still to come.
- [follower_refuses_a_later_region](follower_refuses_a_later_region.md): `--follow --regions` fails if the first block lacks that region.
- [follower_waits_after_the_end](follower_waits_after_the_end.md): `--follow` waits for 30 minutes if the run ends before `--steps`.
- [goto_group_all](goto_group_all.md): Go-to offers "group all" on a run without groups.
- [goto_range_in_words](goto_range_in_words.md): Go-to reads "steps 100 to 199" as step 100.
- [group_that_ends_early_costs_nothing](group_that_ends_early_costs_nothing.md): A group that finishes early in a run gets the cost 0 for its cells.
- [group_that_finishes_in_a_wide_window](group_that_finishes_in_a_wide_window.md): A group that finishes inside a widened window is given more time than any of its ranks had.
- [host_file_ignores_renumbered_ranks](host_file_ignores_renumbered_ranks.md): `--host-file` misplaces the ranks of a CSV file that lacks some.
- [inclusive_time_goes_to_wrong_parent](inclusive_time_goes_to_wrong_parent.md): A region with two callers keeps the first as its parent.
- [joined_csv_with_commented_headers](joined_csv_with_commented_headers.md): Joined CSV files with commented headers are all read by the first.
- [joined_exports_count_a_window_twice](joined_exports_count_a_window_twice.md): Joined exports of steps 0-99 and 100- replay with the window between them counted twice.
- [largest_region_is_folded_away](largest_region_is_folded_away.md): Largest region is folded away.
- [late_dispute_leaves_exact_totals_wrong](late_dispute_leaves_exact_totals_wrong.md): A region's kind that was settled late left earlier totals wrong, and exact.
- [live_readers_lose_a_renamed_trace](live_readers_lose_a_renamed_trace.md): Live readers lost a run whose trace took a numbered name.
- [live_viewer_keeps_totals_that_a_dispute_outdates](live_viewer_keeps_totals_that_a_dispute_outdates.md): A live viewer kept total work that a late change of a region's kind had outdated.
- [one_stall_makes_a_rank_slow_over_budget](one_stall_makes_a_rank_slow_over_budget.md): In a tight budget, one stall gives a sound rank a far too low speed in the exported costs.
- [order_made_before_its_steps_is_kept](order_made_before_its_steps_is_kept.md): The live viewer kept an order by slowness that it made before its steps were saved.
- [page_hides_imbalance_after_a_group_ends](page_hides_imbalance_after_a_group_ends.md): After a group had finished, the viewer gave no imbalance to a region that lost 15 s.
- [pair_drops_doubts](pair_drops_doubts.md): The page for two traces drops the doubts of `diff`.
- [pair_keeps_the_verdict_of_an_open_run](pair_keeps_the_verdict_of_an_open_run.md): The page for two runs kept the verdict that it gave while one was live.
- [pair_region_number](pair_region_number.md): `#region=1` is refused on the page for two traces.
- [path_crosses_the_wrap](path_crosses_the_wrap.md): The page joins a front's path across its wrap.
- [planned_end_passes_90_percent](planned_end_passes_90_percent.md): A run of the planned length takes more than 90% of its budget.
- [python_chdir_turns_to_other_stores](python_chdir_turns_to_other_stores.md): After `os.chdir`, Python looked for an open run on another cluster's stores.
- [python_child_hangs_after_a_call](python_child_hangs_after_a_call.md): A forked Python worker could hang in its first call on a trace file.
- [python_pool_hangs_on_a_run_on_stores](python_pool_hangs_on_a_run_on_stores.md): Forked Python workers hung on a run on stores.
- [python_refresh_goes_back_in_threads](python_refresh_goes_back_in_threads.md): With threads, Python's `refresh()` can go back to fewer steps.
- [python_rounds_exact_sums](python_rounds_exact_sums.md): Python rounds exact sums.
- [python_stragglers_exact_is_a_number](python_stragglers_exact_is_a_number.md): Python's `stragglers()` had numbers under `exact`, and lacked three columns.
- [python_stragglers_hides_its_limits](python_stragglers_hides_its_limits.md): Python's `stragglers()` does not say that its list is incomplete.
- [python_summary_counts_finished_ranks](python_summary_counts_finished_ranks.md): Readers count finished ranks as running ones with no time.
- [python_text_keys_raise_the_wrong_error](python_text_keys_raise_the_wrong_error.md): Python raises `laggard.Error` for an absent step or rank that is given as text.
- [python_windows_lack_columns](python_windows_lack_columns.md): Python's `windows()` lacks `step_error` and `region_errors`.
- [quote_in_csv_comment_swallows_rows](quote_in_csv_comment_swallows_rows.md): A quoted word in a CSV comment swallows the rows after it.
- [range_of_numbered_regions_marks_the_wrong_waits](range_of_numbered_regions_marks_the_wrong_waits.md): Where regions are numbered from 1, `--wait-regions 1-2` marks the regions 2 and 3.
- [ranks_from_1_get_wrong_hosts](ranks_from_1_get_wrong_hosts.md): `--host-file` misplaces ranks that count from 1.
- [ranks_of_different_hosts_are_added_up](ranks_of_different_hosts_are_added_up.md): Rows of one rank number on different hosts are added up as calls of one process.
- [region_named_total_energy_is_dropped](region_named_total_energy_is_dropped.md): Region named total_energy is dropped.
- [regions_imbalance_goes_by_the_whole_runs_share](regions_imbalance_goes_by_the_whole_runs_share.md): The viewer's imbalance of a region goes by the whole run's share.
- [repeated_calls_multiply_a_count](repeated_calls_multiply_a_count.md): Repeated calls multiply a count.
- [replayed_death_has_a_false_place](replayed_death_has_a_false_place.md): A replayed death is said to be outside every region.
- [replayed_export_loses_finishes_in_a_window](replayed_export_loses_finishes_in_a_window.md): Replayed export loses finishes in a window.
- [replayed_own_regions_are_called_sampled](replayed_own_regions_are_called_sampled.md): A replayed export was taken for the samples of an earlier release.
- [report_gives_up_after_16_damaged_blocks](report_gives_up_after_16_damaged_blocks.md): Flaws in 1% of a long trace make `report` answer nothing.
- [reset_total_that_does_not_fall_loses_time](reset_total_that_does_not_fall_loses_time.md): With `--times running`, a timer that is reset at each epoch loses its first step's time unless it falls there.
- [rows_above_the_csv_header_are_dropped](rows_above_the_csv_header_are_dropped.md): Rows above a CSV file's header were dropped in silence.
- [rows_of_blocks_count_one_block](rows_of_blocks_count_one_block.md): Rows of blocks count one block.
- [run_with_many_region_names_is_unreadable](run_with_many_region_names_is_unreadable.md): A run whose ranks together name over 8,192 regions leaves a trace that no reader opens. All its saved windows vanish.
- [running_totals_of_calls_are_multiplied](running_totals_of_calls_are_multiplied.md): With `--times running`, a timer that has three rows in a step gets three times its time.
- [running_totals_of_each_epoch_pass_for_times](running_totals_of_each_epoch_pass_for_times.md): Running totals that begin anew with each epoch are read as the steps' own times.
- [slowest_order_sampled](slowest_order_sampled.md): "Slowest ranks first" can put the slowest rank last.
- [speeds_stop_where_most_ranks_end](speeds_stop_where_most_ranks_end.md): Once most ranks have finished, the rest of the run counts in no exported speed.
- [straggler_erased](straggler_erased.md): A process that lags threefold for 200 ms is erased.
- [subtotal_column_is_counted_twice](subtotal_column_is_counted_twice.md): Subtotal column is counted twice.
- [time_for_each_unit_in_ticks_is_wrong](time_for_each_unit_in_ticks_is_wrong.md): In ticks, the viewer's time for each unit is far too low, and makes sound ranks look slow.
- [time_step_with_a_unit_is_read_as_a_timer](time_step_with_a_unit_is_read_as_a_timer.md): A column with the model's time step is read as a timer if its name has a unit.
- [timedelta_arrays_refused](timedelta_arrays_refused.md): Arrays of `timedelta64` in any unit but nanoseconds are refused.
- [timer_called_run_is_dropped](timer_called_run_is_dropped.md): A column of times that is called `run` is dropped from a CSV file, and no note names it.
- [timers_that_begin_with_total_are_dropped](timers_that_begin_with_total_are_dropped.md): Columns such as `total_compute_s` are left out as totals, though their values say that they are none.
- [unit_in_a_title_is_passed_over](unit_in_a_title_is_passed_over.md): A title that gives the unit as `unit=ms` or as minutes is passed over, and the times are read as seconds.
- [unreadable_sector_loses_whole_trace](unreadable_sector_loses_whole_trace.md): One unreadable sector makes readers refuse a whole trace.
- [viewer_calls_folded_totals_exact](viewer_calls_folded_totals_exact.md): The viewer calls the totals of a partly folded region exact.
- [viewer_keeps_an_outage_as_damage](viewer_keeps_an_outage_as_damage.md): The live viewer keeps a report that it made during an outage.
- [viewer_peers_finish_in_wide_window](viewer_peers_finish_in_wide_window.md): The viewer's panel counts peers that finish inside a widened window.
- [weights_fail_on_damage_outside_their_steps](weights_fail_on_damage_outside_their_steps.md): In ticks, the weights of sound steps are refused if a later block is damaged.
- [weights_in_ticks_are_even_for_ranks_that_never_meet](weights_in_ticks_are_even_for_ranks_that_never_meet.md): In ticks, ranks that never meet all get the same weight, whatever their work.
- [weights_in_ticks_halve_a_balanced_team_that_ends_early](weights_in_ticks_halve_a_balanced_team_that_ends_early.md): In ticks, ranks that meet in every pass get half the weight if they finish early and the load is even.
- [weights_in_ticks_misjudge_ended_ranks](weights_in_ticks_misjudge_ended_ranks.md): Weights in ticks misjudge ended ranks.
- [wide_window_sum_is_clamped](wide_window_sum_is_clamped.md): A wide window's value is cut off at 104 days, and called exact.
- [window_time_is_the_pointers](window_time_is_the_pointers.md): A window's panel gives the time of the step under the pointer.
