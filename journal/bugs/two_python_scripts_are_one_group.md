# Two Python scripts were one group

**Found by** A reading of the journal, by a model.

**How it showed** In `mpirun python3 ocean.py : python3 ice.py`, all ranks were compared with each other.

**Cause** Both run the same file, the interpreter.

**Fix** For a program whose name begins with `python`, the digest is of the first argument that is no option and is not `mpi4py`. That is the script or the module.
After an option with a value of its own, such as `-X dev`, the scripts are still one group.

**Test** `tests/bugs/launch/two_python_scripts_are_one_group.py`.
