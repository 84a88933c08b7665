# Failed launches keep their ports

**Found by** An independent test of `laggard run`, by a model.

**How it showed** A launch in which a rank fails before it records keeps its stores, aggregators and ports long after
its processes have ended. After twelve such launches a range of 64 ports is used up. A sound launch over a minute later
gets no roles, nothing of it is saved while it runs, and its steps end up summed in a few ticks.

**Cause** A launch that lacked ranks was ended only once the whole command had ended.

**Fix** It is ended once its processes have, another launch has followed, and every host has looked for its other ranks
5 s later, but only if a host has run out of ports. A rank that starts later than that becomes a launch of its
own. The kernel keeps a used port from a new `bind` for a minute, so the host holds it that long and may offer it again
meanwhile.

**Test** `launch/failed_launches_keep_their_ports`, which fails without the fix.
