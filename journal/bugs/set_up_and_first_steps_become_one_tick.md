# Set up and first steps become one tick

**Found by** an independent test of ticks, by a model.

**How it showed** A program's set-up and its first hundred steps are saved as one window of over 8 s, which readers call a tick of 40 ms.

**Cause** The return to steps saved only ticks that had reached the leaves. Those of a sampled program wait up to 5 s for their names, and the window that leads back took them in.

**Fix** The root first chooses the step at which it returns, and then saves all ticks before it as they come. Waiting until no ticks are outstanding would never end, since they always lag. The cost is one short block for each return. A run that is over its budget returns as before. The stall now lies in ticks of 80 ms and shows in their exact lists, but `stragglers` names it only if it fills two of them, as it did in four runs of seven.

**Test** `ticks/set_up_and_first_steps_become_one_tick`.
