# Outside a batch job, the command waited for as long as a file of the tracer's hung

**Found by** A comparison of the manual with the promises.

**How it showed** With a cluster file that took 6 s to read, the command started after 7 s.

**Cause** There `run` refuses if the tracer cannot start, so it waited for its checks.

**Fix** It waits 3 s at most. Until a file answers, a good one looks like a bad one, so the command cannot both start
and be refused. A file that turns out bad later now costs the trace, and `run` says so, as in a batch job. The script
had asked for both, and was rewritten.

**Test** `launch/hung_file_holds_up_the_command`.
