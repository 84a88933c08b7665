#!/usr/bin/python3
"""After a restore, one bad bit in one ended run keeps two stores `recovering` for good, and `status` is then false.

Promises: `status` exits 1 if the run cannot save, and `runs` below two serving stores. Here jobs do save.
Trigger: all three are restored, as documented, from backups of two stores. The later backup alone has the run `mid`,
    with one flipped bit. With CONTROL=1 none is flipped.
"""

from lib.stores import CONTROL, Stores, main, records_of, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.back_up(0)
    stores.record("mid", 80, "mid.lag")
    wait_until(stores.level, 20, "three copies")
    stores.back_up(1)
    stores.stop()
    offset, manifest, _ = records_of("mid.lag")[3]
    data = bytearray(open("mid.lag", "rb").read())
    data[offset + 56 + manifest + 5] ^= not CONTROL
    open("backup1/runs/mid.log", "wb").write(data)
    for index in range(3):
        stores.start(index, data=f"backup{index}")
    is_named = wait_until(lambda: stores.level() or stores("runs").stdout.count("record 3 of run mid") == 2, 30)
    stores.record("new", 80, "new.lag")
    saved, status = stores.saved("new"), stores("status")
    return is_named and saved == 80 and status.returncode == 0, (
        f"expected status 0 from stores that have just saved {saved} steps; came {status.returncode}, with "
        f"{stores.states()} and {status.stdout.splitlines()[-1]!r}")


main(case)
