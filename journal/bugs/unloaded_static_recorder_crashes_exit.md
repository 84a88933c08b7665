# A plug-in with the static recorder crashed the program once it was unloaded

**Found by** An independent test of the libraries.

**How it showed** SIGSEGV at exit, and in forked children.

**Cause** The handlers for exit and fork outlived their code.

**Fix** They are registered for the object that holds them, so unloading removes them.
Pinning the plug-in was rejected, since a program that loads it again expects fresh variables. The static library relies
on glibc passing the status to a handler of `__cxa_atexit`.

**Test** `unloaded_static_recorder_crashes_exit.py`.
