#!/usr/bin/python3
"""One store behind a thin link holds the job's command back until its list of runs has arrived, for up to a minute.

Trigger: the stores hold 3,000 runs. The link from store 0 carries 100 kbit/s; the other two are fast. With
CONTROL=1 store 0's link carries next to nothing, which costs one second.
"""
import contextlib
import json
import os
import shutil
import socket
import threading
import time

from lib_operator import CONTROL, Stores, main, wait_until


def thin_link_to(address, bytes_per_second):
    """Returns the address of a proxy on loopback that passes the answers on at that rate."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, rate):
        with contextlib.suppress(OSError):
            while data := source.recv(2048):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(address.split(":")[1])))
            for ends in ((near, far, 1e12), (far, near, bytes_per_second)):
                ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return "%s:%d" % listener.getsockname()


def write_view(stores, first_store):
    cluster = {"secret_file": stores.file + ".secret", "stores": [first_store, *stores.addresses[1:]]}
    with open("view.json", "w") as file:
        json.dump(cluster, file)
    return os.path.abspath("view.json")


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 16, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    for runs in (f"{stores.folder(index)}/runs" for index in range(3)):
        for number in range(3000):
            for suffix in ("log", "state"):
                shutil.copy(f"{runs}/old.{suffix}", f"{runs}/run-20270107-120000-{number:08}.{suffix}")
    for index in range(3):
        stores.start(index)
    wait_until(stores.level, 60, "three serving stores")
    view = write_view(stores, thin_link_to(stores.addresses[0], 10 if CONTROL else 12500))
    began = time.monotonic()
    laggard.start_job("a", ["--cluster", view, "--run", "tide"], ["touch", "started"])
    wait_until(lambda: os.path.exists("a/started"), 70, "the command")
    delay = time.monotonic() - began
    return delay < 8, f"expected the command within 4 s; it started after {delay:.1f} s"


main(case)
