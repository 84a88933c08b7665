"""Disks that are lost, old, full, failing or damaged."""

import os
import signal
from contextlib import ExitStack

import faults
from cluster import Store
from faults import cut_off, killed, paused, together
from trial import scenario


@scenario
def lost_disks(trial):
    """Every disk is lost in turn, so the first windows end on disks that never got them from a root."""
    trial.start_run()
    for store in trial.stores:
        faults.back_up(trial, store)
    for kind in [faults.old_disk, faults.empty_disk]:
        for store in trial.draw.sample(trial.stores, 3):
            trial.survive(f"store {kind.__name__}", kind(trial, store))


@scenario
def old_disk_meets_stale_store(trial):
    """Windows are left on one paused store. The two that lack them must not start another history."""
    run = trial.start_run()
    for kind in [faults.old_disk, faults.empty_disk]:
        keeper, forgetful, stale = trial.draw.sample(trial.stores, 3)
        with cut_off(trial, stale):
            faults.back_up(trial, forgetful)
            trial.sleep(2)
            trial.saves_again()
            keeper.child.send_signal(signal.SIGSTOP)
            with kind(trial, forgetful), killed(trial, run.root()):
                pass
        with faults.without_quorum(trial, together()):
            trial.sleep(12)
        keeper.child.send_signal(signal.SIGCONT)
        trial.heal(f"{kind.__name__} beside a stale store")


def replacement_of(trial, old):
    """Starts a store in the old one's place, on a new host."""
    host = f"spare{old.index}"
    trial.network.add_host(host)
    trial.stores[old.index] = Store(trial, old.index, host, "--replace-at", trial.address(host)).start()
    return trial.stores[old.index]


@scenario
def replaced_stores(trial):
    """The cluster file keeps its old addresses, and the retired stores come back."""
    trial.start_run()
    for old, kind in zip(trial.draw.sample(trial.stores, 2), [killed, paused]):
        with kind(trial, old):
            trial.saves_again()
            new = replacement_of(trial, old)
            trial.heal("a replaced store")
        trial.require(old.end() != 0 and "has been replaced" in old.log.read_text(), "retired: the old store went on")
        trial.survive("replacement killed", killed(trial, new))
        other = trial.draw.choice([store for store in trial.stores if store.host.startswith("spare")])
        trial.survive("replacement's disk lost", faults.empty_disk(trial, other))


@scenario
def replacement_frees_a_waiting_store(trial):
    """One store is gone for good when another restarts, so only a replacement can bring saving back."""
    run = trial.start_run()
    gone, restarted, _ = trial.draw.sample(trial.stores, 3)
    gone.kill()
    trial.saves_again()
    restarted.kill()
    with faults.without_quorum(trial, killed(trial, run.root())):
        restarted.start()
        trial.sleep(8)
    replacement_of(trial, gone)
    trial.heal("a replacement beside a recovering store")


@scenario
def ended_run_outlives_its_disks(trial):
    """No root is left to write anything again, and no disk that the run was saved on."""
    run = trial.start_run()
    for store in trial.stores:
        faults.back_up(trial, store)
    with cut_off(trial, trial.draw.choice(trial.stores)):
        trial.sleep(2)
        run.finish()
        run.collect()
    for kind in [faults.old_disk, faults.empty_disk]:
        for store in trial.draw.sample(trial.stores, 3):
            trial.wait_for_stores()
            with kind(trial, store):
                again = trial.folder / f"{kind.__name__}-{store.host}.lag"
                trial.command("close", run.name, "--cluster", run.file, "--out", again)
            trial.require(again.read_bytes() == run.trace.read_bytes(), f"changed: {again} is another trace")


@scenario
def full_disks(trial):
    trial.start_run()
    first, second, third = trial.draw.sample(trial.stores, 3)
    with faults.full_disk(trial, first):
        trial.wait_until("`runs` shows the full disk", lambda: trial.listing()[first.index]["problem"], 0.3)
        trial.saves_again("a full disk")
        with killed(trial, first):
            pass
        trial.saves_again("a start on a full disk")
    trial.heal("a full disk")
    with faults.full_disk(trial, second), faults.full_disk(trial, third):
        trial.sleep(8)
        with faults.blackout(trial):
            pass
    trial.heal("two full disks")
    trial.survive("a failed disk", faults.failed_disk(trial, first), 5)
    with faults.failed_disk(trial, second), faults.failed_disk(trial, third):
        trial.sleep(4)
    trial.heal("two failed disks")


@scenario
def emptied_disk_fills(trial):
    """The disk is full before the store has made its folder again."""
    trial.start_run()
    for store in trial.draw.sample(trial.stores, 2):
        with ExitStack() as until_room_is_made:
            with faults.empty_disk(trial, store):
                until_room_is_made.enter_context(faults.full_disk(trial, store))
            trial.sleep(4)
            trial.saves_again("a start on a disk that is emptied and full")
        trial.heal("a disk that was emptied and full")


@scenario
def damaged_logs(trial):
    """Readers get every window all along. Afterwards the damaged store's folder alone holds them."""
    run = trial.start_run()
    trial.sleep(4)
    for store in trial.draw.sample(trial.stores, 3):
        trial.wait_for_stores()
        log, due = store.data / "runs" / f"{run.name}.log", run.progress()[0]
        size = log.stat().st_size
        intact = log.read_bytes()[:size // 2]
        for share in [trial.draw.choice([0, 0.001]), trial.draw.uniform(0.01, 0.2), trial.draw.uniform(0.2, 0.49)]:
            faults.flip(log, int(share * size))
        trial.command("verify", run.name, "--cluster", run.file, "--decode")
        trial.wait_until("the log is repaired", lambda: log.read_bytes().startswith(intact), 0.5)
        trial.saves_again()
        with killed(trial, store):
            trial.require(len(faults.salvage(trial, run, [store])) >= due, "one copy: the repaired log lacks windows")


@scenario
def damaged_last_record(trial):
    """A new root hears only a stale store and one whose newest record is damaged. The good copy is on the third."""
    run = trial.start_run()
    for _ in range(3):
        keeper, damaged, stale = trial.draw.sample(trial.stores, 3)
        last = run.block_start(run.step_now() + 60)
        with ExitStack() as stack:
            with cut_off(trial, stale), run.held(run.producers, last):
                trial.sleep(2)
                stack.enter_context(paused(trial, keeper))
                log = damaged.data / "runs" / f"{run.name}.log"
                faults.flip(log, log.stat().st_size - trial.draw.randrange(1, 1000))
                stack.enter_context(killed(trial, run.root()))
            trial.sleep(12)
        trial.heal("a damaged last record")
        trial.endure("blackout", faults.blackout(trial), 0)


@scenario
def damage_while_stopped(trial):
    run = trial.start_run()
    for name in trial.each_of(["roster", f"runs/{run.name}.state", f"runs/{run.name}.log"], 2):
        for damage in [faults.flip, os.truncate]:
            store = trial.draw.choice(trial.stores)
            with killed(trial, store):
                size = (store.data / name).stat().st_size
                damage(store.data / name, int(trial.draw.choice([0.002, trial.draw.random()]) * size))
                trial.saves_again()
            trial.heal(f"{damage.__name__} of {name}")
    trial.endure("blackout", faults.blackout(trial), 0)
