"""run on one host: the application is in charge, and the tracer never gets in its way."""

import contextlib
import fcntl
import os
import shlex
import shutil
import signal
import subprocess
import sys
import termios
import time
from pathlib import Path

import pytest

from processes import children_of, coordinator_of, descendants_of, has_closed_its_files, rings_of, roles_of, words_of
from stepper import require_steps, steps_done
from under_test import SOURCE, unsanitized

RANKS = 3


def steppers(laggard, steps, pause_ms):
    """A command that starts the ranks and waits for them."""
    each = f"PMI_SIZE={RANKS} PMI_RANK=$rank '{laggard.path.parent}/stepper' {steps} {pause_ms}"
    return f"for rank in $(seq 0 {RANKS - 1}); do {each} & done; wait"


def host_processes(pid):
    """The two of `laggard host`. A role looks like a third between its fork and its start."""
    found = roles_of(pid, "host")
    return found if len(found) == 2 else []


def live_windows(laggard):
    files = list(laggard.folder.glob("t.lag.work-*/cluster.json"))
    return laggard.json("windows", "--cluster", *files, status=None) if files else []


def start_endless(laggard, wait_until, *flags, prelude="", **options):
    process = laggard.start("run", "--out", "t.lag", *flags, "--", "sh", "-c", prelude + steppers(laggard, 10**6, 20),
                            **options)
    wait_until(lambda: steps_done(laggard.folder, RANKS) > 5 and roles_of(process.pid, "agent"))
    return process


def test_the_example_names_the_rank_that_it_slows(laggard):
    ranks = f"for rank in 0 1 2 3; do '{laggard.path.parent}/minimal' $rank 4 & done; wait"
    said = laggard("run", "--out", "t.lag", "--", "sh", "-c", ranks).stderr
    assert "share the host" not in said
    lists = laggard.json("slowest", "t.lag", "--steps", "20-29", "--regions", "solve")
    assert len(lists) == 10
    assert all(entry["ns"][entry["ranks"].index(2)] >= 59_000_000 for entry in lists)
    # On the real clock a busy machine stalls other ranks too, so this asks only that it is among them.
    assert any(2 in it["ranks"] and it["region"] == "solve" and 0 <= 25 - it["first_step"] < it["steps"]
               for it in laggard.json("stragglers", "t.lag"))


@pytest.mark.parametrize("ending, status", [("exit 0", 0), ("exit 7", 7), ("kill -SEGV $$", 139)])
def test_the_exit_status_is_the_applications(laggard, ending, status):
    laggard("run", "--out", "t.lag", "--", "sh", "-c", f"{steppers(laggard, 9, 0)}; {ending}", status=status)
    require_steps(laggard, "t.lag", RANKS, 9)


@unsanitized
def test_a_program_may_load_its_own_copy_of_the_library(laggard, tmp_path):
    shutil.copy(laggard.path.with_name("liblaggard.so"), tmp_path / "own.so")
    program = """
import ctypes
own = ctypes.CDLL("./own.so")
own.laggard_init(0, 1)
for step in range(5):
    own.laggard_add(own.laggard_region(b"work", 0), ctypes.c_int64(1_000_000 + step))
    own.laggard_step()
"""
    laggard("run", "--out", "t.lag", "--", sys.executable, "-c", program)
    require_steps(laggard, "t.lag", 1, 5)


def test_arguments_and_streams_pass_through_untouched(laggard, tmp_path):
    (tmp_path / "input").write_text("typed\n")
    words = ["--out", "a b", "", "[x,y]", "--", "--help", "report", "$HOME"]
    with open(tmp_path / "input") as typed:
        done = laggard("run", "--out", "t.lag", "--", "sh", "-c", "cat; printf '<%s>' \"$@\"", "sh", *words,
                       stdin=typed)
    assert done.stdout == "typed\n" + "".join(f"<{word}>" for word in words)
    assert "no process recorded" in done.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["input"]


def test_a_missing_program_gives_the_shells_status(laggard):
    assert "cannot run" in laggard("run", "--out", "t.lag", "--", "./absent", status=127).stderr


def test_an_existing_trace_stops_the_command_before_it_starts(laggard, tmp_path):
    (tmp_path / "t.lag").write_text("earlier")
    assert "exists" in laggard("run", "--out", "t.lag", "--", "touch", "ran", status=1).stderr
    assert (tmp_path / "t.lag").read_text() == "earlier" and not (tmp_path / "ran").exists()


