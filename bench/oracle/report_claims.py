"""Tests what the findings of `laggard report` say against the exact values."""

import group_claims  # noqa: F401  It adds its rules.
import numpy as np
import saving_claims  # noqa: F401  It adds its rules.
from brief_claims import check_brief_finding, check_decision
from count_claims import check_nature, check_natures_of_causes, hardware_is_slow
from fixes import Fixes
from mishap_claims import check_mishap
from printed_tables import check_printed_tables
from program import Array
from reading import ESTIMATE, Reading, read_aloud, says
from table_claims import check_tables
from truth import Marks, Truth, numbers_in
from words import first_duration, number, pattern

LITTLE = 0.1  # Of the time of the ranks that are named.
HARDWARE = pattern(r"\b(?:hardware|machine|network|link|cooling|clock|replace|exclude)")


@says(r"^No process or host stands out")
def nobody(read: Reading) -> None:
    sums = read.work.sum(0)
    read.check("nobody stands out", sums.max() < 1.25 * np.quantile(sums, 0.75) or read.uneven < 0.05 * read.wall)
    if read.truth.saved.all() and not read.truth.by_ticks:
        read.check("nobody stands out", read.lasting < 0.05 * read.wall, f"{read.lasting / read.wall:.0%} lasts")


@says(r"^No cause is large or clear enough to name|^The recorded work shows no cause, but that is no all-clear")
def no_cause(read: Reading) -> None:
    read.check("no cause", not read.report["findings"])


@says(r"took (at least )?{P} longer than the (?:others|mean of)")
def longer(read: Reading, at_least: str, told: str) -> None:
    own, peers = read.compared()
    true = own.mean() / peers.mean() - 1
    read.near("longer than the others", told, min(true, number(told)) if at_least else true, ESTIMATE, 0.01)


@says(r"took (at least )?{D}(?: a step)? against (?:{D}|none|(little)) for the (?:others|mean of)")
def against(read: Reading, at_least: str, told: str, others: str, little: str) -> None:
    own, peers = read.compared()
    read.near("their time", told, min(own.mean(), number(told)) if at_least else own.mean(), ESTIMATE)
    read.near("the others' time", others or 0.0, peers.mean(), ESTIMATE, (LITTLE if little else 0.025) * own.mean())


@says(r"spent {P} of the time, against (?:{P}|none|(little)) for the (?:others|mean of)")
def share_against(read: Reading, told: str, others: str, little: str) -> None:
    own, peers = read.compared()
    read.near("their time", told, own.mean() / read.truth.tracing.tick, ESTIMATE)
    read.near("the others' time", others or 0.0, peers.mean() / read.truth.tracing.tick, ESTIMATE,
              LITTLE * number(told) if little else 0.02)


@says(r"^Rank (\d+) is among the worst, with {N} times the excess of the rest of them")
def worst_rank(read: Reading, rank: str, told: str) -> None:
    claim = read.finding["claim"]
    totals = read.line(claim["region"])[numbers_in(claim["steps"])].sum(0)
    excess = totals - totals[numbers_in(claim["peers"])].mean()
    rest = np.setdiff1d(read.finding["ranks"], [int(rank)])
    read.check("worst rank", int(rank) in read.finding["ranks"] and excess[int(rank)] >= 0.9 * excess[rest].max())
    read.near("excess of the worst rank", told, excess[int(rank)] / excess[rest].mean(), ESTIMATE)


@says(r"the others that are not slow", clause=True)
def left_out(read: Reading) -> None:
    """Those that are left out of the comparison have more work than the rest at some time."""
    peers = numbers_in(read.finding["claim"]["peers"])
    slow = np.setdiff1d(np.arange(read.program.ranks), [*peers, *read.finding["ranks"]])
    read.check("others that are slow", (read.values[:, slow].mean(1) > 1.02 * read.values[:, peers].mean(1)).any())


