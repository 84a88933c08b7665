# A process that was stopped inside a recording call got no more ticks

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** One polling rank was stopped for 15 s. No rank's ticks were saved, and a kill lost them all.

**Cause** The agent closes an open piece only if its sums agree, which they do not in the middle of a call. It had no way out.

**Fix** Once the same half-written piece has been seen for 3 s, or its process has died, the time from that call on goes to the
region that was open. The tick of the call itself is a `missing` gap: the call may still add to it, and the sums cannot tell a
call from a stray write. A shorter stop costs nothing. To guess that tick was rejected, since it would lose the value of a
`laggard_add` unmarked.

A call that has booked a region's time but not yet the total, or that is publishing a piece, is now accounted for exactly, and so is
any call of a process that has died. Only a stop inside `laggard_add` [still costs a tick](stopped_inside_an_add.md).

**Test** `ticks/stopped_inside_a_call`; `TickTest.AProcessThatIsStoppedWhileItBooksItsTimeLacksNoTick`, `…AfterPublishingLacksNoTick`, `TickTest.AProcessThatIsStoppedInACallLacksOnlyThatTick`.
