# Whose rows they are

**Problem.** Roles that are started by hand learn the run's identity from a plan. An attempt whose aggregator never started sealed rows without one, and the retry was saved with all 300 of its steps.

| Option | Verdict |
|---|---|
| Refuse every segment without an identity | Roles may start in any order, so it would lose the rows of users who keep the rules |
| An identity in the cluster file | A retry uses the same file, and existing files have none |
| Compare calendars | Ranks may run one after another, and calendars can be hours apart |
| A digest of the launcher's name for the launch, in each ring and the header | Not needed, and unsound here. Under `run`, each launch has an identity of its own. By hand, rings carry no such name, and one run's ranks may come from several `srun` or jobs of an array, so a digest that differs would refuse the run's own rows. An equal one proves nothing, since torchrun's ids and MPICH's ports repeat |
| A digest of the aggregators' addresses, and the rule that two rings of one rank are two attempts | Chosen |

Once a step is saved, the log has the span in which the launch's rings were opened, and that decides. Before that, a live ring that claims a sealed rank proves an earlier attempt.
Every segment without an identity that began before that one ended is then left out too, so a late rank of the retry is not filled in from it.

**Cost.** Such a segment waits for live rings until 5 s after the tiles were given out, so a run whose first host left before the aggregators started saves its first block that much later.
At first it waited 10 s from its own arrival. A seed of the simulation showed a root that was told to end, and gave up on those rows meanwhile.

That still mistook a retry whose host was over 5 s late. Calendars cannot say which came first, but [the age of a segment on the stores can](bugs/retry_with_a_late_host_takes_old_rows.md).
An identity proves nothing either before a step is saved, since [a retry inherits it](bugs/retry_after_only_a_header_mixes_two_jobs.md).

**Left.** A host that is later than the root can wait. Without a name for the launch, a host of this run that left before the others began writes the very same bytes. [Such rows are now refused and kept](proof-of-a-run.md).