@says(r"(?<!not at all times) (?:throughout|over the whole run)", clause=True)
def throughout(read: Reading) -> None:
    if read.finding["ranks"] and read.finding["kind"] != "drift":
        excess = read.excess()[read.truth.saved & read.truth.calm]
        read.check("throughout", all(part.mean() > 0.2 * excess.mean() for part in np.array_split(excess, 4)))


@says(r" (?:from {S} on|in {S}|at {S})(?:[,.]|$)", clause=True)
def only_then(read: Reading, *_: str) -> None:
    finding = read.finding
    is_mishap = finding.get("title") in ("Stopped", "Hang")  # Their own rules test their times.
    if finding.get("ranks") and finding["kind"] != "drift" and not read.truth.by_ticks and not is_mishap:
        inside = read.excess()[read.steps()]
        read.check("when", inside.mean() > 0)


@says(r" in steps (\d[\d-]*(?:, \d[\d-]*)+)", clause=True)
def in_these_steps(read: Reading, told: str) -> None:
    line = read.excess() if read.finding["ranks"] else read.line(read.finding["region"]).mean(1)
    usual = np.median(np.delete(line, numbers_in(told)))
    read.check("when", all(line[numbers_in(steps)].mean() > usual for steps in told.split(", ")))


@says(r"about every {L} from {S}, for {L} at a time", clause=True)
def roughly_periodic(read: Reading, period: str, first: str, length: str) -> None:
    """The series is most like itself about one period later, and not yet after half of one."""
    finding, steps = read.finding, read.steps_in(period)
    series = (read.excess() if finding["ranks"] else read.line(finding["region"]).max(1))[read.steps()]
    series = series - series.mean()
    lags = np.arange(max(int(steps / 2), 1), min(int(1.5 * steps) + 1, len(series)))
    likeness = np.array([series[:-lag] @ series[lag:] for lag in lags])
    read.check("period", read.truth.by_ticks and likeness.max() > 0 and number(length) < number(period)
               and abs(lags[likeness.argmax()] - steps) <= max(ESTIMATE * steps, 1))


@says(r"(?:for {L} in )?(?<!about )every {L} from {S}", clause=True)
def periodic(read: Reading, length: str, period: str, first: str) -> None:
    """Ticks cut a period unevenly, so there each rise may lie a tick further on."""
    finding, steps = read.finding, round(read.steps_in(period))
    excess = (read.excess() if finding["ranks"] else read.line(finding["region"]).mean(1) if finding["claim"]
              else read.line(finding["region"]).max(1))[read.steps()]
    width = round(read.steps_in(length)) if length else 1
    hit = np.arange(len(excess)) % steps < width + (read.truth.by_ticks and width + 1 < steps)
    usual = np.median(excess[~hit]) if (~hit).any() else 0
    rise = np.add.reduceat((excess - usual) * hit, np.arange(0, len(excess), steps))
    read.check("period", (rise > 0.2 * rise.mean()).mean() > 0.7 and rise.mean() > 0)


@says(r"^It began to grow around step (\d+)")
def began(read: Reading, step: str) -> None:
    early, late = np.array_split(read.excess()[int(step):read.finding["first_step"]], 2)
    read.check("began to grow", late.mean() > early.mean() > np.median(read.excess()[:int(step) + 1]))


@says(r"got steadily slower", clause=True)
def steadily(read: Reading) -> None:
    finding = read.finding
    series = read.excess() if finding["ranks"] else read.line(finding["region"]).mean(1)
    parts = np.array([part.mean() for part in np.array_split(series[read.steps()], 4)])
    rises = np.diff(parts)
    read.check("steadily slower", rises.sum() > 0 and rises.min() > -0.1 * rises.sum()
               and rises.max() < 0.85 * rises.sum(), f"quarters {parts / 1e6}")


