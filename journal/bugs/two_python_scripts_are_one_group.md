# Two Python scripts were one group

**Found by** A reading of the journal, by a model.

**How it showed** In `mpirun python3 ocean.py : python3 ice.py`, all ranks were compared with each other.

**Cause** Both run the same file, the interpreter.

**Fix** For a program whose name begins with `python`, the digest is of the name of its script or module, without the folder. The script's first 4 kB [now count too](python_scripts_of_one_name_are_one_group.md), so `ocean/run.py` and `ice/run.py` are two groups unless they are copies.

**Test** `tests/bugs/launch/two_python_scripts_are_one_group.py`.
