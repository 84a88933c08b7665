# Caches for CI's computing

## The problem

A whole run took 44 to 54 minutes on 32 cores. By a model of its jobs, a run from a fresh clone is about 790 core-minutes of
work, or 25 minutes with every core full, and [a packed machine makes tests fail](ci-scheduler.md#stages). So no schedule could
reach 25 minutes safely. But 600 of those core-minutes are compilers and linters, which need no quiet machine, and whose
results depend only on their inputs.

## The rule

Computing is remembered outside the clone, under a hash of its inputs. A test is never remembered. All computing is the
first stage, which `.ci/run compute` runs alone, and the sanitized suite has the last stage to itself.

| For objects | Verdict |
|---|---|
| Keeping the build folders | No. Ninja goes by files' times, and a fresh clone has new ones |
| ccache in its direct mode | No. It hashes the headers that were read last time, and so misses a new header that hides one. A test shows the stale object |
| **ccache, with the preprocessor's output as the key** | Chosen. A hit costs one run of the preprocessor |
| ccache's default check of the compiler, by its file's time | No. Each clone installs conda's compilers anew, so the key has their version instead. Neither check covers the assembler |
| A cache of its own for the previous release, by commit | Not needed. Its objects come from the same cache |

| For clang-tidy | Verdict |
|---|---|
| A hash of the preprocessor's usual output | No. It lacks `NOLINT` comments and unused macros, and checks read both |
| The flags from `compile_commands.json` | No. Programs outside the build borrow a neighbour's flags, by a rule that only clang-tidy knows |
| Asking clang-tidy for its flags with `-###`, or with a missing `-include` | Neither stops it. They took 41 s and 5.8 s on one large file |
| **Asking it with the file's text replaced by nothing, then hashing the output of `-frewrite-includes`** | Chosen. The question takes 0.06 s |

The key is made again after a pass, and the pass is kept only if both agree, since people edit while `compute` runs.
We took ten parts out of the keys, one at a time, and `tests/test_ci_caches.py` noticed nine. It missed the flags, because its
flag already failed in the preprocessor. With a flag that only the compiler reads, it notices that too.

## What else changed

Each job now leaves a receipt with its verdict and times. The summary, the stages' times and `--save-costs` read those, where
they had read a file that CTest writes at its very end. So an interrupted run loses no measurement, and a run of some jobs
keeps the others' logs.

The quick tier takes 62 s on four cores, after the build and with no changed C++, against a target of three minutes. It checks
changed files with clang-tidy, and not all that include a changed header. We tried it on the changes of 30 commits, which were about 100 files, and stopped it after
nine minutes. It is for a change, and `compute` is for a branch.

## What it deleted, and what it costs

Gone are the third stage's division of cores, the flag file that ended it, the code that moved running compilers to other
cores, and one kind of job. The command line's precompiled header is gone too, since ccache cannot share it between clones. Its 30
files compile more slowly for that; on other files such a header had saved 19%.

With empty caches a failing test shows later, since the linters now come first. The sanitized suite has 21 workers on 32
cores where it had 8 on 12, which is the same share of a core but more load on the disk.

## The first runs with the caches

No whole run has been timed yet. These are its stages, on 32 cores unless a row says otherwise, with the old costs.

| Stage | Minutes |
|---|---|
| Builds and linters with nearly empty caches, beside other work | 24.7, and 593 of processor time |
| The tests, on 28 cores | 20.9 |
| The sanitized suite, beside clang-tidy | About 11 |

So a run with empty caches takes over 50 minutes and a warm one over 30, where 45 and 25 were wanted. The next steps are
to measure the costs again, and to shorten the sanitized suite, whose two browsers run on alone at its end.
