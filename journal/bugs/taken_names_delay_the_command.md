# Each earlier job of the same name held the command back by 14 ms

**Found by** An independent test of the stores.

**How it showed** With 1,000 such runs on the stores the command started after 14 s.

**Cause** Each number was tried with three new connections, though the list of runs was at hand.

**Fix** Listed names are skipped, so it starts after 0.1 s. A job that loses eight times to others that start with it
strides ahead at random, and after 3 s it uses stores of its own.

**Test** `taken_names_delay_the_command.py`.
