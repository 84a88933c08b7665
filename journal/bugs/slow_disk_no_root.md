# Candidates for root outbid each other for ever

**Found by** an independent test of the agents, aggregators and the election. The same duel had ended a run on 1,000 machines.

**How it showed** With one store lost and one that took 0.3 s to sync, no root was ever elected.

**Cause** Any one store's higher promise fenced a candidate, which tried again within 0.2 s, before the slow store had synced
either. A winner was also fenced by a loser whose request had reached the third store first.

**Fix** A store says when it is syncing a promise. A candidate leaves a store alone while it does, and for a back-off after any
promise that it sees rise. The back-off and the campaign's timeouts double with each round that nobody wins. A winner that has two
stores ignores the third. That store then copies from its peers, and if one of those fails, there is a new election. The rules of
safety are as they were, and stores of earlier releases only lack the first hint.

**Test** `failover/slow_disk_no_root`; `UnevenLog.AnElectionEndsAndItsWinnerHolds`, with syncs of up to 8 s, slow links and up to 40
candidates; `Log.ALoserThatReachedTheThirdStoreFirstDoesNotEndTheWinnersTerm`. `Log.ANewLeaderFinishesTheHigherOfTwoVotes` holds
the real code to the rule that only the model had checked, and fails when that rule is taken out. `tests/model/election.pml` shows
that an election ends and its winner stays, and that it does not without any one of the four rules.
