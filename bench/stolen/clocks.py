#!/usr/bin/python3
"""Gives machines one calendar, to within half a round trip, before on_hosts.sh runs on them.

    clocks.py lead SECONDS      on the first machine
    clocks.py follow HOST       on each other one, as root; prints the step and the round trip in ms

The probes' logs are matched by the calendar, and the ranks end their steps by it. Calendars that are
tens of milliseconds apart would count one moment at several barriers.
"""
import contextlib
import socket
import struct
import sys
import time

PORT = 7200
ASKS = 40
TIMES = struct.Struct("qq")  # When the question left, and the leader's time.


def lead(link: socket.socket, seconds: float) -> None:
    link.bind(("", PORT))
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(TimeoutError):
            question, asker = link.recvfrom(TIMES.size)
            link.sendto(TIMES.pack(TIMES.unpack(question)[0], time.time_ns()), asker)


def follow(link: socket.socket, host: str) -> None:
    link.connect((host, PORT))
    readings = []
    for _ in range(ASKS):
        link.send(TIMES.pack(time.time_ns(), 0))
        with contextlib.suppress(TimeoutError):
            asked, theirs = TIMES.unpack(link.recv(TIMES.size))
            now = time.time_ns()
            readings.append((now - asked, theirs - (asked + now) // 2))
        time.sleep(0.2)
    round_trip, behind = min(readings)
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + behind)
    print(f"{behind / 1e6:.1f} {round_trip / 1e6:.1f}")


if __name__ == "__main__":
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        udp.settimeout(0.5)
        if sys.argv[1] == "lead":
            lead(udp, float(sys.argv[2]))
        else:
            follow(udp, sys.argv[2])
