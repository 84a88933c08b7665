#!/usr/bin/python3
"""A disk that was given up for lost comes back with records in whose place others were saved, and the run can no
longer be read.

Trigger: store 2 is down for a while, the job is killed, stores 0 and 1 are restored from backups, and the run is
closed. Then store 0 starts on its first folder again: alone, and then with all three. With CONTROL=1 the run is not
closed, and so gets its steps back.
"""
import glob
import shutil

from lib.stores import CONTROL, Stores, kill_job_that_store_2_missed, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.back_up(0, 1)
    seen = kill_job_that_store_2_missed(stores, lambda: stores.stop(2))
    stores.stop(0, 1)
    stores.start(2)
    stores.restore(0, 1)
    if not CONTROL:
        stores("close", "tide", must=True)
    expected = seen if CONTROL else stores.saved()
    results = []
    for folder, restarted in (("alone", [0]), ("together", [0, 1, 2])):
        stores.stop(*restarted)
        shutil.copytree(stores.folder(0), folder)
        for index in restarted:
            stores.start(index, data=[folder, "backup1", None][index])
        is_level = wait_until(stores.level, 20)
        print(stores("runs").stdout)
        aside = sum(laggard("windows", file, "--json").stdout.count('"saved"')
                    for file in glob.glob(f"{folder}/runs/*.aside"))
        results.append((bool(is_level), stores.saved(), aside))
    right = all(is_level and (served >= seen if CONTROL else served == expected and aside >= seen)
                for is_level, served, aside in results)
    return right, f"expected level stores with {expected} steps, and {seen} set aside if more; came {results}"


main(case)
