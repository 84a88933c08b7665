"""One `laggard run` under a real launcher, which `run` must also use to reach the hosts."""

import os
import shlex
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path

import check_history
import check_tallies
from cluster import HERE, HUNG_SECONDS
from job import BUSY, SPARE, Job, Site
from machines import system
from observer import objects

sys.path.append(str(HERE.parent))
from site_of_hosts import SLURM_CONF  # noqa: E402

HOSTS = BUSY + SPARE
TURNS_PER_SECOND = 50
MOST_RANKS_ON_A_HOST = 3
# The hosts have one kernel, which MPI could take for shared memory.
OVER_TCP = ["UCX_TLS=tcp,self", "OMPI_MCA_btl=tcp,self", "OMPI_MCA_pml=ob1"]


class NamedSite(Site):
    """Its hosts know each other's names, and a remote shell reaches them. Each has a monotonic clock of its own."""

    def __init__(self, trial):
        names = trial.folder / "hosts"
        names.touch()
        system("mount", "--bind", names, "/etc/hosts")
        self._ahead = {host: trial.draw.uniform(0, 900) for host in ["head", *HOSTS]}
        self._for_good = ExitStack()
        super().__init__(trial)
        names.write_text("127.0.0.1 localhost\n" + "".join(
            f"{address} {host}\n" for host, address in trial.network.addresses.items()))
        for host in ["head", *HOSTS]:
            system(*self.on(host), "mount", "-t", "tmpfs", "tmpfs", "/run")
        self.remote_shell = trial.folder / "remote-shell"
        self.remote_shell.write_text(
            '#!/bin/sh\nwhile [ "${1#-}" != "$1" ]; do shift; done\nhost=$1; shift\ncase $host in\n' + "".join(
                f'{host}) exec {shlex.join(self.on(host))} env -i PATH=/usr/sbin:/usr/bin HOME=/ TMPDIR=/run '
                'setsid --fork --wait sh -c "$*";;\n' for host in HOSTS) + "esac\n")
        self.remote_shell.chmod(0o755)

    def on(self, host):
        return [*super().on(host), "unshare", "--time", f"--monotonic={int(self._ahead[host])}"]

    def lose(self, host):
        """The launcher's daemons go with the tracer's processes, and nobody is told."""
        self._for_good.enter_context(self.cut_off(host))
        space, victims = Path(f"/run/netns/{host}").stat(), []
        for entry in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.path.samestat((entry / "ns/net").stat(), space):
                    victims.append(int(entry.name))
        self.send(victims, signal.SIGSTOP)
        self.send(victims, signal.SIGKILL)

    @cached_property
    def _allocation(self):
        """Starts Slurm, and returns the variables of an `salloc` of all hosts, which lasts as long as the scenario."""
        folder = self.trial.folder
        os.environ["SLURM_CONF"] = str(folder / "slurm.conf")
        settings = SLURM_CONF.format(folder=folder, hosts=",".join(HOSTS))
        (folder / "slurm.conf").write_text(settings.replace("CPUs=2 RealMemory=200", "CPUs=4 RealMemory=400"))
        (folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        system(*self.on("head"), "sh", "-c", "mkdir /run/slurmctld && slurmctld")
        for host in HOSTS:
            system(*self.on(host), "slurmd")
        shell = subprocess.Popen(
            [*self.on("head"), "salloc", "--no-kill", f"-N{len(HOSTS)}", f"--ntasks-per-node={MOST_RANKS_ON_A_HOST}",
             "sh", "-c", "echo $(env | grep ^SLURM_); exec sleep infinity"], stdout=subprocess.PIPE, text=True)
        return shell.stdout.readline().split()

    def command(self, launcher, run, ranks, program):
        """Starts `program` under `run` on the busy hosts of a job that has the spare ones too."""
        slots = ",".join(f"{host}:{ranks // len(BUSY)}" for host in HOSTS)
        words = {
            "slurm": ["srun", "--nodelist", ",".join(BUSY), "-N", len(BUSY)],
            "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--mca", "plm_rsh_agent", self.remote_shell,
                        "--novm", "--bind-to", "none", "-H", slots],
            "mpich": ["mpirun.mpich", "-launcher", "ssh", "-launcher-exec", self.remote_shell, "-hosts", slots]}
        variables = self._allocation if launcher == "slurm" else []
        return ["env", "TMPDIR=/run", *OVER_TCP, *variables, *run, "--", *words[launcher], "-n", ranks, *program]


