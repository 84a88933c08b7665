#!/usr/bin/python3
"""A reader that happens to ask the one slow store stays with it to the end, though two fast ones have the run.

Trigger: the link from store 0 carries 1 Mbit/s; the other two are fast. With CONTROL=1 store 0 is down instead.
"""
import contextlib
import json
import os
import socket
import subprocess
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
    size = len(stores.record("tide", 3200, "tide.lag"))
    wait_until(stores.level, 20, "three copies")
    view = write_view(stores, laggard.address() if CONTROL else thin_link_to(stores.addresses[0], 125000))
    seconds = []
    while len(seconds) < 40 and max(seconds, default=0) < 10:  # Which store a reader asks first is random.
        began = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            laggard("close", "tide", "--cluster", view, "--out", f"{len(seconds)}.lag", must=True, timeout=15)
        seconds.append(round(time.monotonic() - began, 1))
    return max(seconds) < 10, f"expected every copy of {size} bytes within a few seconds; they took {seconds}"


main(case)
