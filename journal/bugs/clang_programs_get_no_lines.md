# Programs that clang built had no source lines, and no inlined functions

**Found by** an independent test of the MPI library.

**How it showed** With `-O2 -g`, all time was in `main` and no region had a source.

**Cause** elfutils 0.188 finds a unit only by `.debug_aranges`, which clang does not write, and takes DWARF 5's file 0 for none.
Clang also nests functions in their namespaces, where we did not look.

**Fix** `DebugInfo` indexes each file's units and each unit's functions by their own ranges, once, for all compilers. That costs
one pass over the units' headers, and saves a pass over the unit for each new address.

**Test** `tests/bugs/function_names/clang_programs_get_no_lines.py`.