@pytest.mark.parametrize("words, variables, complaint", [
    (["--", "srun", "./app"], {}, "inside sbatch or salloc"),
    (["--", "./app"], {"OMPI_COMM_WORLD_SIZE": "4"}, "the launcher goes inside"),
    (["./app"], {}, "put -- before"),
    (["--ports", "7000-7003", "--", "./app"], {}, "at least 64 ports"),
])
def test_a_command_that_cannot_be_traced_is_refused(laggard, words, variables, complaint):
    assert complaint in laggard("run", "--out", "t.lag", *words, env=os.environ | variables, status=1).stderr


def test_a_command_may_go_on_long_after_its_ranks_have_finished(laggard, tmp_path, wait_until):
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", f"{steppers(laggard, 9, 50)}; cat",
                            stdin=subprocess.PIPE)
    wait_until(lambda: roles_of(process.pid, "agent"))
    wait_until(lambda: not roles_of(process.pid, "agent") + roles_of(process.pid, "aggregator"))
    wait_until((tmp_path / "t.lag").exists)
    assert "wrote t.lag" in laggard.finish(process).stderr
    assert laggard.json("info", "t.lag")[0]["state"] == "finished"


def test_signals_are_passed_on(laggard, tmp_path, wait_until):
    script = "trap 'touch warned' USR1; trap 'exit 5' TERM; touch ready; while :; do sleep 0.05; done"
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script)
    wait_until((tmp_path / "ready").exists)
    process.send_signal(signal.SIGUSR1)
    wait_until((tmp_path / "warned").exists)
    process.terminate()
    laggard.finish(process, status=5)


def test_sigterm_to_every_process_at_once_loses_no_whole_step(laggard, tmp_path, wait_until):
    process = start_endless(laggard, wait_until)
    children, rings = descendants_of(process.pid), rings_of(process.pid)
    for child in children:
        with contextlib.suppress(ProcessLookupError):
            os.kill(child, signal.SIGTERM)
    os.killpg(process.pid, signal.SIGTERM)
    laggard.finish(process, status=143)
    require_steps(laggard, "t.lag", RANKS, steps_done(tmp_path, RANKS))
    wait_until(lambda: not any(map(words_of, children)))
    assert not rings.exists()


def test_an_application_that_ignores_sigterm_has_its_trace_before_sigkill(laggard, tmp_path, wait_until):
    process = start_endless(laggard, wait_until, prelude="trap '' TERM; ")
    done = steps_done(tmp_path, RANKS)
    os.killpg(process.pid, signal.SIGTERM)
    wait_until((tmp_path / "t.lag").exists)
    assert process.poll() is None
    require_steps(laggard, "t.lag", RANKS, done)
    assert laggard.json("info", "t.lag")[0]["state"] == "interrupted"


