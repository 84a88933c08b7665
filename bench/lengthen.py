#!/usr/bin/python3
"""Makes a long trace for timing, by repeating the blocks of a short one that has no clock.

    bench/lengthen.py IN.lag OUT.lag STEPS

Its readers do as much work as for a real run of that length. But each stall comes back at even intervals.
"""

import ctypes
import itertools
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

HEADER = struct.Struct("<6sBBQIIQQQ")  # As in docs/spec/format.md, without its own checksum.
LEAST_STEPS = 32  # A shorter block is the run's last.
# The numbers of some fields in trace.proto.
LEDGER, BLOCK, END = 1, 3, 5
NEXT_STEP, SAVED_THROUGH, ROLL, GONE = 1, 7, 200, 201
FIRST_STEP, PLACEMENT, DEPARTURES, ENDINGS, ORIGINS = 1, 11, 21, 200, 470

Fields = list[tuple[int, int | bytes]]  # Each with its key, which is eight times its number plus its wire type.

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
XXH3.restype, XXH3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]


def checksum(data: bytes) -> int:
    return int(XXH3(data, len(data)))


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def read_varint(data: bytes, at: int) -> tuple[int, int]:
    end = next(place for place in itertools.count(at) if data[place] < 128) + 1
    return sum((byte & 127) << 7 * place for place, byte in enumerate(data[at:end])), end


def parse(data: bytes) -> Fields:
    fields: Fields = []
    at = 0
    while at < len(data):
        key, at = read_varint(data, at)
        number, at = read_varint(data, at) if key & 7 in (0, 2) else ({1: 8, 5: 4}[key & 7], at)
        fields.append((key, number if key & 7 == 0 else data[at:at + number]))
        at += 0 if key & 7 == 0 else number
    return fields


def build(fields: Fields) -> bytes:
    return b"".join(varint(key) + (varint(value) if isinstance(value, int) else
                                   (varint(len(value)) if key & 7 == 2 else b"") + value) for key, value in fields)


def message_in(fields: Fields, number: int) -> Fields:
    return next((parse(value) for key, value in fields if key >> 3 == number and isinstance(value, bytes)), [])


def number_in(fields: Fields, number: int) -> int:
    return next((value for key, value in fields if key >> 3 == number and isinstance(value, int)), 0)


def changed(fields: Fields, numbers: dict[int, int], dropped: tuple[int, ...] = ()) -> bytes:
    kept = [field for field in fields if field[0] >> 3 not in (*numbers, *dropped)]
    return build([*kept, *((number << 3, value) for number, value in numbers.items())])


def records_in(data: bytes) -> Iterator[tuple[int, bytes, bytes]]:
    """Each one's version, manifest and body."""
    at = 0
    while at < len(data):
        _, version, _, _, manifest_bytes, body_bytes, *_ = HEADER.unpack_from(data, at)
        body = at + HEADER.size + 8 + manifest_bytes
        at = body + body_bytes
        yield version, data[body - manifest_bytes:body], data[body:at]


def lengthen(source: Path, target: Path, steps: int) -> None:
    (version, first, _), *records = records_in(source.read_bytes())
    blocks = []
    for _, manifest, body in records:
        ledger, block = (message_in(parse(manifest), number) for number in (LEDGER, BLOCK))
        length = number_in(ledger, NEXT_STEP) - number_in(block, FIRST_STEP)
        if body and length >= LEAST_STEPS:
            blocks.append((ledger, block, length, body, checksum(body)))
    index = previous = step = 0
    with target.open("xb") as out:
        def write(manifest: bytes, body: bytes = b"", digest: int = checksum(b""), last: bool = False) -> None:
            nonlocal index, previous
            head = HEADER.pack(b"LAGREC", version, last, index, len(manifest), len(body), checksum(manifest), digest,
                               previous)
            index, previous = index + 1, checksum(head)
            out.writelines([head, struct.pack("<Q", previous), manifest, body])

        write(first)
        for ledger, block, length, body, digest in itertools.cycle(blocks):
            if step >= steps:
                break
            told = (PLACEMENT, ORIGINS) if index > 2 else ()
            own = changed(block, {FIRST_STEP: step}, (DEPARTURES, ENDINGS, *told))
            step += length
            totals = changed(ledger, {NEXT_STEP: step, SAVED_THROUGH: step}, (ROLL, GONE))
            write(build([(LEDGER << 3 | 2, totals), (BLOCK << 3 | 2, own)]), body, digest)
        write(build([(LEDGER << 3 | 2, changed([], {NEXT_STEP: step})), (END << 3 | 2, b"")]), last=True)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    lengthen(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
