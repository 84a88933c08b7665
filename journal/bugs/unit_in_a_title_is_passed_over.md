# A title that gives the unit as `unit=ms` or as minutes is passed over, and the times are read as seconds

**Found by** an independent test of the readers, by a model.

**How it showed** Under the first lines `# unit=ms`, `# time_unit:us` and `Timings in minutes`, `replay` notes that it reads seconds, and exits with 0. The times are 60 to a million times off. Under `Timings in ms` it refuses the file.

**Cause** `take_title` heeds only units under a second, and `words_of` does not split at `=` or `:`. This comes from reading the code.

**Fix** A title is also split at `=` and `:`, and any unit but seconds makes `replay` ask for `--time-unit`.

**Test** `tests/bugs/import/unit_in_a_title_is_passed_over.py`.
