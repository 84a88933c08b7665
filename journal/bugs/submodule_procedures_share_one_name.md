# All procedures of a Fortran submodule are one region

**Found by.** An independent test of the clients.

**How it showed.** They were all `__ocean`, with the line of the balanced one.

**Cause.** gfortran's symbol is `__ocean.impl_MOD_ice`, and it was cut at its first dot, as a copy's is.

**Fix.** The module's mark is looked for first. The procedure is `ocean::ice`.

**Test.** `tests/bugs/function_names/submodule_procedures_share_one_name.py`, which fails without the fix, and
`FunctionName.SpellsOutFortranModules`.
