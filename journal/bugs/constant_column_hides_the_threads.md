# A column `program` or `run` before `thread` lets the threads' times be added up

**Found by** an independent test of the readers, by a model.

**How it showed** A file `program,step,rank,thread,region,time_ms` has one program, and four threads in each rank. `replay` adds the threads up "as calls", and a run of 0.5 s becomes one of 2 s. Release 1.4.0 refused that file.

**Cause** `choose` in csv_header.cc takes only the first column that has one of the names of a thread, and 1.4.1 added four names. This comes from reading the code.

**Fix** Every column that is named like a thread is watched.

**Test** `tests/bugs/import/constant_column_hides_the_threads.py`.
