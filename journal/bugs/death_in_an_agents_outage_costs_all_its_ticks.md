# A death in an agent's outage costs all its ticks

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** One rank dies while its agent is away. All ranks lose every tick from then until the agent is back, though their rings have them. Release 1.4.0 saves them all, and rightly.

**Cause** A rank that dies at once leaves the same ring as one that hangs first, so those ticks were a gap, or else [wrong values](unseen_death_erases_the_hang_before_it.md) would come back.
Release 1.4.0 was right here only by chance. Only the agent ever looked at the process.

**Fix** A *witness* that outlives the agent times each death, and notes it in the ring if no agent has looked for 2 s. Under `run` that is the host's supervisor. An agent that is started by
hand forks one, which leaves with the host's last rank.

| Option | Verdict |
|---|---|
| Infer the death from the rank's usual pace of calls | Wrong if the hang begins in the outage |
| Infer it from the other ranks going on | Ranks need not wait for each other |
| Let the kernel date the release of a System V segment or semaphore | Only to the calendar's second, and they would outlive a killed job |
| Let ranks watch their neighbours | It is in the recording calls, and fails with one rank on a host |
| A second process | Chosen |

**Cost** One sleeping thread in each supervisor. By hand, a process with one such thread, which wakes twice a second and reads two cache lines of each ring.

**Left** If the witness is stopped or killed with the agent, nobody can know, and the gap stays. A supervisor looks every 3.84 s while all is calm, or every 10 s in a large job, and
believes its thread only within 3 s of a look. So a death beside a stopped agent can still cost the ticks between two of its looks.

**Test** `ends/death_in_an_agents_outage_costs_all_its_ticks`; `TickTest.AWitnessDatesADeathWhileTheAgentIsAway`.
