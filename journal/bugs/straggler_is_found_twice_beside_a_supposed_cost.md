# One straggler gets two findings where half of the hosts have a lower count

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** Two hosts take equally long, and one has half the messages. Rank 13 takes 50% longer. After its right finding comes "Slower on some of them: rank 13 had 1.40 times the messages, and took 45.0 us for each against 42.1 us", with `doubtful` false. It had the messages of its host's other ranks. Before, it had one finding.

**Cause** The report's judge now supposes a cost (`allow_for_balanced_hosts`), and compares the rank with a mean over both kinds of host. The first finding gets no nature, so the rank is found again.

**Fix** The supposed cost is used last, and only in the search for whole hosts that were given less.

**Test** `tests/bugs/counts/straggler_is_found_twice_beside_a_supposed_cost.py`, which failed before.
