#!/usr/bin/python3
"""With thousands of runs and thin links, gossip leaves a recovering store almost none of the link.

Trigger: the stores hold 6,000 runs, and each link carries 4 Mbit/s. Store 0 is down for one small run, and is
started again. With CONTROL=1 they hold 30 runs.
"""
import contextlib
import json
import shutil
import socket
import threading
import time

from lib_operator import CONTROL, Stores, main, wait_until


def thin_link_to(address, bytes_per_second):
    """Returns the address of a proxy on loopback that passes bytes on, each way, at that rate."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, rate):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.socket()
            if far.connect_ex(("127.0.0.1", int(address.split(":")[1]))):
                near.close()
                continue
            for ends in ((near, far, bytes_per_second), (far, near, bytes_per_second)):
                ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return "%s:%d" % listener.getsockname()


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 16, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop(0)
    stores.record("tide", 6400, "tide.lag")
    stores.stop(1, 2)
    for runs in (f"{stores.folder(index)}/runs" for index in range(3)):
        for number in range(30 if CONTROL else 6000):
            for suffix in ("log", "state"):
                shutil.copy(f"{runs}/old.{suffix}", f"{runs}/run-20270107-120000-{number:08}.{suffix}")
    thin = [thin_link_to(address, 500000) for address in stores.addresses]
    with open("thin.json", "w") as file:
        json.dump({"secret_file": stores.file + ".secret", "stores": thin}, file)
    for index in range(3):
        laggard.start(
            "store",
            "--cluster",
            "thin.json",
            "--index",
            index,
            "--data",
            stores.folder(index),
            "--listen",
            stores.addresses[index],
            log=f"thin{index}.txt",
        )
    began = time.monotonic()
    served = wait_until(lambda: "is serving" in open("thin0.txt").read(), 60)
    print(stores("runs").stdout[:330], open("thin0.txt").read()[-500:])
    return (
        bool(served),
        f"expected store 0 to serve; after {time.monotonic() - began:.0f} s it {'does' if served else 'does not'}",
    )


main(case)
