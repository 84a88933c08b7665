"""A relay on loopback between the browser and the viewer, which can be slow, held or dropped."""

import queue
import socket
import threading
import time
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class SlowLink:
    def __init__(self, url, round_trip_s=0.0, bits_per_s=float("inf")):
        self._viewer = urlsplit(url)
        self._delay_s, self._bits_per_s = round_trip_s / 2, bits_per_s
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = []
        self._wire = threading.Lock()  # All connections share the rate.
        self._dropping = False
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}{self._viewer.path}"

    def __enter__(self):
        in_background(self._accept)
        return self

    def __exit__(self, *_):
        self._cut([self._listener, *self._sockets])

    def held(self):
        return self._wire

    @contextmanager
    def dropped(self):
        self._dropping = True
        self._cut(self._sockets)
        yield
        self._dropping = False

    @staticmethod
    def _cut(sockets):
        for each in list(sockets):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def _accept(self):
        with suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                far = socket.create_connection((self._viewer.hostname, self._viewer.port))
                self._sockets += [near, far]
                if self._dropping:
                    self._cut([near, far])
                for source, sink in ((near, far), (far, near)):
                    under_way = queue.SimpleQueue()
                    in_background(self._take, source, under_way)
                    in_background(self._deliver, under_way, sink)

    def _take(self, source, under_way):
        with suppress(OSError):
            while piece := source.recv(1 << 16):
                under_way.put((time.monotonic() + self._delay_s, piece))
        under_way.put(None)

    def _deliver(self, under_way, sink):
        with suppress(OSError):
            for due, piece in iter(under_way.get, None):
                time.sleep(max(0, due - time.monotonic()))
                with self._wire:
                    time.sleep(8 * len(piece) / self._bits_per_s)
                sink.sendall(piece)
        self._cut([sink])