def test_ctrl_c_at_a_terminal_reaches_the_application_once(laggard, tmp_path, wait_until):
    keyboard, terminal = os.openpty()
    counter = ("import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [2]); open('ready', 'w');"
               "assert signal.sigwaitinfo([2]).si_pid == 0 and not signal.sigtimedwait([2], 1)")
    process = laggard.start("run", "--out", "t.lag", "--", sys.executable, "-c", counter, stdin=terminal,
                            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
    wait_until((tmp_path / "ready").exists)
    os.write(keyboard, b"\x03")
    laggard.finish(process)
    os.close(keyboard)
    os.close(terminal)


@pytest.mark.parametrize("with_coordinator", [False, True])
def test_the_trace_goes_on_when_the_command_is_killed(laggard, tmp_path, wait_until, with_coordinator):
    process = start_endless(laggard, wait_until)
    rings, ranks = rings_of(process.pid), [pid for pid, words in descendants_of(process.pid).items()
                                           if words[0].endswith("stepper")]
    hosts = wait_until(lambda: host_processes(process.pid))
    for victim in [process.pid] + roles_of(process.pid, "run") * with_coordinator:
        os.kill(victim, signal.SIGKILL)
    done = steps_done(tmp_path, RANKS)
    wait_until(lambda: steps_done(tmp_path, RANKS) > done + 50)
    for rank in ranks:
        os.kill(rank, signal.SIGKILL)
    wait_until((tmp_path / "t.lag").exists)
    require_steps(laggard, "t.lag", RANKS, done + 50)
    wait_until(lambda: not rings.exists() and not any(map(words_of, hosts)))


def test_the_tracer_ends_though_nobody_waits_for_the_application(laggard, tmp_path, wait_until):
    """As in a container whose first process adopts orphans and never looks at them."""
    adopt = "import ctypes, subprocess, sys; ctypes.CDLL(None).prctl(36, 1); subprocess.run(sys.argv[1:]); input()"
    script = f"{steppers(laggard, 5, 0)}; until [ -e go ]; do sleep 0.1; done"
    with subprocess.Popen([sys.executable, "-c", adopt, laggard, "run", "--out", "t.lag", "--", "sh", "-c", script],
                          cwd=tmp_path, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as adopter:
        wait_until((tmp_path / "t.lag").exists)
        os.kill(*children_of(adopter.pid), signal.SIGKILL)
        (tmp_path / "go").touch()
        wait_until(lambda: not descendants_of(adopter.pid))


def test_a_coordinator_that_dies_before_the_ranks_start_is_restarted(laggard, wait_until):
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", f"cat; {steppers(laggard, 9, 0)}",
                            stdin=subprocess.PIPE)
    hosts = wait_until(lambda: host_processes(process.pid))
    os.kill(coordinator_of(process.pid), signal.SIGKILL)
    assert "restarting it" in laggard.finish(process).stderr
    require_steps(laggard, "t.lag", RANKS, 9)
    wait_until(lambda: not any(map(words_of, hosts)))


def test_launches_before_and_after_the_coordinators_death_are_all_traced(laggard, tmp_path, wait_until):
    script = f"{steppers(laggard, 5, 0)}; {steppers(laggard, 150, 20)}; cat; {steppers(laggard, 9, 0)}"
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script, stdin=subprocess.PIPE)
    wait_until(lambda: list(tmp_path.glob("t.lag.work-*/launch2/cluster.json")))
    os.kill(coordinator_of(process.pid), signal.SIGKILL)
    said = laggard.finish(process).stderr
    for name, steps in [("t.lag", 5), ("t.launch2.lag", 150), ("t.launch3.lag", 9)]:
        assert f"wrote {name}" in said and len(laggard.json("windows", name)) == steps
        require_steps(laggard, name, RANKS, steps)


def test_a_launch_is_traced_however_often_the_coordinator_has_died(laggard, wait_until):
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", f"cat; {steppers(laggard, 9, 0)}",
                            stdin=subprocess.PIPE)
    killed = [None]
    for _ in range(10):
        killed.append(wait_until(lambda: (pid := coordinator_of(process.pid)) not in killed and pid))
        os.kill(killed[-1], signal.SIGKILL)
    laggard.finish(process)
    require_steps(laggard, "t.lag", RANKS, 9)


def test_a_coordinator_is_restarted_after_the_application_whatever_came_before(laggard, tmp_path, wait_until):
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c",
                            f"until [ -e go ]; do sleep 0.02; done; {steppers(laggard, 9, 0)}")
    application = wait_until(lambda: [pid for pid, words in children_of(process.pid).items() if words[0] == "sh"])[0]
    struck = [None]
    for blow in [signal.SIGKILL] * 8 + [signal.SIGSTOP]:
        struck.append(wait_until(lambda: (pid := coordinator_of(process.pid)) not in struck and pid))
        os.kill(struck[-1], blow)
    (tmp_path / "go").touch()
    wait_until(lambda: not os.path.exists(f"/proc/{application}"))
    os.kill(struck[-1], signal.SIGKILL)
    laggard.finish(process)
    require_steps(laggard, "t.lag", RANKS, 9)


def test_later_launches_are_traced_when_the_command_and_the_coordinator_are_killed(laggard, tmp_path, wait_until):
    script = f"{steppers(laggard, 5, 0)}; until [ -e go ]; do sleep 0.1; done; {steppers(laggard, 9, 0)}"
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script)
    wait_until((tmp_path / "t.lag").exists)
    tracer = descendants_of(process.pid)
    for victim in [coordinator_of(process.pid), process.pid]:
        os.kill(victim, signal.SIGKILL)
    (tmp_path / "go").touch()
    wait_until(lambda: not any(map(words_of, tracer)))
    assert [len(laggard.json("windows", name)) for name in ("t.lag", "t.launch2.lag")] == [5, 9]
    require_steps(laggard, "t.launch2.lag", RANKS, 9)


def test_run_says_how_to_complete_the_trace_if_the_coordinator_cannot(laggard, tmp_path, wait_until):
    process = start_endless(laggard, wait_until, "--block-steps=4")
    wait_until(lambda: live_windows(laggard))
    rings, tracer = rings_of(process.pid), descendants_of(process.pid)
    for pid in tracer:
        if tracer[pid][0] == str(laggard):
            os.kill(pid, signal.SIGSTOP)
    os.killpg(process.pid, signal.SIGTERM)
    wait_until(lambda: process.poll() is not None or os.killpg(process.pid, signal.SIGINT))
    said = laggard.finish(process, status=143).stderr
    for pid in tracer:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(words_of, tracer)))
    shutil.rmtree(rings)
    laggard(*shlex.split(said.split("To complete it, run:\n")[1])[1:])
    require_steps(laggard, "t.lag", RANKS, 1)


