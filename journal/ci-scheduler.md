# One scheduler for all of CI

## The problem

`.ci/run` took 47 minutes on 32 cores. Its stages ran one after another, and each script of a bug had three cores to
itself. We ran all 614 scripts once against release 1.3, twelve at a time on four cores:

| Scripts | Count | Minutes | Minutes of processor time |
|---|---|---|---|
| Those that time real programs | 171 | 52 | 27 |
| All others | 443 | 137 | 25 |

So 567 core-minutes were held for 52 of work. The processor times are lower bounds, since processes that die with their
namespace were only sampled once a second. One file took clang-tidy half an hour. And there were holes: an open script
could pass unnoticed, the fault suite drew a new seed each time, and a small machine skipped whole targets with status 0.

## The choice

| Option | Verdict |
|---|---|
| `make -j`, or Ninja's pools | Not tried. They count jobs, and cannot tell a job which cores it has |
| pytest-xdist for everything | Not tried. All its workers are alike, and it knows nothing of builds |
| CTest with `PROCESSORS` and `PROCESSOR_AFFINITY` | Not tried. It hands out whole cores, so sleepers could not share one |
| CTest with one resource for all cores, in slots | Not tried. Small jobs would take each slot as it came free, and a job that needs three whole cores would wait until the end |
| **CTest with a resource for each kind of job** | Chosen. CTest is needed anyway, and has priorities, dependencies, time limits and JUnit files |

A timed script takes a lane of three cores, as it had before. Sleepers claim their measured load from 45% of the other
cores. Computation runs beneath them at idle priority, and takes the lanes when the last timed script has ended.
The lanes are half empty, which costs about 130 core-minutes. Idle computation could fill them, but it would share
their caches and take a slice now and then, and a failure for no reason costs more than those four minutes.

Two details came from the kernel and the tests. With `sched_autogroup_enabled`, priorities count only inside a session, and
many tests start sessions of their own. So each test gets one, and all computation stays in CTest's. And a job writes to a
file, since a stray daemon would keep a pipe open.

With stand-ins for its 1,388 jobs, the scheduler and its wrappers used 140 s of processor time.

## Stages

That design packed the machine, and CI then refused three submissions of four, each for another test. A run from a fresh
clone took 44 to 49 minutes and a warm one 24, so we had tried the tests under a load that the deciding run did not have.
Idle priority was a wrong guess: a compiler beneath a test still takes its caches, its memory's bandwidth and its disk.
And the sanitized suite, whose programs are several times slower but keep the product's deadlines, claimed no cores at all.

| Option | Verdict |
|---|---|
| Longer deadlines for sanitized programs | No. That would test another product |
| Retrying a test that fails | No. The last refusal was [a real bug](bugs/status_prints_nothing_while_disks_hang.md) |
| Starting the sanitized tests after the other suites, on the shared cores | Tried in work that was not released. Compilers and linters still ran beneath every test |
| All builds and linters first, then all tests | Not tried. A failing test would show only after the linters |
| **Builds, then the ordinary tests, then the sanitized suite and the linters on separate cores** | Chosen. No test shares a core with computation, and no test's load depends on what there was to build |

The cost is the idle cores at the end of each stage. On 24 cores, the second stage took about 16 minutes.
The linters have since [moved into the first stage](ci-caches.md).

## Holes in the checks

A review of the tests by a model found these. Each change only makes a check stricter, or tells more.

| Hole | Now |
|---|---|
| A reader that failed gave no windows, which counted as "no gaps" | `Lab.gaps` and the other such places fail the script |
| No test looked for a broken assertion that a role only logs | The scripts, the fault scenarios and pytest's `laggard` fixture search their outputs and the logs that are left. The logs that a healthy `run` deletes are not searched |
| About sixty waits ran out in silence | Most are followed by the verdict on what they waited for, and now print that they ran out. The four that the rest of a script depends on now fail it |
| Two scripts read fields that `status` has only while there is a root | Neither field is part of the verdict, so they now do without it |

## Computation

| Change | Measured | Kept |
|---|---|---|
| The wrappers in shards, by `__COUNTER__` | One shard of 32 took 60 s, so the work stays about the same, but is no longer one piece | Yes, as 16 |
| Building only release 1.3 for the tests of upgrades | The three older ones took 26, 29 and 38 minutes of compilers' time | Yes |
| A precompiled header of the standard library | On 16 files: 3.0 s a file with it and without, and 4.3 against 4.6 s with sanitizers. We did not check that g++ accepted it | No |
| `-O1` for the old release | 2.9 against 3.0 s a file | No |
| A program of the golden tests alone, for the four builds with other compilers | 86 files a build, not 234. The four had taken 33 core-minutes | Yes |
| clang-tidy 22 for Debian's 14, since it skips the system's headers | 122 s against 205 s on four large files. Three quarters of what is left is the path analyzer | Not yet. It leaves the analyzer's default checks out unless they are named, and found a dozen new things in its first files |

We had guessed that the builds were the largest part. On the same 16 files clang-tidy took 18.7 s a file, and 9.6 s
without its path analyzer. For 620 files that would be about 190 core-minutes, twice what the old `.ci/run` allowed for.
All these figures are from a busy machine.

The first two whole runs each took 31.8 minutes: one with a compiler cache beside other work, and one from a fresh clone.
In the first, clang-tidy used 242 core-minutes, and the sanitized, tarball, aarch64 and golden builds 186.

