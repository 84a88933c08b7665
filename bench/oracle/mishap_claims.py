"""Tests what the report says of stops, hangs and deaths. In a run that had none, each such sentence is false."""

import numpy as np
from events import rows_of, stop_span
from program import MS, Array, Ending, Mask
from reading import ESTIMATE, Reading, says
from truth import numbers_in
from words import number, pattern

WHO = r"(ranks? [\d,-]*\d|\d[\d,]* ranks)"
TIME = r"(\d+:[\d.]+\d)"
LEAST_HANG = 2000 * MS  # As the manual says.
APART = 50 * MS  # Deaths that are closer may be told as one.


def ending_of(read: Reading) -> Ending:
    assert read.truth.ending, f"nobody died, yet: {read.sentence}"
    return read.truth.ending


def moment(text: str) -> float:
    minutes, seconds = text.split(":")
    return (60 * int(minutes) + float(seconds)) * 1e9


def are(who: str, true: Mask) -> bool:
    if who.startswith("rank"):
        return np.array_equal(numbers_in(who.split()[1]), np.flatnonzero(true))
    return bool(number(who) == true.sum())


def inside(read: Reading, place: str) -> Mask:
    region = -1 if place == "outside every region" else read.truth.column(place.removeprefix("in "))
    return np.asarray(ending_of(read).regions == region)


def waves(ending: Ending) -> list[Mask]:
    first = ending.died & (ending.ends <= ending.ends[ending.victims].max())
    return [wave for wave in (first, ending.died & ~first) if wave.any()]


@says(r"^By the run's clock, (.*)\.$")
def deaths(read: Reading, told: str) -> None:
    ending, clauses = ending_of(read), told.split("; ")
    true = waves(ending)
    if len(clauses) == 1 and np.ptp([ending.ends[wave].max() for wave in true]) <= APART:
        true = [ending.died]
    read.check("who died first", len(clauses) == len(true))
    form = pattern(WHO + r" died(?: first,| later,)? (in several regions|in \w+|outside every region), (?:at|between) "
                   + TIME + r"(?: and " + TIME + r")?(?: \((.*)\))?")
    for clause, wave in zip(clauses, true):
        found = form.fullmatch(clause)
        assert found, clause
        who, place, earliest, latest, places = found.groups()
        read.check("who died first", are(who, wave))
        read.check("time of death", moment(earliest) - APART <= ending.ends[wave].max()
                   <= moment(latest or earliest) + APART)
        read.check("place of death", len(set(ending.regions[wave])) > 1 if "several" in place
                   else inside(read, place)[wave].all())
        for some, own_place in pattern(WHO + r" (in \w+)").findall(places or ""):
            read.check("place of death", are(some, wave & inside(read, own_place)))


@says(r"^At the end, (.*)\.$")
def whereabouts(read: Reading, told: str) -> None:
    ending = ending_of(read)
    form = pattern(WHO + r" (?:(finished)|elsewhere|died (in \w+|outside every region)(?:, after {D} there)?)")
    for clause in told.split("; "):
        found = form.fullmatch(clause)
        assert found, clause
        who, finished, place, stay = found.groups()
        if finished:
            read.check("whereabouts", are(who, ~ending.died))
        elif place:
            some: list[Mask] = [of for wave in waves(ending) if are(who, of := wave & inside(read, place))]
            read.check("whereabouts", some)
            if some and stay:
                read.near("time in the last region", stay, ending.stays[some[0]].min())


@says(r"^Before the end, " + WHO + r" died after (step|tick) {N}\.$")
def departure(read: Reading, who: str, unit: str, last: str) -> None:
    ending, truth = ending_of(read), read.truth
    rows = rows_of(ending, truth.tracing.tick * truth.by_ticks)
    read.check("departure", are(who, ending.died & (rows == number(last) + 1)) and truth.by_ticks == (unit == "tick"))


@says(r"^The rest are compared among themselves\.$")
def compared_among_themselves(read: Reading) -> None:
    """The tables are tested in that way."""
    ending_of(read)


@says(r"{P} lost with processes that died", clause=True)
def share_of_the_dead(read: Reading, told: str) -> None:
    ending = ending_of(read)
    read.near("share of the dead", told, ((read.truth.length - ending.ends) * ending.died).mean() / read.wall, 0.05,
              0.005)


def slack_of_a_hang(read: Reading) -> float:
    """Ranks begin to wait within the last steps, and a tick is not cut."""
    ends: Array = read.truth.run.ends.max(1)
    return float(ends[-1] - ends[-2] + 2 * read.truth.tracing.tick * read.truth.by_ticks)


@says(r"{P} waiting in a hang", clause=True)
def share_of_a_hang(read: Reading, told: str) -> None:
    ending = ending_of(read)
    read.near("share of a hang", told, ending.hung * (~ending.victims).mean() / read.wall, 0.02,
              slack_of_a_hang(read) / read.wall)


