# A link that dropped only large packets once held up saving for 48 s

**Found by** an independent test of the core, which had no time to repeat it.

**It did not repeat.** Packets of over 1,000 bytes were dropped for a minute at ten places: from an agent to the root or another leaf, between
aggregators either way, from the root to the stores, and to or from one host. With small and with large blocks, due every 2 s, no two saves
were more than 6 s apart.

**Test** None that fails.
