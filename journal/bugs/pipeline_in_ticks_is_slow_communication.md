# In ticks, a sweep from rank to rank was slow communication, or no finding

**Found by** An independent test of the clients.

**How it showed** Sixteen ranks lost 70% to it. Five runs of six named nothing, or sent the user to the network.

**Cause** What other work usually takes was judged from the one or two ticks without the sweep. And ticks cut its queue so that a few ranks seemed
slow in a wait.

**Fix** So few ticks are no yardstick, all of the region's ticks count for its parts, and a wait that grows evenly from rank to rank sets no pace.

**Test** `Answers.ASweepIsTurnsWhereverTheTicksCutIt`, and `tests/bugs/report/pipeline_in_ticks_is_slow_communication.py`.
