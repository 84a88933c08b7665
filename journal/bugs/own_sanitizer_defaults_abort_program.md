# A sanitized program with its own default options aborted if the command set `ASAN_OPTIONS`

**Found by** A reading of the first round of fixes.

**How it showed** The address sanitizer refused to run after a preloaded library.

**Cause** That check has two switches, the variable and `__asan_default_options`, and the user replaced both.

**Fix** `run` adds its option to what `env` or a launcher's option assigns. [A script's
assignment](scripts_sanitizer_options_abort_program.md) is out of its sight.

**Test** `in_process/own_sanitizer_defaults_abort_program`.