@unsanitized
def test_an_encoder_that_crashes_costs_only_the_steps_that_it_crashes_on(laggard, tmp_path, wait_until):
    poison, library = tmp_path / "poison", tmp_path / "poison.so"
    subprocess.run(["cc", "-shared", "-fPIC", SOURCE / "tests/stepper/poison.c", "-o", library], check=True)
    process = start_endless(laggard, wait_until, "--block-steps=4", env=os.environ | {"LD_PRELOAD": str(library)})
    wait_until(lambda: live_windows(laggard))
    poison.touch()
    wait_until(lambda: any(window["state"] == "gap" for window in live_windows(laggard)))
    poison.unlink()
    done = steps_done(tmp_path, RANKS)
    wait_until(lambda: steps_done(tmp_path, RANKS) > done + 5)
    os.killpg(process.pid, signal.SIGTERM)
    assert "the encoder failed on it" in laggard.finish(process, status=143).stderr
    windows = laggard.json("windows", "t.lag")
    assert {window["reason"] for window in windows if window["state"] == "gap" and window["first_step"] <= done} == {
        "uncodable"}
    assert any(window["state"] == "saved" and window["first_step"] == done for window in windows)


def test_either_process_of_a_host_restarts_the_other(laggard, tmp_path, wait_until):
    process = start_endless(laggard, wait_until)
    guard, supervisor = wait_until(lambda: host_processes(process.pid))
    os.kill(supervisor, signal.SIGKILL)
    wait_until(lambda: not words_of(supervisor))
    _, supervisor = wait_until(lambda: roles_of(guard, "agent") and host_processes(process.pid))
    os.kill(guard, signal.SIGKILL)
    wait_until(lambda: host_processes(supervisor))
    os.kill(supervisor, signal.SIGKILL)
    done = steps_done(tmp_path, RANKS)
    wait_until(lambda: steps_done(tmp_path, RANKS) > done + 10)
    os.killpg(process.pid, signal.SIGTERM)
    laggard.finish(process, status=143)
    require_steps(laggard, "t.lag", RANKS, done + 10)


def test_a_new_supervisor_does_not_take_a_finished_launch_for_one_that_is_starting(laggard, tmp_path, wait_until):
    script = f"{steppers(laggard, 5, 0)}; cat; {steppers(laggard, 10**6, 20)}"
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script, stdin=subprocess.PIPE)
    wait_until((tmp_path / "t.lag").exists)
    guard, supervisor = wait_until(lambda: host_processes(process.pid))
    rings = Path(words_of(guard)[words_of(guard).index("--rings") + 1])
    wait_until(lambda: all(ring.stat().st_size == 0 for ring in rings.glob("*.ring")))
    process.stdin.close()
    process.stdin = None
    [agent] = wait_until(lambda: steps_done(tmp_path, RANKS) > 5 and roles_of(process.pid, "agent"))
    os.kill(supervisor, signal.SIGKILL)
    wait_until(lambda: not words_of(agent))
    wait_until(lambda: roles_of(process.pid, "agent"))
    os.killpg(process.pid, signal.SIGTERM)
    assert "not traced" not in laggard.finish(process, status=143).stderr
    require_steps(laggard, "t.launch2.lag", RANKS, 5)


def test_a_plain_command_needs_no_flag_and_ends_with_the_answer(laggard, tmp_path):
    for name in ["trace.lag", "trace.2.lag"]:
        said = laggard("run", "--", "sh", "-c", steppers(laggard, 9, 0)).stderr
        assert "Load balance is 0.67" in " ".join(said.split())
        assert said.splitlines()[-1].startswith(f"laggard: wrote {name}: 3 ranks")
        require_steps(laggard, name, RANKS, 9)
    assert not list(tmp_path.glob("*.work-*"))
    # The ranks only claim their work, so the real clock may show that nobody has waited.
    said = laggard("run", "--no-clock", "--", "sh", "-c", steppers(laggard, 9, 0)).stderr
    assert "The heaviest, rank 2, took 100% longer" in " ".join(said.split())


