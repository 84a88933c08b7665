# `run` could stay stopped after its command had gone on

**Found by** An independent test of the new handling of signals.

**How it showed** After a SIGTSTP that the command caught, a later pause of the command alone stopped `run` for good.

**Cause** `run` stops with a command that was asked to, and relied on being continued with it. This came with the relay
of signals.

**Fix** While it is stopped, a child looks at the command twice a second, and continues `run` once that runs or has
ended. Letting the request lapse would have left the hang to a command that stops at once and is continued alone.

**Test** `ignored_stop_hangs_run_later.py`.
