# A store whose disk has no room for a segment stays `recovering` for good after a restart, and never says why

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `runs` says that it waits for "its peers' segments", and its log has no word of the disk. The
segments are those of a run that was closed, which stay for ever and are in none of the sizes that `runs` shows.
Trigger: a run loses its aggregator and a host, its other host is given back, and it is closed. Store 2 has room for the
log but not for that host's segment, and is restarted.

**Cause.** The error of a segment's write was dropped, and the store tried again for ever.

**Fix.** The store logs the error and gives it as its problem. It stays `recovering`, since it does lack a copy.

**Test.** `tests/bugs/stores/full_disk_is_blamed_on_peers_segments.py`.