class LaunchedJob(Job):
    """A subclass supplies the program, which ends once it finds the file `last_turn`, and checks its values."""

    TILE_RANKS = 4
    STATUS = 0

    def __init__(self, site, launcher, *flags, **options):
        self._launcher = launcher
        super().__init__(site, *flags, **options)

    def _command(self, run, local):
        return self.site.command(self._launcher, run, self.RANKS, ["sh", self.folder / "app"])

    def saves_again(self):
        now = time.time()

        def is_read():
            windows = objects(self.trial.command("windows", "--cluster", self.file, "--json", status=None))
            return any(window.get("end_unix_ms", 0) > 1000 * now for window in windows)

        self.trial.wait_until("a new reader gets a window that ends from now on", is_read, 0.5)

    def end_application(self):
        (self.folder / "order").write_text(str(int((time.time() + 1 - self.start_time) * TURNS_PER_SECOND)))
        (self.folder / "order").rename(self.folder / "last_turn")
        self.trial.wait_until("the application ends", self._has_ended, 0.2)

    def check(self, path=None, gaps=(), state="finished"):
        """Requires all that was recorded outside such `gaps`, and unless `path` is given all that the reader saw."""
        self.trial.wait_until("the trace is there", (path or self.trace).exists)
        self.trial.command("verify", path or self.trace, "--decode")
        trace = check_history.Trace(self.trial.laggard, path or self.trace)
        events = [{"event": "excuse", "time": 0, "first_step": 0, "reasons": gaps, "ranks": None}]
        if self._reader and not path:
            self.trial.require(self._reader.child.wait(HUNG_SECONDS) == 0, "crash: the reader")
            events += check_history.load([self.history])
        found = [*check_history.breaches(events, trace), *self._breaches(trace)]
        self.trial.require(not found and trace.info["state"] == state, f"{trace.info['state']}: {found[:3]}")
        return trace


class TalliedJob(LaunchedJob):
    """tally.c"""

    RANKS = MOST_RANKS_ON_A_HOST * len(BUSY)

    def __init__(self, site, launcher, seasons, *flags, settings=(), **options):
        self._seasons, self._settings = seasons, settings
        super().__init__(site, launcher, *flags, **options)

    def _application(self, local):
        library, program = self.trial.laggard.parent, self.folder / "tally"
        system("cc", HERE / "tally.c", f"-I{HERE.parents[1]}/include", f"-L{library}", f"-Wl,-rpath,{library}",
               "-llaggard", "-o", program)
        self.start_time = time.time() + 4
        words = ["env", *self._settings, program, self.folder, self.trial.draw.getrandbits(30), self.start_time,
                 self._seasons]
        return f"exec {shlex.join(map(str, words))}\n"

    def books(self):
        return [check_tallies.read_books(self.folder / f"{rank}.turns") for rank in range(self.RANKS)]

    def _has_ended(self):
        return all(own.finished for own in self.books())

    def _breaches(self, trace):
        values = [check_tallies.read_values(trace, region) for region in ["tally", "solve"]]
        return check_tallies.breaches(self.books(), trace.windows, *values)


class UnmodifiedJob(LaunchedJob):
    """unmodified.c"""

    RANKS = len(BUSY)
    # The program's stopwatch and the tracer's are read a little apart. A lost or doubled second still shows.
    ERROR_SECONDS = 0.5

    def _application(self, local):
        program = self.folder / "unmodified"
        system("mpicc.openmpi" if self._launcher == "openmpi" else "mpicc.mpich", HERE / "unmodified.c", "-o", program)
        return f"exec {program} {self.folder}\n"

    def _has_ended(self):
        return len(list(self.folder.glob("*.times"))) == self.RANKS

    def _breaches(self, trace):
        work = [region["name"] for region in trace.info["regions"] if region["kind"] == "work"]
        for column, regions in enumerate([work, ["MPI_Allreduce in agree"]]):
            values = [own for region in regions for own in check_tallies.read_values(trace, region).values()]
            for rank in range(self.RANKS):
                got = sum(own.get(rank, 0) for own in values) / 1e9
                real = float((self.folder / f"{rank}.times").read_text().split()[column])
                if abs(got - real) > self.ERROR_SECONDS:
                    yield f"sum: rank {rank} spent {real} s in {regions}, and the trace has {got} s"