@says(r"^Times alone cannot tell a slower machine from more work")
@says(r"^Slow (?:or overloaded )?host", clause=True)
def slow_host(read: Reading) -> None:
    ranks, size = read.finding["ranks"], read.program.host_ranks
    hosts = np.arange(read.program.ranks) // max(size, 1)
    read.check("whole hosts", size and ranks == np.flatnonzero(np.isin(hosts, hosts[ranks])).tolist())
    values = read.values[read.steps(), :, read.program.work].sum(0)
    if any("slow host" in of.kind and of.at_fault()[ranks].all() for of in read.program.causes):
        return  # It is one, even if less work or other causes make it look quick in some region.
    shares, means = read.program.shares, values[read.among()].mean(0)
    for column in np.flatnonzero(means >= 0.15 * means.sum()):
        share = shares[:, read.program.work[column]]
        usual = np.median(values[share > 0, column] / share[share > 0]) * share[ranks].mean()
        read.check("slow in all regions", values[ranks, column].mean() > 1.01 * usual)


@says(r"^Their messages are slow, or those of a rank that they wait for")
def slow_transfer(read: Reading) -> None:
    finding, program, ranks = read.finding, read.program, read.finding["ranks"]
    transfers = (program.load * program.noise)[read.truth.program_steps(finding["first_step"], finding["steps"])]
    own = transfers[:, :, read.columns() if finding["region"] else program.waits].sum((0, 2))
    slow = transfers[:, :, program.waits].sum((0, 2))
    slow = (slow - np.median(slow[read.among()]) > 0.5 * read.excess()[read.steps()].sum()).astype(float)
    wait = next(phase for phase in program.phases if phase.wait == read.columns()[0])
    behind_one = wait.coupling(slow, 0)[ranks].mean() > 0.7
    read.guess("slow communication", own[ranks].mean() > 1.2 * np.median(own[read.among()]) or behind_one)


def excess_by_region(read: Reading) -> Array:
    """Of the finding's ranks over the others, or with none of the slowest over the mean."""
    finding, ranks = read.finding, read.finding["ranks"]
    now_and_then = finding["claim"] and finding["touched_steps"] < finding["steps"]
    steps = numbers_in(finding["claim"]["steps"]) if now_and_then else read.steps()
    values = read.rest() if "apart from the other" in finding["text"] else read.values[steps]
    if not ranks:
        return np.asarray((values - read.program.evened(values)).max(1).sum(0))
    return np.asarray((values[:, ranks].mean(1) - values[:, read.others()].mean(1)).sum(0))


@says(r"most of all in {R}", clause=True)
def most_of_all(read: Reading, region: str) -> None:
    excess, column = excess_by_region(read), read.truth.column(region)
    if column in read.program.work:
        test = read.guess if "apart from the other" in read.sentence else read.check
        test("most of all", excess[column] > 0.5 * excess[read.program.work].max())


@says(r"all processes (?:took longer|got (?:steadily )?slower).*: (?:{D}(?: a step)?|{P} of the time) on average"
      r"( at last)?, against (?:{D}|{P}|none)( on average)? at (?:first|other times)")
