# A lost host took up to 10 s of every rank's steps with it

**Found by** the check of rests, and an independent test.

**How it showed** Nine steps of 1 s became a gap.

**Cause** In a rest, agents sent their rows only on the long beat.

**Fix** Up to 1,024 ranks on several hosts, agents send on each beat, and only the root rests. An exchange took the slowest of 32
machines [2 to 3 ms](../the-rest.md), against 0.7 for a look, so that costs up to 0.2% more. A run on one host has nobody to
outlive it, and is as it was. Above 1,024 ranks the 10 s remained at first: with a whole exchange on each beat, 32,768 ranks on 256 machines
had lost 0.85 to 1.1% at a barrier every 200 ms and 2.1 to 2.6% at 10 ms. Now [rows alone leave on each beat](../rows-on-each-beat.md), at every size.

**Left** Where samples name the functions, rows wait up to 3.5 s for their names before they are sent. Time after a last step is sent only once that step is 5 s overdue, which
`Outage.ThatBeginsSecondsAfterTheLastStepIsExpectedToTakeThoseSeconds` shows.

**Test** `ends/lost_host_in_a_rest` and `ends/lost_host_of_a_large_run`; `Rest.LetsALostHostTakeTwoStepsAtMost`; `LostHost.OfALargeRunTakesThreeSecondsAtMost`.
