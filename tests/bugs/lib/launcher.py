"""Shared by the scripts on `laggard run`: a private site of several hosts, and two small programs.

Each script runs again inside its own network, mount and process namespaces, so it reaches nothing
outside and nothing outlives it. Needs root, a C compiler, iproute2 and util-linux.
"""
import json
import os
import pty
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import lib.case
from lib.case import BUILD, CONTROL, LAGGARD, SetUpFailed, judge_in_namespaces  # noqa: F401

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from site_of_hosts import REMOTE_SHELL, SET_UP, SLURM_CONF, slurm_daemons, write_site_files  # noqa: E402, F401

KILL_WAIT = 30  # Seconds from Slurm's SIGTERM to its SIGKILL.

# stepper STEPS MS [stay]: rank r records 1000 * (r + 1) + step microseconds in each step, and keeps
# the count of its ended steps in $COUNTS.RANK. With `stay` it goes on after SIGTERM.
STEPPER = r"""
#include <fcntl.h>
#include <laggard/laggard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef WITH_MPI
#include <mpi.h>
#endif
int main(int argc, char** argv) {
#ifdef WITH_MPI
  MPI_Init(&argc, &argv);
#endif
  if (argc > 3) signal(SIGTERM, SIG_IGN);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  int region = laggard_region("solve", LAGGARD_WORK), file = -1;
  char text[4096];
  if (getenv("COUNTS")) {
    snprintf(text, sizeof text, "%s.%d", getenv("COUNTS"), laggard_rank());
    file = open(text, O_WRONLY | O_CREAT, 0644);
  }
  for (int step = 0; step < atoi(argv[1]); ++step) {
    usleep(1000 * atoi(argv[2]));
    laggard_add(region, 1000LL * (1000 * (laggard_rank() + 1) + step));
#ifdef WITH_MPI
    MPI_Barrier(MPI_COMM_WORLD);
#endif
    laggard_step();
    if (file >= 0 && pwrite(file, text, sprintf(text, "%9d", step + 1), 0) < 0) return 1;
  }
  laggard_finish();
#ifdef WITH_MPI
  MPI_Finalize();
#endif
  return 0;
}
"""


def need(condition, text):
    if not condition:
        raise SetUpFailed(text)


def until(condition, seconds):
    return lib.case.until(condition, seconds, 0.05)


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def processes():
    """Each one's parent and words. The site has its own process namespace, so it started them all."""
    found = {}
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            state, parent = (entry / "stat").read_text().rsplit(")", 1)[1].split()[:2]
            if state != "Z":
                found[int(entry.name)] = (int(parent), (entry / "cmdline").read_text().split("\0"))
        except (OSError, ValueError):
            pass
    return found


def descendants(pid):
    table, found = processes(), [pid]
    for parent in found:
        found += [child for child, (its, _) in table.items() if its == parent]
    return found[1:]


def step_daemons():
    """Slurm's, their tasks, and all below them."""
    table = processes()
    daemons = [pid for pid, (_, words) in table.items() if words[0].startswith("slurmstepd")]
    tasks = [pid for pid, (parent, _) in table.items() if parent in daemons]
    return daemons, tasks, [pid for daemon in daemons for pid in descendants(daemon)]


def interactive_bash(**variables):
    """Returns its terminal."""
    pid, terminal = pty.fork()
    if pid == 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        os.execvpe("bash", ["bash", "--norc", "-i"], dict(os.environ, HISTFILE="/dev/null", **variables))
    return terminal


