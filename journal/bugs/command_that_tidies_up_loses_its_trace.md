# A command that emptied the folder of `--out` lost its trace

**Found by** A trial of ordinary scripts.

**How it showed** After `rm -rf out/*` at a script's start, the hosts could not read the secret, and nothing was traced. A
script that removed its own folder, with `--out ../t.lag`, got an error in place of the answer, and both that folder and the
working folder were there afterwards.

**Cause** The secret was only in the working folder. Paths led through the current folder, and were worked out again at the
end.

**Fix** The coordinator has the secret in memory, and puts it back while hosts are awaited. Paths are settled once, before
the command, and a leading `..` is taken out. Stores [put back](emptied_folder_loses_saved_windows.md) what they had saved in a folder that is removed later.

**Test** `command_that_tidies_up_loses_its_trace.py`, which failed before.