@unsanitized
def test_a_crash_of_the_report_costs_neither_the_trace_nor_the_status(laggard, tmp_path):
    crash = """
        #include <stdio.h>
        #include <string.h>
        int fputs(const char* text, FILE* file) {
          if (strstr(text, "The run took")) *(volatile int*)0 = 0;
          return fwrite(text, 1, strlen(text), file);
        }"""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "crash.so", "-xc", "-"], input=crash, text=True,
                   check=True)
    said = laggard("run", "--out", "t.lag", "--", "sh", "-c", steppers(laggard, 9, 0) + "; exit 7", status=7,
                   env=os.environ | {"LD_PRELOAD": str(tmp_path / "crash.so")}).stderr
    assert said.count("the trace is not affected") == 1 and "wrote t.lag: 3 ranks" in said.splitlines()[-1]
    require_steps(laggard, "t.lag", RANKS, 9)


def test_two_jobs_with_one_out_each_get_their_own_trace(laggard, tmp_path, wait_until):
    scripts = [f"touch ready{steps}; cat; {steppers(laggard, steps, 0)}" for steps in (5, 9)]
    jobs = [laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script, stdin=subprocess.PIPE)
            for script in scripts]
    wait_until(lambda: len(list(tmp_path.glob("ready*"))) == 2)
    for job, name, steps in zip(jobs, ["t.lag", "t.2.lag"], [5, 9]):
        assert f"wrote {name}" in laggard.finish(job).stderr
        assert len(laggard.json("windows", name)) == steps


@pytest.mark.parametrize("flags", [[], ["--work-dir", "work"]])
def test_twenty_jobs_that_start_and_end_together_in_one_folder_get_twenty_traces(laggard, tmp_path, wait_until, flags):
    lengths = range(3, 23)
    with open(tmp_path / "gate", "w") as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        jobs = [laggard.start("run", *flags, "--host-launcher", "env LAGGARD_HOST_COUNT=1", "--", "sh", "-c",
                              f"touch ready{steps}; flock -s gate true; {steppers(laggard, steps, 0)}",
                              env=os.environ | {"PBS_NODEFILE": "/dev/null"}) for steps in lengths]
        wait_until(lambda: len(list(tmp_path.glob("ready*"))) == len(jobs))
    for job in jobs:
        laggard.finish(job)
    assert sorted(len(laggard.json("windows", path)) for path in tmp_path.glob("trace*.lag")) == list(lengths)


@pytest.mark.parametrize("flags", [["--cluster", "absent.json"], ["--ports", "7000-7003"], ["--out", "absent/t.lag"]])
def test_a_batch_job_runs_its_own_command_whatever_the_tracer_lacks(laggard, flags):
    done = laggard("run", *flags, "--", "env", "LD_PRELOAD=libm.so.6", "printenv", "LD_PRELOAD",
                   env=os.environ | {"PBS_NODEFILE": "/dev/null"})
    assert done.stdout == "libm.so.6\n" and "running without a trace" in done.stderr


@unsanitized
def test_a_programs_arguments_that_assign_our_variables_stay_as_they_are(laggard):
    words = ["LD_PRELOAD=a.so", "KOKKOS_TOOLS_LIBS=b.so"]
    done = laggard("run", "--kokkos", "--", "sh", "-c", 'echo "$@" $KOKKOS_PROFILE_LIBRARY; exit 3', "sh", *words,
                   status=3)
    assert done.stdout.split() == words and "set that variable before" in done.stderr


def test_a_file_that_never_answers_holds_up_neither_a_job_nor_a_signal(laggard, tmp_path, wait_until):
    os.mkfifo(tmp_path / "stores.json")
    words = ["run", "--cluster", "stores.json", "--", "echo", "ran"]
    began, waiting = time.monotonic(), laggard.start(*words[:-2], "sleep", "1000")
    wait_until(lambda: len(descendants_of(waiting.pid)) >= 2)  # The held command and the standby.
    waiting.terminate()
    may_have_started = time.monotonic() - began > 2.5  # Then the signal ends the command instead.
    status = laggard.finish(waiting, status=None).returncode
    assert status == -signal.SIGTERM or (may_have_started and status == 128 + signal.SIGTERM)
    jobs = [laggard.start(*words, env=os.environ | job) for job in ({}, {"PBS_NODEFILE": "/dev/null"})]
    for done in map(laggard.finish, jobs):
        assert done.stdout == "ran\n" and "have not answered, so there is no trace" in done.stderr


