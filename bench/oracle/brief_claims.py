"""Tests what only the short report says: its decision, and the one saving that it gives for a cause.

Whatever it shares with the longer report has been tested there, and is not counted again.
"""

from reading import ROUNDING, Reading, is_hedged
from saving_claims import SAVING
from words import number, pattern, sentences

ONE_SAVING = pattern(f"(.*) would probably save ({SAVING})(?:, and clears the way for what follows)?\\.")
DECISION = pattern(r".*\. (An average step|The run|This part of the run) (probably )?takes {D} now, and "
                   r"(?:would then|with that fixed would) probably take (as little as )?{D}(?: to {D})?"
                   r"(?:, plus the time to repartition|, once the findings before it are fixed too)?\.")


def check_brief_finding(read: Reading) -> None:
    whole = read.finding["text"]
    told = [ONE_SAVING.fullmatch(sentence) for sentence in sentences(read.finding["brief"])]
    read.sentence = read.finding["brief"]
    read.check("one saving for a cause", sum(map(bool, told)) <= 1)
    for read.sentence, found in zip(sentences(read.finding["brief"]), told):
        if read.sentence in whole:
            continue
        read.check("sentence without a rule", found)
        if not found:
            continue
        fix, figures, up_to, first, _, last, _ = found.groups()
        is_dealt = fix.startswith("Dealing")
        if (f"or {figures} if that work must be dealt out" if is_dealt else f"save {figures}") in whole:
            continue
        true, slack = read.saving.dealt_out if is_dealt else read.saving.removed, 0.03 * read.wall
        least, most = 0 if up_to else number(first), number(last or first)
        read.guess("saving: in the short report", min(least / 2, least - slack) <= true <= max(2 * most, most + slack),
                   f"{true / 1e9:.3g} s")


def check_decision(read: Reading) -> None:
    """Its time afterwards is the present one less a saving that is tested by itself."""
    report, decision = read.report, read.report["decision"]
    if not decision or decision["after_ns"] is None:
        return
    read.sentence = decision["text"]
    found = DECISION.fullmatch(read.sentence)
    read.check("sentence without a rule", found and is_hedged(read.sentence))
    if not found:
        return
    what, is_estimate, now, at_best, least, most = found.groups()
    steps = report["saved_steps"] if what == "An average step" else 1
    read.check("steps that are ticks", steps == 1 or not read.truth.by_ticks)
    read.near("time now", now, read.wall / steps)
    if decision["rebalancing"]:
        foot, top = (report["remedies"][of] for of in ("least_saved_ns", "most_saved_ns"))
    else:
        told = [one for place in decision["findings"] for sentence in sentences(report["findings"][place]["brief"])
                if (one := ONE_SAVING.fullmatch(sentence))]
        foot, top = sum(0 if of[3] else number(of[4]) for of in told), sum(number(of[6] or of[4]) for of in told)
    less, more = (read.wall - steps * number(of) for of in (most or least, least))
    slack = ROUNDING * read.wall
    if len(decision["findings"]) > 1 and not decision["rebalancing"]:
        # A sum is cut off at what is not work, and then reaches lower.
        return read.check("time afterwards", less <= more <= top + slack)
    read.check("time afterwards", foot - slack <= less <= more <= top + slack
               and (not (most or at_best) or more >= top - slack) and (not most or less <= foot + slack))