class Site:
    def __init__(self, laggard, folder, hosts):
        self.laggard, self.folder, self.hosts = laggard, folder, [f"n{i}" for i in range(hosts)]
        os.chdir(folder)
        folder.chmod(0o755)
        os.environ.update(
            L=laggard,
            TMPDIR="/run",
            SLURM_CONF=f"{folder}/slurm.conf",
            RSH=f"{folder}/rsh",
            OMPI_ALLOW_RUN_AS_ROOT="1",
            OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1",
            OMPI_MCA_plm_rsh_agent=f"{folder}/rsh",
            OMPI_MCA_btl="self,tcp",
            OMPI_MCA_pml="ob1",
            OMPI_MCA_hwloc_base_binding_policy="none",
            OMPI_MCA_mpi_yield_when_idle="1",
            HYDRA_LAUNCHER="ssh",
            HYDRA_LAUNCHER_EXEC=f"{folder}/rsh",
        )
        write_site_files(folder, self.hosts, folder / "rsh")
        self.must(f"set -- {' '.join(self.hosts)}{SET_UP}")
        self.build("stepper", STEPPER)

    def build(self, name, source, compiler="cc"):
        Path(f"{name}.c").write_text(source)
        libraries = Path(self.laggard).parent
        self.must(
            f"{compiler} -O1 {name}.c -I{libraries.parent}/include -L{libraries} -Wl,-rpath,{libraries} -llaggard -o"
            f" {name}"
        )

    def reach_hosts(self):
        """The flag for a job without a launcher. Its script starts ranks with `sh on HOST COMMAND`."""
        Path("each").write_text(f'set -- env LAGGARD_HOST_COUNT={len(self.hosts) + 1} "$@"\n'
                                f'for host in {" ".join(self.hosts)}; do $RSH $host "$@" & done; "$@"; wait\n')
        Path("on").write_text('host=$1; shift; exec $RSH $host "cd $PWD;" $(env | grep ^LAGGARD_) "$@"\n')
        return "--host-launcher 'sh each'"

    def start(self, script, log="said"):
        return subprocess.Popen(
            ["bash", "-c", script], stdin=subprocess.DEVNULL, stdout=open(log, "a"), stderr=subprocess.STDOUT
        )

    def sh(self, script, timeout=100):
        """Its status and output. What it leaves in the background is not waited for."""
        with tempfile.NamedTemporaryFile("r", dir=self.folder, prefix=".", errors="replace") as log:
            try:
                status = self.start(script, log.name).wait(timeout)
            except subprocess.TimeoutExpired:
                status = None
            return status, log.read()

    def must(self, script):
        status, output = self.sh("set -e; " + script)
        need(status == 0, f"{script}: {output}")
        return output

    def start_slurm(self, more=""):
        settings = SLURM_CONF.replace("CPUs=2 RealMemory=200", "CPUs=4 RealMemory=400") + more
        self.must(slurm_daemons(self.folder, self.hosts, "./rsh", settings))
        need(
            until(lambda: self.sh("sinfo -h -t idle -o %D")[1].strip() == str(len(self.hosts)), 40),
            "Slurm did not start",
        )

    def sbatch(self, options, script, name="job"):
        Path(f"{name}.sh").write_text("#!/bin/bash\n" + script + "\n")
        return self.must(f"sbatch --parsable -o {name}.out {options} {name}.sh").strip()

    def job_ends(self, job, seconds=90):
        return until(lambda: not self.sh(f"squeue -h -j {job}")[1].strip() and True or time.sleep(0.3), seconds)

    def on(self, host):
        """The processes of a host, but for the one that holds it."""
        owner = int(Path(f"/run/{host}.pid").read_text())
        space, found = os.readlink(f"/proc/{owner}/ns/net"), []
        for pid in processes():
            try:
                if pid != owner and os.readlink(f"/proc/{pid}/ns/net") == space:
                    found.append(pid)
            except OSError:
                pass
        return found

    def roles(self, *kinds):
        return [
            pid
            for pid, (_, words) in processes().items()
            if Path(words[0]).name == "laggard" and len(words) > 1 and words[1] in kinds
        ]

    def windows(self, trace):
        status, output = self.sh(f"$L windows --json {trace} 2>/dev/null")
        return [json.loads(line) for line in output.splitlines()] if status == 0 else []

    def saved(self, trace):
        return sum(window["steps"] for window in self.windows(trace) if window["state"] == "saved")

    def whole_steps(self, stem, ranks):
        """How many steps every rank has ended."""
        files = [Path(f"{stem}.{rank}") for rank in range(ranks)]
        return min(int(file.read_text() or 0) if file.exists() else 0 for file in files)


def second_launch_of(site, script):
    """How many of its steps are saved, and what was said. The script leads its group, and first takes 20 steps."""
    Path("job.sh").write_text(script)
    status, said = site.sh("setsid -w $L run --out t.lag -- bash job.sh")
    print(said)
    need(status == 0 and site.saved("t.lag") == 20, "the first launch has no trace")
    return site.saved("t.launch2.lag"), said


def steps_beside_helpers(site, helper, in_background):
    """Each rank of a step has arguments of its own, and at once starts that program, which records too. The saved steps
    of the ranks' 30."""
    site.build("model", r"""
        #include <laggard/laggard.h>
        #include <stdlib.h>
        #include <unistd.h>
        int main(int argc, char** argv) {
          laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
          if (argc > 2 && system(argv[2]) != 0) return 1;
          for (int step = 0; step < (argc > 2 ? 30 : 5); ++step) {
            usleep(100000);
            laggard_add(laggard_region("solve", LAGGARD_WORK), 1000);
            laggard_step();
          }
        }""")
    site.must("cp model helper")
    Path("script").write_text("".join(
        f"SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={rank} ./model input{rank} "
        f"'./{helper} output{rank} {'&' * in_background}' &\n" for rank in range(2)) + "wait\n")
    print(site.must("$L run --out t.lag -- bash script"))
    return site.saved("t.lag")


def signal_arrives(site, command, provoke, seconds):
    """The command makes the file `ready`, and `had` once it gets its signal."""
    site.must("rm -f ready had")
    job = site.start(f"exec {command}")
    need(until(Path("ready").exists, 30), "the program did not start")
    time.sleep(1)
    provoke(job)
    job.wait(seconds)
    return Path("had").exists()


def warn_and_cancel(site, variables="", signals_all=False, before_each=lambda is_end: None):
    """A scenario, in which a script and its ranks go on after SIGTERM. The step daemons are held, and the signals
    are sent as proctrack/cgroup would: one as a warning, and one after 20 s, when the job is cancelled."""
    job = site.sbatch("-N3 --ntasks-per-node=2", f"trap : TERM; {variables} COUNTS=$PWD/count "
                      "$L run --out tide.lag -- srun ./stepper 100000 100 stay")
    need(until(lambda: site.whole_steps("count", 6) > 30, 40), "the job did not run")
    daemons, tasks, everyone = step_daemons()
    send(daemons, signal.SIGSTOP)
    before_each(False)
    send(tasks, signal.SIGTERM)
    time.sleep(20)
    steps = site.whole_steps("count", 6)
    before_each(True)
    site.must(f"scancel {job}")
    send(everyone if signals_all else tasks, signal.SIGTERM)
    until(Path("tide.lag").exists, KILL_WAIT)
    send(everyone, signal.SIGKILL)
    saved = site.saved("tide.lag")
    return saved >= steps, f"expected a trace with the {steps} steps before the job was cancelled; came {saved}"


def main(scenario, hosts=0):
    """scenario(site) returns whether the behaviour is right, and a line on what was expected and came."""
    # The shell is the first process, which reaps orphans and gets no signals.
    judge_in_namespaces(lambda folder: scenario(Site(LAGGARD, Path(folder), hosts)),
                        "--uts", "bash", "-c", '"$@"; exit $?', "init")
