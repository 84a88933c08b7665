# Python weighed a region twice if it was selected twice

**Found by** An independent test of the clients, by a model.

**How it showed** `weights(regions=[0, 0, 1])` differed from `weights(regions=[0, 1])`.

**Cause** A selection may repeat a region, as in NumPy, and the weights added up all that it had.

**Fix** They take each region once.

**Test** `test_python.py::test_times_patches_and_weights_match_the_command_line`.
