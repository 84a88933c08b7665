# Neighbours pass the root back and forth

**Found by** the simulation that loses each host in turn, which a model wrote for [other bugs](../only-copies.md).

**How it showed** Of two hosts with two aggregators each, one was lost. The other two took turns as root every 2 s, and the run never ended.

**Cause** A root that hears no more than half of the aggregators steps down, and its neighbour took a root that hears no other host for deaf. Each new root began its deadlines anew.

**Fix** An aggregator on the root's host would hear no more than the root does. So it does not challenge it for that, and leaves the first turn to other hosts, and then to the root itself.
A needless stepping down now costs 3 s and not 0.2. So, as a precaution, a new root with neighbours that hears just half of the aggregators now stays for 10 s.

**Test** `OnlyCopies.AreSavedOfAProgramThatHasStoppedEndingSteps`, with two aggregators on each of two hosts.
