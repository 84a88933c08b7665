#!/usr/bin/python3
"""In averaged ticks, ranks "spent 85% of the time" in a region where they spent 62%.

Trigger: a trace whose finding is read at a tick that is shorter than those around it. CONTROL=1 reads one whose ticks
are all alike.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

name, share = ("checkpoints_in_three_helpings", 50) if CONTROL else ("averaged_ticks_of_two_lengths", 62)
text = findings_of_kept(name)[0]["text"]
verdict(abs(int(text.split(" spent ")[1].split("%")[0]) - share) < 10, f"about {share}%", text)
