# `name` refused a program with a space in its name

**Found by** an independent test of the stores.

**How it showed** It said "those files are stripped too" of an unstripped copy of `my model`.

**Cause** It took a region's first word for `FILE+0xOFFSET`.

**Fix** Such a name now ends after its offset.

**Test** `tests/bugs/launch/name_refuses_program_with_a_space.py`.
