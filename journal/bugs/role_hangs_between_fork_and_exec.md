# Under the address sanitizer, a role can hang before it starts

**Found by.** The test of a finished launch's descriptors, once, under the sanitizers.

**How it showed.** The twentieth launch of a script never got its stores. Three children of the supervisor were
waiting for a lock in `malloc`.

**Cause.** The supervisor has threads, and its children allocated between fork and exec. The C library's allocator
frees its locks at a fork, and the sanitizer's does not.

**Fix.** Descriptors are listed, and the words are laid out, on the stack. Children that go on without an exec still
allocate.

**Test.** `test_run_launches.py::test_a_finished_launch_gives_back_its_descriptors` under `make sanitize`, which
showed it only by chance.
