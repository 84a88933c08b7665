# The hosts beside a slow one are said to have slow links

**Found by** the oracle, `bench/oracle/score.py`.

**How it showed** Each host held one row of a grid, and one was 44% slower. Its two neighbours got "check the network links", and half of its saving.

**Cause** A model with slow transfers gave the waits exactly, and its word was enough if the ranks filled whole hosts. Neighbouring rows do.

**Fix** That word is not enough if the transfer is just as long as the heaviest rank's lead in the work before it. Waiting that ends together with a load, and ranks that fill no host in a pipeline whose schedule does not fit, are no link either.

**Test** `test_what_was_once_false_is_true[the rows beside a slow host]` in `tests/test_oracle_last_pass.py`.
