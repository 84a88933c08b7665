# A sound run in ticks that meets its time limit is called a hang, if one rank was idle

**Found by** an independent test of the readers, by a model.

**How it showed** Three ranks go through `solve` and `mix` 30 times a second, while an I/O server waits for their next output. All are killed after 7 s. `report` says "Hang: ranks 1-3 did not come out of solve from 0:00.042 on ... Fixing it would save" 100%. A slow rank that still steps while the others wait in their last barrier gets the same sentence.

**Cause** `hung_for_ns` in hang.cc looks only at the ranks that wait. It does not ask whether the others had made calls meanwhile, though the whereabouts and the ticks both show it.

**Fix** In ticks, there is no hang if the ranks that wait have always done so, and all others entered their regions within the last second. If the waiting is new it is a hang, but those others "did not join them". A slow rank that steps on while the rest wait in their last barrier reads so too, since nothing tells it from an endless loop. The script still failed once in three runs, when the server was killed a few ticks after the others, so ranks that died in the last 2 s count too. `tests/test_hard_answers.py` reads such a trace.

**Test** `tests/bugs/report/idle_server_makes_a_killed_run_a_hang.py`.
