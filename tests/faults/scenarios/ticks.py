"""Faults while the clock cuts the windows, and while a run changes between its steps and the clock."""

import json
import shlex
import signal
import time
from collections import Counter
from functools import partial
from itertools import groupby

import check_history
import check_mirrors
import check_values
from cluster import HERE, HUNG_SECONDS
from job import BUSY, EXIT_STATUS, SPARE, Job, Site
from machines import system
from observer import objects
from trial import SCENARIOS

SOURCE = HERE.parent.parent
CLOCKS_AHEAD = {"n0": 240, "n1": 0, "n2": 600, "n3": 420}
# As in the mode `seasons` of tests/programs/paces.c.
TURN_NS, TURNS, SECONDS = 1000, 204_600, 50


class SiteWithWrongClocks(Site):
    """Both the wall clock and the monotonic one."""

    def __init__(self, trial):
        trial.set_clocks({})
        super().__init__(trial)

    def on(self, host):
        ahead = CLOCKS_AHEAD.get(host, 0)
        return [*super().on(host), *(["unshare", "--time", f"--monotonic={ahead}", "--fork", "env",
                                      f"LD_PRELOAD={self.trial.folder}/wrong_clock.so", f"CLOCK_OFFSET={ahead}"]
                                     if ahead else [])]


class TimedJob(Job):
    """Few enough ranks that the lists of the slowest hold every value."""

    RANKS = 9
    PROGRAM = SOURCE / "tests/programs/paces.c"

    def __init__(self, site, windows, **options):
        self._windows = windows
        super().__init__(site, "--aggregator-count=3", **options)

    def _application(self, local):
        library, program = self.trial.laggard.parent, self.folder / self.PROGRAM.stem
        system("cc", self.PROGRAM, f"-I{SOURCE}/include", f"-L{library}",
               f"-Wl,-rpath,{library}", "-llaggard", "-o", program)
        self.start_time = time.time() + 5
        lines = []
        for rank in range(self.RANKS):
            host = BUSY[rank % len(BUSY)]
            words = [*self.site.on(host), "env", f"PMI_RANK={rank}", f"PMI_SIZE={self.RANKS}",
                     f"LAGGARD_WINDOWS={self._windows}", program, *self._words(self.start_time + CLOCKS_AHEAD[host])]
            lines.append(shlex.join(map(str, words)) + " &\n")
        return "".join(lines) + f"wait; exit {EXIT_STATUS}\n"

    def _words(self, start):
        return ["seasons", start]

    def _check_values(self, trace):
        totals = Counter()
        for line in map(json.loads, trace.ask("slowest", "--regions=turns", "--json").splitlines()):
            totals.update(dict(zip(line["ranks"], line["ns"])))
        self.trial.require(totals == dict.fromkeys(range(self.RANKS), TURNS * TURN_NS), f"wrong value: {totals}")

    def saved_steps(self):
        return len(objects(self.trial.command("windows", "--cluster", self.file, "--json", status=None)))

    def saves_again(self):
        steps = self.saved_steps()
        self.trial.wait_until("a new reader gets more steps", lambda: self.saved_steps() > steps, 0.5)

    def check(self, path=None):
        """Returns the kinds of window, in order."""
        self.trial.command("verify", self.trace, "--decode")
        trace = check_history.Trace(self.trial.laggard, self.trace)
        self.trial.require(self._reader.child.wait(HUNG_SECONDS) == 0, "crash: the reader")
        found = check_history.breaches(check_history.load([self.history]), trace)
        self.trial.require(not found and trace.info["state"] == "finished", f"{trace.info['state']}: {found[:3]}")
        self.trial.require(trace.info["gap_steps"] == 0, f"needless gap: {trace.info['gap_steps']} steps")
        self._check_values(trace)
        # Ticks that followed each host's own clock would spread the run over the minutes between them.
        elapsed = trace.info["elapsed_ns"] / 1e9
        self.trial.require(SECONDS - 1 < elapsed < min(filter(None, CLOCKS_AHEAD.values())), f"wrong time: {elapsed}")
        return [kind for kind, _ in groupby(cut["cut"] for cut in trace.info["cuts"])]


class MirroredJob(TimedJob):
    """Enough ranks that most values are coded with a loss."""

    RANKS = 36
    PROGRAM = HERE / "mirrored.c"

    def _words(self, start):
        return [start, SECONDS + 1]

    def _check_values(self, trace):
        found = check_mirrors.breaches(check_values.read_contents(trace))
        self.trial.require(not found, str(found[:3]))


def storm(trial, windows, kind_of_job=TimedJob):
    site = SiteWithWrongClocks(trial)
    job = kind_of_job(site, windows).watched()
    while time.time() < job.start_time + SECONDS:
        host = trial.draw.choice(BUSY + SPARE)
        victims = site.processes(trial.draw.choice(["store", "aggregator", "aggregator", "agent"]), host=host)[:1]
        kind, seconds = trial.draw.choice(["kill", "kill", "pause", "cut"]), trial.draw.choice([0.3, 2, 5])
        trial.journal.add("fault", what=f"{kind} on {host} for {seconds} s")
        if kind == "kill":
            site.send(victims, signal.SIGKILL)
        else:
            with site.paused(victims) if kind == "pause" else site.cut_off(host):
                trial.sleep(seconds)
        trial.sleep(2)
    job.wait()
    kinds = job.check()
    trial.journal.add("kinds", kinds=kinds)
    trial.require(kinds == ["clock"] if windows == "clock" else kinds[:2] == ["steps", "clock"], f"kinds: {kinds}")


SCENARIOS.update({"ticks_in_a_storm": partial(storm, windows="clock"),
                  "bounds_of_ticks_in_a_storm": partial(storm, windows="clock", kind_of_job=MirroredJob),
                  "changes_of_kind_in_a_storm": partial(storm, windows="auto")})