def test_jobs_that_take_one_name_at_once_each_get_their_own_run(laggard, stores):
    lengths = [3, 4, 5, 6]
    jobs = [laggard.start("run", "--cluster", stores.file, "--run", "tide", "--out", f"{steps}.lag", "--",
                          "sh", "-c", steppers(laggard, steps, 0)) for steps in lengths]
    names = [laggard.finish(job).stderr.split()[-1] for job in jobs]
    assert len(set(names)) == len(jobs) and all(name.startswith("tide") for name in names)
    for name, steps in zip(names, lengths):
        assert len(laggard.json("windows", f"{steps}.lag")) == steps
        assert len(laggard.json("windows", name, "--cluster", stores.file)) == steps


def test_a_small_run_needs_few_threads(laggard, tmp_path, wait_until):
    process = start_endless(laggard, wait_until)
    wait_until(lambda: steps_done(tmp_path, RANKS) > 140)
    tracer = [pid for pid, words in descendants_of(process.pid).items() if words[0] == str(laggard)]
    assert sum(len(os.listdir(f"/proc/{pid}/task")) for pid in tracer) <= 40


def test_a_launcher_that_fails_costs_only_the_trace(laggard, tmp_path):
    done = laggard("run", "--out", "t.lag", "--host-launcher", "echo no hosts today; false", "--",
                   "sh", "-c", "touch ran")
    assert "tracing has stopped" in done.stderr and "no hosts today" in done.stderr
    assert (tmp_path / "ran").exists()


def test_every_launch_of_a_script_is_a_run_on_long_lived_stores(laggard, stores):
    launches = {"tide": 3, "tide.launch2": 4, "tide.launch3": 5}
    script = "; ".join(steppers(laggard, steps, 0) for steps in launches.values())
    laggard("run", "--cluster", stores.file, "--run", "tide", "--", "sh", "-c", script)
    for name, steps in launches.items():
        assert len(laggard.json("windows", name, "--cluster", stores.file)) == steps
        require_steps(laggard, name, RANKS, steps, "--cluster", stores.file)


def test_long_lived_stores_keep_the_run(laggard, tmp_path, stores):
    laggard("run", "--cluster", stores.file, "--run", "tide-7", "--", "sh", "-c", steppers(laggard, 9, 0))
    require_steps(laggard, "tide-7", RANKS, 9, "--cluster", stores.file)
    assert not list(tmp_path.glob("*.work-*"))


def test_two_jobs_with_one_name_and_stores_of_their_own_each_get_their_trace(laggard, tmp_path, wait_until):
    scripts = [f"touch ready{steps}; cat; {steppers(laggard, steps, 0)}; {steppers(laggard, steps + 1, 0)}"
               for steps in (5, 9)]
    jobs = [laggard.start("run", "--run", "tide", "--", "sh", "-c", script, stdin=subprocess.PIPE)
            for script in scripts]
    wait_until(lambda: len(list(tmp_path.glob("ready*"))) == 2)
    for job, number, steps in zip(jobs, ["", ".2"], [5, 9]):
        said = laggard.finish(job).stderr
        for name, count in [(f"trace{number}.lag", steps), (f"trace.launch2{number}.lag", steps + 1)]:
            assert f"wrote {name}" in said and len(laggard.json("windows", name)) == count


def test_a_reader_of_a_live_run_does_not_turn_to_another_trace_of_its_name(laggard, tmp_path, wait_until):
    process = start_endless(laggard, wait_until, "--run", "tide", "--block-steps=4")
    wait_until(lambda: len(live_windows(laggard)) > 3)
    laggard("run", "--run", "tide", "--out", "t.lag", "--", "sh", "-c", steppers(laggard, 2, 0))
    assert len(live_windows(laggard)) > 3
    os.killpg(process.pid, signal.SIGTERM)
    assert "wrote t.2.lag" in laggard.finish(process, status=143).stderr


def test_a_name_that_a_later_launch_would_get_is_not_given_away(laggard, stores):
    for name, steps in [("tide.launch2", 3), ("tide", 4)]:
        laggard("run", "--cluster", stores.file, "--run", name, "--", "sh", "-c",
                f"{steppers(laggard, steps, 0)}; {steppers(laggard, steps + 2, 0)}")
    for name, steps in [("tide.launch2.2", 3), ("tide.launch2", 6)]:
        assert len(laggard.json("windows", name, "--cluster", stores.file)) == steps


def test_a_name_stays_taken_while_its_later_launch_is_on_the_stores(laggard, stores):
    script = f"{steppers(laggard, 3, 0)}; {steppers(laggard, 4, 0)}"
    laggard("run", "--cluster", stores.file, "--run", "tide", "--", "sh", "-c", script)
    for index in range(3):
        stores.kill(index)
    for index in range(3):
        for suffix in (".log", ".state"):
            stores.log(index, "tide").with_suffix(suffix).unlink(missing_ok=True)
        stores.start(index)
    stores.await_three_copies()
    assert "using tide.2" in laggard("run", "--cluster", stores.file, "--run", "tide", "--", "sh", "-c", script).stderr


