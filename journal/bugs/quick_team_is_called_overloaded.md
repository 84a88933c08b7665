# In ticks, a team that never waits and finishes first is called overloaded

**Found by** An independent test of the clients.

**How it showed** Of two teams, the one without a slow rank was worth 15% to 30%, where the truth is nothing. The slow rank got 8% to 16% for a true 33%.

**Cause** That team fills each tick just as the slow rank does. Until it finishes, the values are those of five slow ranks under a barrier.

**Still open** Ranks were left out of a finding if the rest waited as much after their end. That cleared the team among 8 ranks but not among 16, and took the slow rank's saving
further from the truth, so it was undone. The replay would have to leave such a team out of the pace and of the peers.

**Test** `tests/bugs/report/quick_team_is_called_overloaded.py`, which is expected to fail.