## Tests that failed now and then

| Test | Found |
|---|---|
| `kernel_time_loses_its_name_in_silence` | It failed 5 runs of 8 beside two busy loops on two cores, and [the answer was indeed wrong](bugs/kernel_time_loses_its_name_in_silence.md) |
| The viewer's tests of a killed run | They passed 24 times of 24 under that load. But they listed the run's processes once, so one that started or ended meanwhile would survive or raise an error. They now stop processes until none is new |
| `checkpoints_in_ticks_fall_apart`, `background_thread_invents_idle_threads`, `salvage_blames_the_wrong_function`, `agent_keeps_soft_file_limit` | No failure in 7, 6, 6 and 3 runs on two cores beside one to four busy loops. No cause was found. Each has a lane. Later each passed 30 of 30, on cores that builds and other tests used too |
| `budgets_ticks_never_shorten` | Its set-up failed in 4 runs of 46. Ticks grow once two full blocks have passed the pace. On the one grid, a small ring's ticks can be 80 ms from the start, and two such blocks end after 16.2 s, but the trigger lasted 15. With 20 s it passed 40 of 40, and the ticks have further to shorten. It then failed once in 30, since [they shortened too slowly](bugs/budgets_ticks_never_shorten.md) |
| `storm_with_one_tile@298435` | A store never caught up, since its disk was still full. The harness had deleted its ballast, and a power cut 0.2 s later undid that: the file was in the disk's image. A revived disk now drops ballast that was deleted. The faults, their timing and the checks are the same, and the seed is a fixed case |
| `second_deaf_root_is_late` | Run 30 at a time, 16 missed their second block and 3 were merely late, though three whole runs of CI had passed. We first suspected the credits without a plan, but an older build failed too. A new root took a record with no steps for a block that was closed early, and saved a needless short one, which moved the ends of all later blocks. With the root mended, 14 of 14 passed. The script is unchanged |
| `status_says_hanging_disks_can_save` | It failed once, after 7 s, though a store calls its disk held up only after 10. Its wait had ended at the first failing `status`, probably in a moment without a root. It now waits for the disk's problem too, with the same limit and checks, and passed 30 of 30 |
| The viewer's two tests of a live run, with sanitizers | On a busy machine they waited 120 s in vain for the new page to come to rest, which it need not while the run outgrows its server. They now wait for what they check |
| `agent_keeps_soft_file_limit`, later | Its set-up failed once, since mpirun said that a rank had exited without `MPI_Finalize`. We believe that mpirun, beside 128 ranks on three cores, had not yet read that rank's word, but did not reproduce it. The script now tells mpirun not to check that. Its own checks are the same |
| `test_a_launch_that_comes_when_the_whole_tracer_has_gone_says_so` | It failed once with sanitizers. It took the killed tracer for gone when its command lines were empty, but a process frees its memory before its locks. It now waits until they are zombies. The cause was found by reading |
| `exit_0_in_signal_handler_makes_gap` | It failed once, for [a real race in the recorder](bugs/finish_after_a_pause_makes_gap.md) |
| `rank_blocked_in_finalize_is_said_to_work` | It failed once, since [the answer was wrong where mpirun died first](bugs/wait_that_returns_at_the_kill_is_work.md) |
| `suspended_job_blames_a_sound_rank` | It failed once on one crowded core, and [the answer was wrong](bugs/suspended_job_blames_a_sound_rank.md) |
| `counts_cost_the_times_their_room`, `each_step_export_fills_tmpdir` | Each compresses a large run, and timed out with a part of one core. CI gives them all the shared cores |
| `test_a_rank_that_is_blocked_in_mpi_finalize_is_said_to_have_called_it` | It hung once. Both ranks were dead, and a backtrace showed mpirun in `PMIx_server_finalize`, joining a thread that waited for a lock. It passed once mpirun was killed. The test, and `lib.hanging_job`, now kill an mpirun that outlives its ranks. Their checks are the same |
| `sleep_stays_with_an_earlier_function` | It failed once, since [a stated error was too small](bugs/sleep_stays_with_an_earlier_function.md) |
| `test_any_store_that_has_a_runs_end_serves_it_alone` | It failed once, probably since [the reader stood still](bugs/paused_reader_drops_the_end_it_heard.md) |
| `test_setting_the_calendar_changes_no_duration` | It failed at the same moment. The ring was not freed within the program's last 0.4 s, so the gap went on to the end, and [such a gap added nothing to the run's time](bugs/last_gap_adds_no_time.md) |
| `test_recording_stays_out_of_the_kernel_while_the_ring_fills` | One page fault, in the same run of CI. It was [the kernel's own](bugs/test_counts_the_kernels_own_page_fault.md) |
| Scripts that use mpi4py | They failed on a fresh machine, since no list had that package |

Of the open scripts, those that depend on timing are marked `sometimes`, and only they may pass. To repeat each of
them in CI until its bug shows would itself fail by chance, so that is the separate command `run.py --open`.
The scripts of 17 inherent limits could fail only by crashing, and now check what the manual says of each.

## The scripts' folders

They were named after whoever found the bug, and are now subjects. The syntax trees of the scripts were compared before
and after the move. That found one slip, in which `np.lib` had been renamed along with a module of ours.
