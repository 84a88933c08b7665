"""The faults. Each holds inside a `with` block, and is healed on leaving it."""

import itertools
import shutil
import signal
import threading
import time
from contextlib import ExitStack, contextmanager

from observer import objects


def hosts(processes):
    return [process.host for process in processes]


def rest(cluster, processes):
    return [host for host in cluster.network.addresses if host not in hosts(processes)]


@contextmanager
def killed(cluster, *processes):
    for process in processes:
        process.kill()
    yield
    for process in processes:
        process.start()


@contextmanager
def terminated(cluster, *processes):
    for process in processes:
        process.child.send_signal(signal.SIGTERM)
    for process in processes:
        process.end_cleanly()
    yield
    for process in processes:
        process.start()


@contextmanager
def paused(cluster, *processes):
    for process in processes:
        process.child.send_signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.child.send_signal(signal.SIGCONT)


@contextmanager
def flapping(cluster, process, period_seconds=3):
    """Paused for two thirds of each period, like a host that swaps."""
    over = threading.Event()

    def flap():
        while not over.wait(period_seconds / 3):
            with paused(cluster, process):
                over.wait(period_seconds * 2 / 3)

    thread = threading.Thread(target=flap, daemon=True)
    thread.start()
    yield
    over.set()
    thread.join()


def cut_off(cluster, *processes):
    return cluster.network.dropping(hosts(processes), rest(cluster, processes))


def mute(cluster, *processes):
    return cluster.network.dropping(hosts(processes), rest(cluster, processes), both_ways=False)


def deaf(cluster, *processes):
    return cluster.network.dropping(rest(cluster, processes), hosts(processes), both_ways=False)


def lossy(cluster, *processes):
    return cluster.network.dropping(hosts(processes), rest(cluster, processes), percent=20)


def apart(cluster, these, those, both_ways=True):
    return cluster.network.dropping(hosts(these), hosts(those), both_ways)


@contextmanager
def powered_off(cluster, *processes):
    """Killed without closing its connections. A store's disk forgets what was not synced."""
    with cut_off(cluster, *processes), killed(cluster, *processes):
        stores = [store for store in cluster.stores if store in processes]
        for store in stores:
            store.disk.fail()
        for store in stores:
            store.disk.revive()
        yield


@contextmanager
def empty_disk(cluster, store):
    with killed(cluster, store):
        shutil.rmtree(store.data)
        yield


def back_up(cluster, store):
    with paused(cluster, store):
        shutil.rmtree(store.backup, ignore_errors=True)
        shutil.copytree(store.data, store.backup)


@contextmanager
def old_disk(cluster, store):
    """Rolled back to its last `back_up`."""
    with empty_disk(cluster, store):
        shutil.copytree(store.backup, store.data)
        yield


def full_disk(cluster, store):
    return store.disk.full()


@contextmanager
def failed_disk(cluster, store):
    store.disk.fail()
    yield
    with killed(cluster, store):
        store.disk.revive()


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0x10]))


@contextmanager
def together(*faults):
    with ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
        yield


@contextmanager
def without_quorum(cluster, fault):
    """A fault that leaves at most one store usable. The history says so, and nothing may be saved or read."""
    with fault:
        began, first_steps = time.time(), [run.step_now() + 1 for run in cluster.runs]
        yield
        for run, first_step in zip(cluster.runs, first_steps):
            run.journal.add("no_quorum", began=began, first_step=first_step)


@contextmanager
def blackout(cluster):
    """All stores lose power at once, and the history notes what each pair of their disks holds."""
    began = time.time()
    with without_quorum(cluster, powered_off(cluster, *cluster.stores)):
        for run, pair in itertools.product(cluster.runs, itertools.combinations(cluster.stores, 2)):
            run.journal.add("audit", began=began, stores=hosts(pair), windows=salvage(cluster, run, pair))
        yield


def salvage(cluster, run, stores):
    """The windows that `close` gets out of some stopped stores' folders."""
    trace = cluster.folder / "salvaged.lag"
    cluster.command("close", run.name, *[f"--data={store.data}" for store in stores], "--out", trace)
    cluster.command("verify", trace)
    windows = objects(cluster.command("windows", trace, "--json"))
    trace.unlink()
    return windows


DOWN = [killed, paused, terminated, powered_off]
CUTS = [cut_off, mute, deaf]
