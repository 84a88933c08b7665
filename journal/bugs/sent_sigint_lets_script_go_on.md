# SIGINT that a program sent to a script's group did not end the script

**Found by** An independent test of the new handling of signals.

**How it showed** The script went on after `run`.

**Cause** `run` died of SIGINT only if that was typed.

**Fix** It also does so if it had SIGINT, does not lead its group, and the command died of it.

**Test** `sent_sigint_lets_script_go_on.py`.