def test_a_job_gets_its_trace_from_stores_of_which_one_is_down_and_one_has_restarted(laggard, stores):
    stores.await_three_copies()
    for index in (2, 0):
        stores.kill(index)
    stores.start(0)
    said = laggard("run", "--cluster", stores.file, "--run", "tide", "--", "sh", "-c", steppers(laggard, 9, 0)).stderr
    assert "stores of its own" in said
    require_steps(laggard, "trace.lag", RANKS, 9)


def test_launches_without_a_name_that_each_lack_a_rank_do_not_make_one_trace(laggard):
    lone = [f"PMI_SIZE=2 PMI_RANK={rank} '{laggard.path.parent}/stepper' 5 0" for rank in range(2)]
    laggard("run", "--out", "t.lag", "--", "sh", "-c", "; sleep 1.1; ".join(lone))
    for name in ("t.lag", "t.launch2.lag"):
        assert {window["state"] for window in laggard.json("windows", name)} == {"gap"}


def test_a_later_launch_is_traced_when_every_process_of_the_command_is_killed(laggard, tmp_path, wait_until):
    script = f"{steppers(laggard, 5, 0)}; until [ -e go ]; do sleep 0.1; done; {steppers(laggard, 9, 0)}"
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script)
    wait_until((tmp_path / "t.lag").exists)
    hosts = wait_until(lambda: host_processes(process.pid))
    victims = [process.pid, *(pid for pid, words in children_of(process.pid).items() if words[1] == "run")]
    for blow in (signal.SIGSTOP, signal.SIGKILL):
        for victim in victims:
            os.kill(victim, blow)
    (tmp_path / "go").touch()
    wait_until(lambda: (tmp_path / "t.launch2.lag").exists() and not list(tmp_path.glob("*.rows")))
    assert len(laggard.json("windows", "t.launch2.lag")) == 9
    require_steps(laggard, "t.launch2.lag", RANKS, 9)
    wait_until(lambda: not any(map(words_of, hosts)))


def test_a_host_starts_a_coordinator_for_a_launch_that_outlasts_the_command(laggard, tmp_path, wait_until):
    script = f"{steppers(laggard, 5, 0)}; until [ -e go ]; do sleep 0.1; done; {steppers(laggard, 10**6, 20)}"
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script)
    wait_until((tmp_path / "t.lag").exists)
    hosts = wait_until(lambda: host_processes(process.pid))
    victims = [process.pid, *(pid for pid, words in children_of(process.pid).items() if words[1] == "run")]
    for blow in (signal.SIGSTOP, signal.SIGKILL):
        for victim in victims:
            os.kill(victim, blow)
    (tmp_path / "go").touch()
    try:
        wait_until(lambda: list(tmp_path.glob("t.lag.work-*/launch2/cluster.json")))
    finally:
        os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(words_of, hosts)))
    require_steps(laggard, "t.launch2.lag", RANKS, steps_done(tmp_path, RANKS))


def test_a_host_starts_a_coordinator_though_the_first_never_answered_it(laggard, tmp_path, wait_until):
    (tmp_path / "hosts").write_text('touch launched; until [ -e go ]; do sleep 0.1; done; exec "$@"')
    process = laggard.start("run", "--out", "t.lag", "--host-launcher", "env LAGGARD_HOST_COUNT=1 sh hosts", "--",
                            "sh", "-c", steppers(laggard, 10**6, 20))
    try:
        wait_until((tmp_path / "launched").exists)
        victims = [process.pid, *wait_until(lambda: len(found := roles_of(process.pid, "run")) == 2 and found)]
        for victim in victims:
            os.kill(victim, signal.SIGSTOP)
        (tmp_path / "go").touch()
        hosts = wait_until(lambda: host_processes(process.pid))
        words = words_of(hosts[0])
        wait_until(Path(words[words.index("--rings") + 1], "supervisor").exists)
        for victim in victims:
            os.kill(victim, signal.SIGKILL)
        wait_until(lambda: steps_done(tmp_path, RANKS) > 5 and live_windows(laggard))
    finally:
        os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(words_of, hosts)))
    require_steps(laggard, "t.lag", RANKS, steps_done(tmp_path, RANKS))


