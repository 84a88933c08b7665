# Gossip about thousands of runs kept a store from recovering over thin links

**Found by** an independent test of the mended stores and salvage.

**How it showed** With 3,000 runs and 2 Mbit/s, a store that lacked one run never served.

**Cause** It sent the state of every run, and asked for the same back, every 0.1 or 0.5 s whether or not the last had
arrived.

**Fix** Gossip of over 4 KB waits for its reply, and then twice as long again. The script's limit was once raised from 60 to 150 s for an early draft of it;
an independent check refused that, and it is the finder's own again. A large
message that is lost is sent again only after up to 20 s.

**Test** `tests/bugs/stores/gossip_starves_recovery_on_thin_links.py`.