def hang(read: Reading, wait: str, length: str, since: str) -> None:
    ending = ending_of(read)
    read.check("who hung", ending.hung and read.finding["ranks"] == np.flatnonzero(ending.victims).tolist())
    waiting = np.bincount(ending.regions[~ending.victims], minlength=len(read.program.names))
    read.check("where they waited in a hang", not wait or 2 * waiting[read.truth.column(wait)] >= waiting.max())
    read.near("length of a hang", length or read.truth.length - moment(since), ending.hung, 0.012,
              slack_of_a_hang(read))


WHEN = r"(?:for {D} after step \d+ \([^)]*\)|from " + TIME + " on)"


@says(r"^Hang: .* did not come out of {R} " + WHEN + r", while the others waited(?: in {R})?\.$")
def stuck(read: Reading, region: str, length: str, since: str, wait: str) -> None:
    hang(read, wait, length, since)
    ending = ending_of(read)
    read.check("where it hung", len(waves(ending)) == 1 and inside(read, region)[ending.victims].all())


@says(r"^Hang: the others waited(?: in {R})? " + WHEN + r", but .* (had already ended|did not join them)\.$")
def awaited(read: Reading, wait: str, length: str, since: str, why: str) -> None:
    hang(read, wait, length, since)
    read.check("had already ended", "ended" not in why or len(waves(ending_of(read))) == 2)


@says(r"^Processes went on for up to {D} after their last saved steps")
def left_out(read: Reading, told: str) -> None:
    read.near("time left out", told, read.truth.length - read.truth.run.wall, 0.012, slack_of_a_hang(read))


@says(r"^No figure here has that time")
def not_in_the_figures(read: Reading) -> None:
    read.check("time left out", not read.has_tail)


@says(r"^Look (?:there for a loop that does not end|for an error or an early exit there|at what it was doing)")
def advice_on_a_hang(read: Reading) -> None:
    read.check("advice without a finding", read.finding["title"] == "Hang")


@says(r"^Stopped: .* did not run for {D}(?: in {R})?, ")
def stopped(read: Reading, told: str, region: str) -> None:
    stop, finding, truth = read.program.stop, read.finding, read.truth
    assert stop, f"nobody was stopped, yet: {read.sentence}"
    begin, ns = stop_span(read.program, truth.run)
    read.check("who was stopped", finding["ranks"] == np.flatnonzero(stop.at_fault()).tolist())
    read.near("length of a stop", told, ns, 0.1)
    read.check("place of a stop", not region or truth.column(region) in stop.regions)
    step = stop.extra.any((1, 2)).argmax()
    true = np.array([begin, begin + ns]) / truth.tracing.tick if truth.by_ticks else np.array([step, step + 1])
    off = np.abs(true - [finding["first_step"], finding["first_step"] + finding["steps"]])
    read.check("time of a stop", (off <= (max(2, 0.1 * np.ptp(true)) if truth.by_ticks else truth.widest - 1)).all())


@says(r"^A signal or a debugger stopped (?:it|them)\.$")
def by_a_signal(read: Reading) -> None:
    read.check("a cause that cannot be", read.program.stop)


@says(r"{P} lost while a process could not run", clause=True)
def share_of_a_stop(read: Reading, told: str) -> None:
    program = read.program
    true = read.truth.run.wall - program.run(program.without(program.stop)).wall if program.stop else -np.inf
    read.guess("share of a stop", number(told) * read.wall < (1 + ESTIMATE) * true + 0.01 * read.wall)


@says(r"^No core was taken away\.$")
def no_core_taken(read: Reading) -> None:
    """None ever is, but only a trace with a stop has the scheduler's counts that show it."""
    read.check("a cause that cannot be", read.program.stop)


def check_mishap(read: Reading) -> None:
    """A hang must be named, and a stop of all ranks is no fault of some."""
    ending, stop, findings = read.truth.ending, read.program.stop, read.report["findings"]
    if ending and ending.hung > max(0.04 * read.truth.length, LEAST_HANG):
        read.marks.aim("named: hang", any(of["title"] == "Hang" for of in findings), read.program.story[-2])
        read.sentence = "the page"
        read.check("all-clear for a hang", "No process or host stands out" not in read.page)
    if stop and stop.at_fault().all() and not read.truth.by_ticks:
        step = stop.extra.any((1, 2)).argmax()
        for of in findings:
            read.sentence = of["text"]
            only_then = of["first_step"] <= step < of["first_step"] + of["steps"] and of["steps"] <= read.truth.widest
            read.check("blamed for a stop of all", of["kind"] == "stopped" or not (only_then and of["ranks"]))
