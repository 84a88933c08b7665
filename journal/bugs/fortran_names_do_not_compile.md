# Fortran that follows the manual does not compile

**Found by.** An independent test of the clients and connectors.

**How it showed.** `laggard_add`, `laggard_begin_lasting` and `laggard_outside` took no name, and there was no
`laggard_size`.

**Cause.** The module had forms with a name only for begin and end.

**Fix.** It has them all. Programs that were compiled with the earlier module link as before.

**Test.** `tests/bugs/in_process/fortran_names_do_not_compile.py`.
