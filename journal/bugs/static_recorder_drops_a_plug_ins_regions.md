# A static recorder dropped a plug-in's regions

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program with `liblaggard.a` loaded a plug-in with `liblaggard.so`. The plug-in's regions were in no trace.

**Cause** Its calls went to a second copy of the recorder, which nobody had set up.

**Fix** The MPI library turns a plug-in's calls to the program's copy before its constructors run, as it does its own. The shared recorder also looks for a copy in the program itself when it is loaded, and passes every call on to it. That serves with `--no-mpi`, and costs a thread that records nothing.

**Test** `tests/bugs/in_process/static_recorder_drops_a_plug_ins_regions.py`.
