# Losing a tenth of 10,000 hosts does not finish in the simulation

**Found by** the simulation.

**How it showed** It takes 7 GB and does not end.

**Cause** Each move sends the whole assignment to every host.

**Still open** Not attempted. It lies beyond the 1,000 machines that are promised, and needs assignments that travel as
differences.

**Test** `ManyHostsMoves.AreExpectedToCostEachHostMoreInALargerJob` shows the cause in a second. The whole case is
`simulation_test --gtest_also_run_disabled_tests --gtest_filter='*ManyHosts*'`.
