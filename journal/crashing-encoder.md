# An encoder that crashes

**Problem.** A task that throws is tried three times, then a step at a time, and its step ends as the gap `uncodable`. One that
aborts took its aggregator with it, and the count of tries too. The rows were sent again to the next, for ever.

We weighed these on paper, and built the last.

| Option | Why not |
|---|---|
| Count a block's interrupted tries in the plan or the log | A kill from outside looks the same, so a storm could cost a sound step and give a false cause |
| Catch the signal and go on | A process with a damaged heap must not save anything |
| Code in a child process always | Every result must be copied back, and every run pays for a fault that none should have |
| The supervisor passes a flag after a crash | Aggregators that are started by hand have none |
| A mark that outlives a death while coding, and then a rehearsal in a child (chosen) | It costs two system calls for each task, and one block is coded twice after a kill in the middle of it |

The suspicion may be false, since it only costs time. The proof is a child that crashes on that very task. The rehearsal's result
is thrown away and the task done again, so nothing has to cross between processes, and the tree's protocol does not change.

It does not cover a task that never ends, one that the kernel kills for its memory, or a crash outside the coding threads.
