#!/usr/bin/python3
"""A job never saves again once two stores are restored from backups under it, and gets no trace of the rest.

Trigger: store 2 is down for a while, and then stores 0 and 1 are started on backups from before the job. That is
done to a job in steps, to one whose aggregators are paused meanwhile, and to one that has turned to ticks since
store 2 went down. With CONTROL=1 they start on their own folders.
"""
import os
import shutil
import signal

from lib.stores import CONTROL, UNEVEN_PROGRAM, Stores, main, roles, wait_until


def end_of(windows):
    return sum(window["steps"] for window in windows)


def restore_under(laggard, name, even_steps, pauses):
    stores, program = Stores(laggard, name), laggard.build_program(source=UNEVEN_PROGRAM)
    for index in range(2):
        shutil.copytree(stores.folder(index), f"{name}.backup{index}")
    job = laggard.start_job(name, ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"],
                            [program, even_steps], windows="auto")

    def windows():
        return laggard.windows("tide", "--cluster", stores.file) or []

    early = len(wait_until(windows, 30, "saved steps"))
    stores.stop(2)
    if name == "ticks":
        wait_until(lambda: sum(window["wall_ns"] for window in windows()) > 13e9, 40, "saved ticks")
    seen = wait_until(lambda: len(now := windows()) > early + 200 and now, 30, "more saved steps")
    paused = roles("aggregator") if pauses else []
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    stores.stop(0, 1)
    for index in range(3):
        stores.start(index, data=None if CONTROL or index == 2 else f"{name}.backup{index}")
    wait_until(stores.level, 30, "three serving stores")
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    resumed = wait_until(lambda: end_of(windows()) > len(seen) + 100, 30)
    open(f"{name}/go", "w").close()
    job.wait(90)
    stores.stop()
    said, final = open(f"{name}/run.txt").read(), laggard.windows(f"{name}/tide.lag") or []
    print(said)
    reasons = {window["reason"] for window in final if window["state"] == "gap"}
    kept = final[:len(seen)] == seen
    marked = reasons == {"out_of_reach"} and "gap" in said
    goes_on = end_of(final) > len(seen) + 100 and all(window["state"] == "saved" for window in final[-100:])
    return bool(resumed) and goes_on and (kept or marked), (
        f"{name}: saving {'resumed' if resumed else 'stopped'}, {end_of(final)} steps of {len(seen)}, gaps {reasons}")


def case(laggard):
    results = [restore_under(laggard, "steps", 10**9, False), restore_under(laggard, "paused", 10**9, True),
               restore_under(laggard, "ticks", 400, False)]
    return all(right for right, _ in results), (
        "expected saving to go on after an out_of_reach gap; " + "; ".join(line for _, line in results))


main(case)
