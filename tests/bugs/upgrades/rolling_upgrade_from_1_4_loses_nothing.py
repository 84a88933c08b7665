#!/usr/bin/python3
"""Stores of release 1.4 are upgraded one at a time, under a job of that release and one of this.

Promises: released folders open in every later version, stores upgrade one at a time, and no read shows less than an
    earlier one. Readers of both releases read both runs.
Trigger: each store is stopped and started again with this program. With CONTROL=1 it starts with the old one.
"""

import os

from lib.stores import main
from lib.upgrades import upgrade_in_turn

main(lambda laggard: upgrade_in_turn(os.environ["LAGGARD_1_4"], laggard))