def slowdown(read: Reading, own: str, own_share: str, drift: str, usual: str, usual_share: str, mean: str) -> None:
    finding, line = read.finding, read.line(read.finding["region"])[:, read.among()]
    if finding["claim"]["peers"]:
        line = read.line(finding["region"])[:, numbers_in(finding["claim"]["peers"])]
        read.check("slowdown of some", ", apart from rank" in read.sentence or " ranks" in read.sentence)
    steps = numbers_in(finding["claim"]["steps"])
    part = next(of for of in reversed(read.report["parts"]) if of["first_step"] <= steps[0])
    others = (np.arange(finding["steps"] // 8 + 1) + finding["first_step"] if drift
              else np.setdiff1d(np.arange(part["steps"]) + part["first_step"], steps))
    unit = read.truth.tracing.tick if own_share else 1
    read.check("all processes", (line[steps].mean(0) > np.median(line[others], 0)).mean() > 0.75)
    read.near("slowdown", own or own_share, line[steps].mean() / unit, ESTIMATE)
    true = line[others][read.truth.saved[others]].mean() if mean else np.median(line[others].mean(1))
    read.near("time without a slowdown", usual or usual_share or 0.0, true / unit, ESTIMATE,
              0.02 * line[steps].mean() / unit)


@says(r"^The time climbs from about step (\d+), and falls back (?:at steps? ([\d, ]+)|\d+ times, first at step (\d+))")
def falls_back(read: Reading, start: str, falls: str, first: str) -> None:
    work, steps = read.work.mean(1), [int(step) for step in (falls or first).split(", ")]
    early, late = np.array_split(work[int(start):steps[0]], 2)
    read.check("climbs", np.median(late) > np.median(early))
    read.check("falls back", all(np.median(work[step - 3:step]) > np.median(work[step:step + 3]) for step in steps))


@says(r"^The mean process then had {N} times the (.+)\.$")
def more_units(read: Reading, told: str, count: str) -> None:
    finding, units = read.finding, read.program.counts[count].mean(1)
    steps = numbers_in(finding["claim"]["steps"])
    usual = (units[finding["first_step"]:][:finding["steps"] // 8 + 1] if " at last" in finding["text"]
             else np.delete(units, steps))
    read.near("units of a slowdown", told, units[steps].mean() / usual.mean(), ESTIMATE)


@says(r"^That is why\.$")
def that_is_why(read: Reading) -> None:
    """check_nature tests it."""


@says(r"no process worked")
def standstill(read: Reading) -> None:
    read.check("standstill", read.work[read.finding["first_step"]:].sum(1).mean() < 0.05 * read.work.sum(1).mean())


@says(r"run {R} one after another")
def in_turn(read: Reading, region: str) -> None:
    read.guess("in turn", any(phase.in_turn and read.truth.column(region) in phase.work
                              for phase in read.program.phases))


@says(r"^A transfer that takes just as long would look the same")
def turns_in_doubt(read: Reading) -> None:
    """The sentence before it is tested."""
    read.check("turns in doubt", read.finding["doubtful"])


@says(r"work one after another, each while|^Core taken away|^Uneven threads|^Untimed work: .*\.$"
      r"|^Processes wait for each other inside")
def never(read: Reading) -> None:
    """These programs have no groups that take turns, no threads, no scheduler, no untimed code and no waiting
    inside work."""
    read.guess("a cause that cannot be", False)


@says(r"imbalance(?: in {R})? climbs for about {L}, then falls")
def sawtooth(read: Reading, region: str, period: str) -> None:
    over = read.span().max(1) - read.span().mean(1)
    steps = read.steps_in(period)
    if read.truth.by_ticks:
        return
    teeth = over[:int(len(over) // steps * steps)].reshape(-1, round(steps)).mean(0)
    climbs = np.diff(np.roll(teeth, -teeth.argmin()))
    read.check("sawtooth", np.ptp(teeth) > 0.1 * teeth.max() and (climbs > -0.15 * np.ptp(teeth)).mean() > 0.8)


@says(r"extra work.* (?:travels through the ranks|moves from rank to rank)")
def moves(read: Reading) -> None:
    span = read.span()[(read.span().max(1) > 0) & read.truth.calm[read.steps()]]
    if "apart from what lasts" in read.sentence:
        span = span - np.quantile(span, 0.1, 0)
    over = (span.max(1) - span.mean(1)).mean()
    read.guess("load moves", span.mean(0).max() - span.mean() < 0.9 * over)


@says(r"^The heavy ranks are ")
def path(read: Reading) -> None:
    for stop in read.finding["path"]:
        line = read.line(read.finding["region"])[stop["first_step"]:][:stop["steps"]].mean(0)
        ranks = numbers_in(stop["ranks"])
        heaviest = np.sort(line)[-len(ranks):]
        read.check("heavy ranks", line[ranks].mean() - line.mean() > 0.5 * (heaviest.mean() - line.mean()),
                   f"at {stop['first_step']}")


@says(r"^A rank stays heavy for about {L}")
def stay(read: Reading, told: str) -> None:
    """A rank is heavy while it is nearer the top than the mean. A stay counts once, or by its length."""
    steps = read.truth.program_steps(read.finding["first_step"], read.finding["steps"])
    load = ((read.program.load - read.program.delays) * read.truth.lingering)[steps][:, :, read.columns()].sum(2)
    uneven = np.ptp(load, axis=1) > 0.1 * np.ptp(load, axis=1).max()
    heavy = (2 * load > (load.max(1) + load.mean(1))[:, None])[uneven]
    edges = np.diff(np.pad(heavy.T, ((0, 0), (1, 1))).astype(int)).ravel()
    stays = (np.flatnonzero(edges < 0) - np.flatnonzero(edges > 0)) * len(load) / len(heavy)
    steps_told = number(told) / (1 if "step" in told else read.truth.run.wall / read.program.steps)
    typical = [stays.mean(), (stays ** 2).sum() / stays.sum()]
    read.guess("stay", min(typical) / 2.5 < steps_told < 2.5 * max(typical), f"{typical} steps")


@says(r"the work is uneven among the processes")
def uneven(read: Reading) -> None:
    values = read.values[read.steps()] if "tick by tick" in read.finding["text"] else read.rest()
    work = values[:, :, read.program.work]
    read.guess("uneven work", (work.max(1) - work.mean(1)).sum() > 0.02 * work.mean(1).sum())


@says(r"^Uneven batches: the time(?: in {R})? varies from step to step, alike in all stages of a pipeline\.$")
def uneven_batches(read: Reading, region: str) -> None:
    """Nothing else in these programs is shared by a replica's stages and new in each step."""
    causes = [cause for cause in read.program.causes if cause.kind == "sequence lengths"]
    read.guess("uneven batches", causes and (not region or read.truth.column(region) in causes[0].regions))


@says(r"^That is tick by tick")
def by_ticks(read: Reading) -> None:
    read.check("tick by tick", read.truth.by_ticks)


@says(r"^Some of them began later")
def staggered(read: Reading) -> None:
    early = np.array_split(read.line(read.finding["region"])[read.steps()], 3)[0].mean(0)
    excess = early[read.finding["ranks"]] - early[read.others()].mean()
    read.check("began later", excess.min() < 0.5 * excess.mean())


@says(r"^The slowest is another from one \w+ to the next")
def changes_each_step(read: Reading) -> None:
    slowest = read.rest()[:, :, read.program.work].sum(2).argmax(1)
    read.guess("another in each step", (slowest[1:] == slowest[:-1]).mean() < 0.5)


@says(r"ranks differ by degrees")
def by_degrees(read: Reading) -> None:
    if read.finding["steps"] < 2:
        return read.check("lasting differences", False)
    halves = [half.mean(0) for half in np.array_split(read.span(), 2)]
    read.check("lasting differences", np.corrcoef(halves)[0, 1] > 0.3)


@says(r"lost (about|at least) {D} at a time")
def spikes(read: Reading, bound: str, told: str) -> None:
    values = (read.program.load * read.program.noise)[:, :, read.columns()].sum(2)
    over = values - np.median(values[:, read.among()], 1, keepdims=True)
    over = (over - np.median(over, 0))[:, read.finding["ranks"] or read.among()]
    least, most = (1 / 2.5, 2.5) if bound == "about" else (1 - ESTIMATE, np.inf)
    read.guess("size of stalls", ((over > least * number(told)) & (over < most * number(told))).any())


@says(r" in (?:at least )?{N} (?:steps? among|ticks? from) (?!all over)", clause=True)
def so_many_steps(read: Reading, told: str) -> None:
    """A comparison is of just so many steps. Stalls must show in about as many, as leads over the middle rank."""
    finding = read.finding
    if finding["claim"] and "That was measured in" not in finding["text"]:
        read.check("number of steps", number(told) == len(numbers_in(finding["claim"]["steps"])))
    elif finding["kind"] == "stalls" and not finding["claim"] and not read.truth.summed:
        regions = [finding["region"], *finding["other_regions"]]
        line = np.sum([read.line(region) for region in regions], 0)[read.steps()]
        leads = (line - np.median(line[:, read.among()], 1, keepdims=True))[:, finding["ranks"] or read.among()]
        size = min(first_duration(finding["text"]), read.truth.tracing.tick if read.truth.by_ticks else np.inf)
        read.check("number of steps", number(told) <= 1 + 1.3 * (leads.max(1) > size / 4).sum())


@says(r"^That was measured in {N} (?:steps|ticks) from all over that time")
def measured_in(read: Reading, told: str) -> None:
    """The figures before it are tested in the steps of the claim."""
    read.check("steps measured", number(told) < read.finding["steps"])


@says(r"^Each does so about every {L}")
def stalls_recur(read: Reading, told: str) -> None:
    line = read.span() - np.median(read.span(), 1, keepdims=True)
    line = line[:, np.isin(read.among(), read.finding["ranks"] or read.among())]
    hit = line - np.median(line, 0) > 0.3 * np.quantile(line.max(1), 0.99)
    gaps = np.concatenate([np.diff(np.flatnonzero(np.diff(own.astype(int)) > 0)) for own in hit.T])
    read.check("period of stalls", len(gaps) and (np.abs(gaps / read.steps_in(told) - 1) < 0.3).mean() > 0.5)


@says(r"^Some of the loss is in (.*?)(?: and others)?\.$")
def elsewhere(read: Reading, regions: str) -> None:
    excess = excess_by_region(read)
    read.check("some of the loss", all(excess[read.truth.column(region)] > 0 for region in regions.split(", ")))


@says(r"^Savings suppose that they meet about every")
def supposition(read: Reading) -> None:
    """It says how the saving beside it is meant, and is tested with it."""


@says(r"^Mark that wait as a region|^Time that code to learn what it is")
def advice_on_timing(read: Reading) -> None:
    """It claims nothing. The sentence before it is tested."""


@says(r"^Next, \D*\.$")
def advice(read: Reading) -> None:
    """It claims nothing, unless it sends the user to the hardware though counts show that to be sound."""
    read.check("advice without a finding", read.finding)
    if read.program.counts and HARDWARE.search(read.sentence):
        hardware_is_slow(read)


@says(r"^They waited(?:, most of all in {R})?")
def waited(read: Reading, region: str) -> None:
    waits = read.values[read.steps()][:, :, read.program.waits].sum((0, 1))
    read.check("where they waited", not region or read.span().sum() > 0.5 * waits.max())


def check_report(truth: Truth, marks: Marks) -> None:
    read = Reading(truth, marks)
    report = read.report
    check_tables(read)
    check_printed_tables(read)
    check_mishap(read)
    check_natures_of_causes(read)
    read_aloud(read, " ".join([report["headline"], *report["notes"]]))
    rest = pattern(r"(?:No process or host|No cause is|The recorded work shows) .*?\."
                   r"|(?:The|A further|Probably the|Probably a further) [^%]*%\) of waiting.*?\.")
    for found in rest.findall(read.page):
        read_aloud(read, found)
    check_decision(read)
    if not truth.saved.all():
        return  # What a fix saves in a gap is anybody's guess.
    read_aloud(read, (report["remedies"] or {}).get("text", ""))
    fixes = Fixes(truth)
    for read.finding, read.saving in zip(report["findings"], fixes.savings(report["findings"])):
        marks.notes.append(read.finding["text"])
        read_aloud(read, read.finding["text"])
        check_brief_finding(read)
        check_nature(read)
    possible = truth.run.wall - truth.program.run(truth.program.even * truth.program.noise).wall
    if possible > 0.1 * truth.run.wall:
        saved = truth.run.wall - fixes.final_wall
        marks.aim("half of a large loss explained", saved > 0.5 * possible,
                  f"{saved / truth.run.wall:.0%} of {possible / truth.run.wall:.0%}")
