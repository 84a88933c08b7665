# A sanitized program with its own default options aborts if its script replaces `ASAN_OPTIONS`

**Found by** A reading of the first round of fixes.

**How it showed** The address sanitizer refused to run after a preloaded library.

**Cause** That check has two switches, the variable and `__asan_default_options`. [We set
both](own_asan_options_abort_program.md), and here the user replaces both.

**Still open** The check runs before any constructor of ours. Add `verify_asan_link_order=0` to either, or give `--no-mpi`.

| Tried | Result |
|---|---|
| Preloading by a link whose path holds `libasan.so` | The program starts. But scripts look for that name in `LD_PRELOAD` to learn whether the sanitizer is loaded, and every traced one would be misled |
| An indirect function, whose resolver runs before the check and could turn it off | A library with one keeps every program of musl from starting: `unsupported relocation type 37` |
| Looking for another hook, with `LD_DEBUG=bindings` | Before the check the sanitizer calls only `__lsan_default_options`, which cannot set this flag and may be the program's too, and `dl_iterate_phdr`, which every exception passes through |

**Test** `scripts_sanitizer_options_abort_program.py`, which is expected to fail.
