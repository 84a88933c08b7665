# The manual contradicted itself on what one store can do, and what its loss costs

**Found by.** A list of the promises.

**How it showed.** One page said that no reader is answered with two stores out, and another that one store serves an
ended run. One said that a store's failure delays no save, and others that it takes up to 5 s.

**Cause.** The fault suite's check is of open runs, and the 5 s are those of an aggregator's failure.

**Fix.** The system kept the stronger of each already. An ended run cannot change, so one store serves it, and only an
open run needs two. A root sends each record to all three stores and waits for any two, so it never waits for the
third. For a record of over 2 MiB, a store that fails after its first piece costs up to 0.1 s, once. The manual now
says each in one way.

**Test.** `Log.AStoreThatDiesOrIsCutOffDelaysNoSave` and `Log.APausedStoreDelaysNothingAndIsSentOnePieceAtMost`, in
virtual time.
