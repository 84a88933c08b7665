#!/usr/bin/python3
"""Above 1,024 ranks, a host that is lost late in a rest took up to 10 s of every rank's finished steps with it.

Trigger: 1,040 ranks on two hosts. One host, with its rings, is lost 9 s after its agent last spoke. CONTROL=1 has 72.
"""
from lib.cluster import CONTROL, main
from lib.rests import lose_a_host_late_in_a_rest

main(lambda lab: lose_a_host_late_in_a_rest(lab, 36 if CONTROL else 520, delay=8, most_lost=2))
