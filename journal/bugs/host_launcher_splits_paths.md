# With a host launcher like ssh, a folder with a space in its name got no trace

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** The hosts did not start.

**Cause** Such a launcher joins its words for a remote shell, and others do not, so no quoting suits both.

**Fix** The hosts' command has its two paths with `%20` for a space, and likewise for whatever else a shell acts on. The
program's own path still has to be plain.

**Test** `host_launcher_splits_paths.py`, and `WritesAnyTextWithoutQuotes`.