def test_a_launch_that_comes_when_the_whole_tracer_has_gone_says_so(laggard, tmp_path, wait_until):
    script = (f"({steppers(laggard, 5, 0)}) 2>first; until [ -e go ]; do sleep 0.1; done; "
              f"({steppers(laggard, 9, 0)}) 2>second; echo $LAGGARD_RINGS >rings; mv rings done")
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script)
    wait_until((tmp_path / "t.lag").exists)
    victims = [process.pid, *wait_until(lambda: host_processes(process.pid)),
               *(pid for pid, words in children_of(process.pid).items() if words[1] == "run")]
    for blow in (signal.SIGSTOP, signal.SIGKILL):
        for victim in victims:
            os.kill(victim, blow)
    wait_until(lambda: all(map(has_closed_its_files, victims)))
    (tmp_path / "go").touch()
    wait_until((tmp_path / "done").exists)
    shutil.rmtree((tmp_path / "done").read_text().strip())
    assert (tmp_path / "first").read_text() == ""
    assert (tmp_path / "second").read_text().count("the tracer has ended on this host") == 1


def test_a_host_that_is_sent_away_without_a_coordinator_leaves_word_for_later_launches(laggard, tmp_path, wait_until):
    script = (f"{steppers(laggard, 5, 0)}; until [ -e go ]; do sleep 0.1; done; "
              f"({steppers(laggard, 9, 0)}) 2>second; echo $LAGGARD_RINGS >rings; mv rings done")
    process = laggard.start("run", "--out", "t.lag", "--", "sh", "-c", script)
    wait_until((tmp_path / "t.lag").exists)
    hosts = wait_until(lambda: host_processes(process.pid))
    [guard] = set(hosts) & {pid for child in children_of(process.pid) for pid in children_of(child)}
    victims = [process.pid, *(pid for pid, words in children_of(process.pid).items() if words[1] == "run")]
    for blow in (signal.SIGSTOP, signal.SIGKILL):
        for victim in victims:
            os.kill(victim, blow)
    os.kill(guard, signal.SIGTERM)  # As its launcher would. It then leaves as it does after half an hour.
    wait_until(lambda: not any(map(words_of, hosts)))
    (tmp_path / "go").touch()
    wait_until((tmp_path / "done").exists)
    shutil.rmtree((tmp_path / "done").read_text().strip())
    assert "the tracer has ended on this host" in (tmp_path / "second").read_text()


@pytest.mark.parametrize("mask, mode", [(0o027, 0o640), (0o002, 0o664), (0o077, 0o600)])
def test_traces_and_exports_follow_the_umask_and_secrets_do_not(laggard, tmp_path, mask, mode):
    laggard("run", "--out", "t.lag", "--work-dir", "work", "--", "sh", "-c", steppers(laggard, 5, 1), umask=mask)
    laggard("export", "t.lag", "--out", "t.csv", umask=mask)
    laggard("replay", "t.csv", "--out", "again.lag", umask=mask)
    laggard("new-cluster", "cluster.json", "--stores", "a:1,b:1,c:1", umask=mask)
    modes = {name: (tmp_path / name).stat().st_mode & 0o777 for name in ("t.lag", "t.csv", "again.lag")}
    assert modes == dict.fromkeys(modes, mode)
    secrets = list(tmp_path.rglob("*secret"))
    assert secrets and {secret.stat().st_mode & 0o777 for secret in secrets} == {0o600}


def test_a_trace_has_its_job_and_tags_and_its_command_only_on_request(laggard, tmp_path):
    command = ["env", "TOKEN=open sesame", "sh", "-c", steppers(laggard, 5, 1)]
    tags = ["mesh=fine", "note=a, b=ü"]
    laggard("run", "--out", "t.lag", "--tag", tags[0], "--tag", tags[1], "--", *command,
            env={**os.environ, "LSB_JOBID": "4711"})
    [info] = laggard.json("info", "t.lag")
    assert (info["job"], info["tags"], info["command"]) == ("4711", tags, None)
    assert b"sesame" not in (tmp_path / "t.lag").read_bytes()
    assert {"Job 4711", "Tag mesh=fine"} <= {" ".join(of.split()) for of in laggard("info", "t.lag").stdout.split("\n")}
    laggard("run", "--out", "u.lag", "--store-command", "--", *command)
    [info] = laggard.json("info", "u.lag")
    assert (info["job"], info["tags"]) == (None, []) and "open sesame" in info["command"]
    assert "too long" in laggard("run", "--tag", "x" * 3000, "--", "touch", "ran", status=1).stderr
    assert not (tmp_path / "ran").exists()
