# `close` waits a minute before it refuses a run whose root came back

**Found by** an independent test of the stores, by a model, as a lead.

**How it showed** `close` raced a returning root, and took 60 s to say that the run was still being recorded. It was not
repeated on the real programs.

**Cause** `TakenLog::wait_for` gave up early only if it had never asked for a promise, since the lease might otherwise
be its own.

**Fix** It asks whether a store follows a leader of another epoch.

**Test** `Log.ACandidateThatWasOutbidKnowsThatItWaitsForARival` in the simulation, which covers that question and not
the command.
