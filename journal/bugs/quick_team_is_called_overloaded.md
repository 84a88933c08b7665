# In ticks, a team that never waits and finishes first is called overloaded

**Found by** An independent test of the clients.

**How it showed** Of two teams, the one without a slow rank was worth 15% to 30%, where the truth is nothing. The slow rank got 8% to 16% for a true 33%.

**Cause** That team fills each tick just as the slow rank does. Until it finishes, the values are those of five slow ranks under a barrier.

**Fix** In ticks, a set that finishes before its peers is overloaded only if it has more work in all. The values that stood in for finished ranks had hidden that
it has not. Savings are now played without absent ranks, and a slow rank is levelled to the peers that stay as long as it does. The slow rank's range is 11% to 36%.

Before that, ranks were left out of a finding if the rest waited as much after their end. That cleared the team among 8 ranks but not among 16, and was undone.

**Test** `tests/bugs/report/quick_team_is_called_overloaded.py`.
