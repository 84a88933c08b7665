# A static recorder drops a plug-in's regions

**Found by** an independent test of the clients, by a model.

**How it showed** A program linked `liblaggard.a` and loaded a plug-in that linked `liblaggard.so`. The plug-in's region of 1 s
was not in the trace, and nothing said so. If the plug-in called `laggard_init` too, its regions made a second trace.

**Cause** The plug-in's calls go to the shared copy of the recorder. `follow_first_copy` turns only the tools' own calls to the
program's copy. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/in_process/static_recorder_drops_a_plug_ins_regions.py`.
