"""Several hosts on this machine, for Open MPI, MPICH and Slurm to start processes on.

Each host has its own name, network address and /dev/shm, and all share the other files. Everything
lies inside one private network, mount and process namespace, so nothing outside can be reached and
nothing outlives it. Needs root.
"""

import contextlib
import os
import shlex
import subprocess

from processes import descendants_of
from under_test import HUNG_SECONDS

HEAD = "head"

SET_UP = r"""
set -e
hostname head
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm
mount --bind hosts /etc/hosts
ip link set lo up
ip link add fabric type bridge
ip address add 192.0.2.1/24 dev fabric
ip link set fabric up
number=10
for host in "$@"; do
  ip netns add "$host"
  ip link add "$host" type veth peer name eth0 netns "$host"
  ip link set "$host" master fabric up
  ip -n "$host" address add "192.0.2.$number/24" dev eth0
  ip -n "$host" link set eth0 up
  ip -n "$host" link set lo up
  nsenter --net="/run/netns/$host" unshare --uts --mount sh -c \
    "hostname $host; mount -t tmpfs tmpfs /dev/shm; echo \$\$ > /run/$host.pid; exec sleep infinity" &
  until [ -s "/run/$host.pid" ]; do sleep 0.01; done
  number=$((number + 1))
done
"""

# Like ssh, it passes on no environment, starts elsewhere, and lets the command outlive it.
REMOTE_SHELL = r"""#!/bin/sh
while [ "${1#-}" != "$1" ]; do shift; done
host=$1
shift
exec nsenter --target "$(cat "/run/$host.pid")" --net --uts --mount --root \
  env -i --chdir=/ PATH=/usr/sbin:/usr/bin HOME=/ TMPDIR=/run setsid --fork --wait sh -c "$*"
"""

SLURM_CONF = """
ClusterName=test
SlurmctldHost=head
SlurmUser=root
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=pmi2
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=100
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1,requeue_delay=0
AuthInfo=cred_expire=5
MailProg=/bin/true
StateSaveLocation=/run/slurmctld
SlurmdSpoolDir=/run/slurmd-%n
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd-%n.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdLogFile={folder}/slurmd-%n.log
NodeName={hosts} CPUs=2 RealMemory=200
PartitionName=all Nodes=ALL Default=YES MaxTime=INFINITE
"""


def namespaces_work():
    return subprocess.run(["unshare", "--net", "--mount", "--pid", "--fork", "true"],
                          stderr=subprocess.DEVNULL).returncode == 0


def write_site_files(folder, hosts, remote_shell):
    """What SET_UP needs, which runs in that folder with the hosts for its arguments."""
    remote_shell.write_text(REMOTE_SHELL)
    remote_shell.chmod(0o755)
    names = "".join(f"192.0.2.{10 + index} {host}\n" for index, host in enumerate(hosts))
    (folder / "hosts").write_text(f"127.0.0.1 localhost\n192.0.2.1 {HEAD}\n{names}")


def slurm_daemons(folder, hosts, remote_shell, settings):
    """Writes Slurm's files, and returns the command that starts it."""
    (folder / "slurm.conf").write_text(settings.format(folder=folder, hosts=",".join(hosts)))
    # No job uses cgroups. Named, this plugin asks nothing of the machine; the other needs systemd.
    (folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
    return " && ".join(["mkdir /run/slurmctld", "/usr/sbin/slurmctld",
                        *(f"{remote_shell} {host} SLURM_CONF={folder}/slurm.conf slurmd" for host in hosts)])


class Site:
    def __init__(self, folder, host_count):
        self.folder = folder
        self._commands = []
        self.hosts = [f"n{index}" for index in range(host_count)]
        self.remote_shell = folder / "remote-shell"
        write_site_files(folder, self.hosts, self.remote_shell)
        self._owner = subprocess.Popen(
            ["unshare", "--net", "--uts", "--mount", "--pid", "--mount-proc", "--kill-child",
             "bash", "-c", SET_UP + "echo ready; read -r _", "site", *self.hosts],
            cwd=folder, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._owner.stdout.readline() == "ready\n"

    def close(self):
        self._owner.stdin.close()
        self._owner.wait()

    def start(self, script, folder=None):
        """Starts a shell script on the head node."""
        spaces, root = f"/proc/{self._owner.pid}/ns", f"/proc/{self._owner.pid}/root"
        # Open MPI names its temporary folders by host and process number, which are alike in every site.
        settings = (f"export TMPDIR=/run SLURM_CONF={self.folder}/slurm.conf; "
                    f"cd {shlex.quote(str(folder or self.folder))}")
        command = subprocess.Popen(
            ["nsenter", f"--net={spaces}/net", f"--uts={spaces}/uts", f"--mount={spaces}/mnt",
             f"--pid={spaces}/pid_for_children", f"--root={root}", f"--wd={root}",
             "bash", "-c", f"{settings}\n{script}"],
            text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self._commands.append(command)
        return command

    def run(self, script, folder=None, status=0):
        process = self.start(script, folder)
        output = process.communicate(timeout=HUNG_SECONDS)[0]
        assert status in (None, process.returncode), f"status {process.returncode}: {output}"
        return output

    def on(self, host, command):
        return self.run(f"{self.remote_shell} {host} {shlex.quote(command)}")

    def signal(self, number, program, host=None, role=None):
        """Signals those of this site's own processes that run that file, on that host and in that role."""
        victims = []
        for pid, words in self._processes().items():
            with contextlib.suppress(OSError):
                network = f"/proc/{self._owner.pid}/root/run/netns/{host}"
                if (os.path.samefile(f"/proc/{pid}/exe", program) and role in (None, *words[1:2])
                        and (not host or os.path.samefile(f"/proc/{pid}/ns/net", network))):
                    victims.append(pid)
        assert victims
        for pid in victims:
            with contextlib.suppress(ProcessLookupError):  # A child dies with its parent.
                os.kill(pid, number)

    def _processes(self):
        """Its first process adopts the orphans, and its commands are children of this one."""
        found = descendants_of(self._owner.pid)
        for command in self._commands:
            if command.poll() is None:
                found |= descendants_of(command.pid)
        return found

    def start_slurm(self):
        self.run(slurm_daemons(self.folder, self.hosts, self.remote_shell, SLURM_CONF))
        self.run(f"until [ \"$(sinfo -h -t idle -o %D)\" = {len(self.hosts)} ]; do sleep 0.1; done")

    def leftovers(self):
        """Processes of Laggard's anywhere, and its shared memory on any host."""
        memory = [self.on(host, "ls /dev/shm") for host in self.hosts] + [self.run("ls /dev/shm")]
        processes = self.run("ps -C laggard -o stat=,args= | grep -v ^Z", status=None)
        return [name for name in "".join(memory).split() if "laggard" in name] + processes.splitlines()
