# The journal

Each file has one decision: the problem, the options with their numbers, and what failed. Its figures are those of its day;
[today's](../docs/performance.md) are in the manual.

[Bugs](bugs/README.md) have a folder of their own, with a file for each.

## The starting point

- [starting-point](starting-point.md): The job, the target, and the peers' sizes.
- [prior-art](prior-art.md): What is taken from earlier wavelet and zerotree coders.
- [first-working](first-working.md): The first version that ran end to end.
- [patterns](patterns.md): Simulated values depend only on seed, rank and step.

## Recording

- [recorder-clock](recorder-clock.md): Time comes from the cycle counter where that is stable.
- [recorder-ring](recorder-ring.md): Rows wait in shared memory, and recording never enters the kernel.
- [recorder-rules](recorder-rules.md): What open regions, last steps and threads mean.
- [clock-windows](clock-windows.md): The clock cuts windows where steps are absent or unequal.
- [one-grid](one-grid.md): Ticks take their phase from the calendar, and one rule gives their length.
- [steps-or-ticks](steps-or-ticks.md): The choice is a pure function of what the rings say, and a hang gets a note.
- [known-ends](known-ends.md): An end keeps everything, and a process has died only if its status says so.
- [clock-error](clock-error.md): Each ring keeps the error of its reading of the run's clock, and the trace states the largest.
- [ring-layout](ring-layout.md): All that a call touches lies in one page, and only one version is live.
- [many-regions](many-regions.md): A ring takes memory as regions are named, and a step visits only those that it entered.
- [counts](counts.md): A count is summed like a time, and is predicted from the times.
- [bytes-sent](bytes-sent.md): What the MPI library counts, and why that is off by default.
- [calls-and-partners](calls-and-partners.md): Each site's calls travel as sums since the start, and large communication is a finding.
- [steady-time](steady-time.md): No duration comes from the calendar.
- [groups](groups.md): Ranks are compared only with those that do the same job.
- [mpi-wrappers](mpi-wrappers.md): One library wraps every MPI.
- [inside-the-process](inside-the-process.md): All that runs in the user's process, and why each part is safe.
- [naming-code](naming-code.md): The call paths above MPI calls name an unmodified program's regions.
- [naming-whole-run](naming-whole-run.md): Hosts pool thin samples, and a rank gets a name only on its own evidence.
- [undecided-time](undecided-time.md): Time that may be work or waiting is stored as neither.
- [naming-under-noise](naming-under-noise.md): What noise may borrow, sampling 128 ranks, and what LAMMPS pays.
- [knowing-libraries](knowing-libraries.md): A library is known by its symbols, and time in a GPU's is marked.
- [waits-by-phase](waits-by-phase.md): A wait in a shared routine is named after the phase that waited.
- [python-from-outside](python-from-outside.md): The agent reads Python's frames.
- [pytorch-hooks](pytorch-hooks.md): How an unmodified PyTorch job is traced, and how workers of `multiprocessing` finish.
- [gpu-time](gpu-time.md): CUPTI or a hook on the driver, which is still to be measured.
- [counting-changes-no-time](counting-changes-no-time.md): Counting changes no time.
- [tail-in-a-full-ring](tail-in-a-full-ring.md): A tail is kept apart from the steps that a full ring merges.

## Compressing

- [codec-wavelets](codec-wavelets.md): Which wavelets run across ranks and time.
- [codec-basis](codec-basis.md): Regions share a basis, and spikes are kept apart.
- [codec-entropy](codec-entropy.md): Zerotrees against contexts.
- [codec-corrections](codec-corrections.md): Corrections turn a small mean error into a bound.
- [codec-stragglers](codec-stragglers.md): Stragglers survive in the decoded values.
- [codec-blocks](codec-blocks.md): The length of a block and the size of a tile.
- [long-blocks](long-blocks.md): Blocks of up to 256 steps, which end at regrids.
- [the-unit](the-unit.md): The recorder rounds times to a unit.
- [learned-mode](learned-mode.md): Why a learned model of noise stays an experiment.
- [codec-waits](codec-waits.md): Waits are predicted from work.
- [codec-partners](codec-partners.md): That prediction for any neighbours.
- [codec-noise](codec-noise.md): Real noise has a second mode.
- [codec-modes](codec-modes.md): A tile's mode is chosen by trial.
- [codec-levels](codec-levels.md): Each rank's mean decodes without the values.
- [codec-vectors](codec-vectors.md): Every build gives the same bits.
- [codec-speed](codec-speed.md): Where the time to code noise goes.
- [what-parts-buy](what-parts-buy.md): What three searches of the encoder are worth.
- [summary-lists](summary-lists.md): How the exact lists are stored.
- [stall-index](stall-index.md): The leaves find and store stalls.
- [budget-ladder](budget-ladder.md): What a block gives up when it does not fit.
- [waits-first](waits-first.md): Waits give way before work.
- [small-stalls](small-stalls.md): Which small stalls the gigabyte loses, with a control and a third program.
- [format-2](format-2.md): What format 2 added, and at what size.

## The tree and the stores

- [transport](transport.md): TLS with a shared key, and the libraries under it.
- [tree-protocol](tree-protocol.md): The tree holds nothing that cannot be sent again.
- [segments](segments.md): Unsaved rows are sealed on the stores or on disk, and salvage is one function.
- [footing](footing.md): The log says where a ring without the run's clock lies.
- [slow-links](slow-links.md): An aggregator whose link cannot keep pace counts as failed, if another's is measured to be better.
- [load-or-failure](load-or-failure.md): Timeouts tell load from failure.
- [failover-limits](failover-limits.md): How much a survivor may take over.
- [crashing-encoder](crashing-encoder.md): A block that crashes the encoder becomes a gap.
- [log-design](log-design.md): One record is in flight, and logs are the same bytes everywhere.
- [log-pieces](log-pieces.md): Records travel in pieces.
- [saved-records-stay](saved-records-stay.md): A store sets its log aside only on proof, and no one event takes two stores.
- [store-identity](store-identity.md): Any store serves an ended run, and a folder belongs to one cluster.
- [crowded-stores](crowded-stores.md): A store's work for a request does not grow with its runs, and slowness causes no more requests.
- [no-only-holder](no-only-holder.md): Leaves keep off their tiles' hosts, or a second aggregator has the rows.
- [a-clock-that-outlives-its-starter](a-clock-that-outlives-its-starter.md): The aggregator that started the run's clock can restore it.
- [full-rings](full-rings.md): Full rings are no reason to give rows up.
- [only-copies](only-copies.md): The only copy of a lost host's rows.
- [no-copy-is-dropped](no-copy-is-dropped.md): Aggregators keep rows through every move, and seal those of a silent host.
- [two-broken-links](two-broken-links.md): Two broken links stopped saving.
- [unread-is-not-absent](unread-is-not-absent.md): Unread is not absent.
- [whose-rows](whose-rows.md): Whose rows they are.
- [proof-of-a-run](proof-of-a-run.md): Rows join a run only with proof, and the others are kept.
- [removing-runs](removing-runs.md): A removal is a note in the place of a run's state, and needs no election.
- [lost-hosts](lost-hosts.md): Once a host is proven gone, the others' later steps are saved.

## Launching

- [launching](launching.md): The tracer starts beside the job.
- [who-runs-what](who-runs-what.md): Supervisors keep the roles running without `run`.
- [site-differences](site-differences.md): What differs among launchers and file systems.
- [launchers-words](launchers-words.md): srun is asked where the program begins, and hosts go in files.
- [attempts-and-helpers](attempts-and-helpers.md): Launches whose variables are the same are told apart.
- [stand-in-coordinator](stand-in-coordinator.md): Later launches get their roles when all of `run` has died.
- [one-launch-a-run](one-launch-a-run.md): A second launch is kept out of a trace.
- [identities](identities.md): Nothing is recognised, reused or deleted by its name.
- [portable-builds](portable-builds.md): One tarball serves the machines that sites run.
- [origins-of-ranks](origins-of-ranks.md): A trace says how its ranks were joined, in place of guessing afterwards that it is mixed.
- [launches-of-one-name](launches-of-one-name.md): Launches of one name on different hosts.
- [silent-hosts](silent-hosts.md): A silent host has not finished.
- [two-races-at-a-jobs-end](two-races-at-a-jobs-end.md): Two races at a job's end.

## Disturbance and scale

- [disturbance](disturbance.md): Where the first slowdowns came from.
- [quiet-roles](quiet-roles.md): Roles sleep between blocks.
- [the-beat](the-beat.md): Every host wakes on one beat.
- [old-recorders-without-preloading](old-recorders-without-preloading.md): Why `--no-mpi` does not trace a program with an earlier release's recorder.
- [rows-on-each-beat](rows-on-each-beat.md): Rows leave their host on every beat, with no answer.
- [the-rest](the-rest.md): A calm run speaks once in 10 s between blocks.
- [the-coin](the-coin.md): The tracer's cost is measured against controls within one run.
- [quiet-beats](quiet-beats.md): A steady process gets no look.
- [untimed-polls](untimed-polls.md): Dense polls beside work go straight to MPI, and samples book them.
- [habits](habits.md): A usual MPI call takes a short way, whose lines are fetched at once.
- [cold-calls](cold-calls.md): A cold call that publishes does not ask the kernel's clock.
- [a-blocks-time](a-blocks-time.md): Leaves work ahead, and a million ranks take 2.4 times as long.
- [lives](lives.md): Each block says who lived in it, a death costs one step, and a crash draws on the reserve.
- [control-tree](control-tree.md): Supervisors report through a tree.
- [moving-roles](moving-roles.md): Moves travel in the plan and restart nobody, and supervisors keep the agents' beat.
- [first-assignment](first-assignment.md): Hosts get the list of aggregators from their parents.
- [crews](crews.md): The coordinator hears foremen, and a move goes only to the hosts that it concerns.
- [smaller-plumbing](smaller-plumbing.md): What the launcher, the stores and the commands could do without.
- [scaling](scaling.md): What grew with the ranks on one machine.
- [where-the-time-goes](where-the-time-goes.md): The main job on 275 machines takes nine times its limit, since they wait for one block at a time.
- [real-machines](real-machines.md): What up to 1,000 machines added.
- [pipeline-speed](pipeline-speed.md): Where an unpaced run's time goes.
- [measuring-releases](measuring-releases.md): What each release cost.
- [figures-of-1.1](figures-of-1.1.md): The measurements of release 1.1, with their loads and repeats.

## Reading and answering

- [alerts](alerts.md): Leaves find hangs and slowdowns in the rows that they hold, and the root tells each once.
- [reader-design](reader-design.md): Readers decode on demand.
- [damaged-files](damaged-files.md): What a damaged file still gives.
- [export-order](export-order.md): Exports turn tile order into step order.
- [csv-meaning-is-given](csv-meaning-is-given.md): What a CSV file neither says nor proves, a flag must.
- [csv-input](csv-input.md): CSV files are read with little guessing.
- [interfaces](interfaces.md): The slowest commands, and their cures.
- [diagnosis](diagnosis.md): The first search for causes.
- [fitting-causes](fitting-causes.md): Causes are fitted together.
- [true-answers](true-answers.md): Parts, couplings, fields, remedies and checked claims.
- [who-waits-for-whom](who-waits-for-whom.md): Models of the waits, slow transfers, and savings as their bounds.
- [causes-that-overlap](causes-that-overlap.md): Pipelines, the partners of groups, and bad links and moving load beside other causes.
- [the-last-pass](the-last-pass.md): A last test of the findings' words, and ranges that follow the misfit of each wait.
- [stored-sums](stored-sums.md): A long run is answered from sums beside its trace, and a wide one with fewer passes.
- [facts-and-estimates](facts-and-estimates.md): Each fact is measured again on the steps that it names, and each estimate is worded as one.
- [short-report](short-report.md): The report opens with one decision, and steps can end at a call site.
- [pricing](pricing.md): The coupling, fixes by their words, and when a saving is a range.
- [second-generator](second-generator.md): Simulated programs, and an oracle for sentences.
- [oracle-of-real-programs](oracle-of-real-programs.md): The oracle draws pipelines, climates and coupled models, and scores the naming of causes.
- [one-gate](one-gate.md): Measuring every claim before it is printed, and which rules buy nothing.
- [plainer-claims](plainer-claims.md): Kinds of false sentence that were mended, and what is said where the data cannot decide.
- [stalls-in-the-reader](stalls-in-the-reader.md): One finder of stalls serves writer and reader.
- [stalls-above-the-field](stalls-above-the-field.md): A stall is what stands above the load that moves.
- [sure-stalls](sure-stalls.md): A stall is listed only where the values surely show it, and the writer keeps the same ones on any budget.
- [load-goes-on-elsewhere](load-goes-on-elsewhere.md): Writer and reader tell load from stalls by one test, and summed windows are judged as steps.
- [more-work-or-slower](more-work-or-slower.md): How the counts are fitted, and when the hardware is blamed.
- [quick-answers](quick-answers.md): What the report spends its time on, and the sides of a stall in wide windows.
- [facts-in-readers](facts-in-readers.md): Tables, stalls, slowdowns and the viewer measure what they state, and say what they leave out.
- [diff-by-total](diff-by-total.md): Runs are compared by their total time.
- [diff-against-spread](diff-against-spread.md): Several runs a side are judged by their spread, without one that was disturbed.
- [campaigns](campaigns.md): Each job of a chain is explained alone, and the findings are matched.
- [viewer-pictures](viewer-pictures.md): Pictures of a trace that cannot be decoded in time.
- [viewer-figures](viewer-figures.md): No figure outlives its view.
- [viewer-one-judge](viewer-one-judge.md): Stalls, orders and who is present come from the parts that know them.
- [viewer-counts](viewer-counts.md): A count, or the time for each unit, is one more thing that a colour stands for.
- [viewer-truth](viewer-truth.md): Each figure carries its bound, and ticks lie on an axis of time.
- [blind-trial](blind-trial.md): The report's first try on situations that its authors had not seen.
- [blame-over-budget](blame-over-budget.md): Whom a run over budget may blame.
- [costs-on-p4est](costs-on-p4est.md): Does the cost model hold on a real adaptive mesh?.
- [false-savings](false-savings.md): False savings, sorted by kind.
- [savings-as-replays](savings-as-replays.md): Savings that hold under every reading and model.
- [who-is-to-blame](who-is-to-blame.md): Blaming the right ranks.

## Checking

- [one-simulated-application](one-simulated-application.md): Every simulated scenario runs the real recorder, and one checker follows each life.
- [simulation](simulation.md): A model, a seeded simulation and a fuzzer check the protocols.
- [fault-suite](fault-suite.md): Real processes are checked from outside.
- [ci-caches](ci-caches.md): Compiled objects and passes of clang-tidy are remembered outside the clone, and tests never are.
- [previous-release-only](previous-release-only.md): Laggard runs beside the previous release only, and opens what any release stored.
- [ci-scheduler](ci-scheduler.md): CTest schedules all of CI, and each kind of job gets the cores that it needs.
- [fault-check-of-run](fault-check-of-run.md): An independent check of `run` and of ticks.
- [fault-check-of-budget-and-launches](fault-check-of-budget-and-launches.md): One of tight budgets and of scripts.
- [fault-check-of-resting-roles](fault-check-of-resting-roles.md): One of resting roles and of nameless launches.
- [fault-check-of-identities-and-beats](fault-check-of-identities-and-beats.md): One of identities, beats and harm to the program.
- [fault-check-of-rests](fault-check-of-rests.md): One of rests, moves and late launches.
- [fault-check-of-the-mending](fault-check-of-the-mending.md): One after the mending of 1.3, with the changed tests and the costs.
- [fault-check-of-lives-and-segments](fault-check-of-lives-and-segments.md): One of lives, segments and salvage, and of what the answers say about deaths.
- [less-than-the-brief](less-than-the-brief.md): What became of each place where the manual promised less than the brief.
- [carried-over-answers](carried-over-answers.md): Earlier fixes of the answers.
- [carried-over-figures](carried-over-figures.md): Fixes of figures that were written beside unreleased features.
- [carried-over-launches](carried-over-launches.md): Fixes of launches from work that was not released.
- [carried-over-rows](carried-over-rows.md): Fixes of rows and stores from the work that was set aside.
- [carried-over-tree](carried-over-tree.md): Fixes of the tree that were kept aside.
- [carried-over](carried-over.md): The fixes in the work that was kept aside.
- [fuzzing-format-4](fuzzing-format-4.md): Fuzzing the parsers of release 1.4.
- [rare-seeds](rare-seeds.md): What only one process knew.
