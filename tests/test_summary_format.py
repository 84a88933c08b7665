"""Runs the decoder that docs/spec/summary-format.md prints on real traces, so that the page stays exact."""

import collections
import re
import struct
import types

import numpy as np
import pytest

from under_test import SOURCE

Tally = collections.namedtuple("Tally", "sum list")


class Fields:
    def __init__(self, **fields):
        vars(self).update(fields)


def require(holds):
    assert holds


def decode(section, ranks, waits, windows, step_lists, read=lambda page: page["summary"]()):
    """Supplies what the page leaves to its prose."""
    size = int.from_bytes(section[:4], "little")
    plain, modelled = int.from_bytes(section[4:4 + size], "little"), iter(section[8 + size:])

    def bits(count):
        nonlocal plain
        plain, value = divmod(plain, 1 << count)
        return value

    steps = [step for first, count in windows for step in range(first, first + count)]
    page = dict(
        version=2, ranks=ranks, L=min(ranks, 10), MAX=(2**47 - 1) * 2**14, step_lists=step_lists, saved_steps=steps,
        widened=len(steps) > len(windows), saved_windows=[Fields(steps=count) for _, count in windows],
        regions=[Fields(wait=wait) for wait in waits], bits=bits, next_byte=modelled.__next__, require=require,
        code=int.from_bytes(section[4 + size:8 + size], "big"), span=2**32 - 1, Tally=Tally, Column=Fields,
        models=collections.defaultdict(lambda: types.SimpleNamespace(chance=32768, seen=0)), Candidate=Fields,
        last_unit=1, last_newcomers=0, regulars=[], seen_once=[], width=int.bit_length,
        clamp=lambda x, least, most: max(least, min(x, most)),
        in_order=lambda pairs: sorted(pairs, key=lambda pair: (-pair[1], pair[0])))
    for listing in re.findall(r"```python\n(.*?)```", (SOURCE / "docs/spec/summary-format.md").read_text(), re.S):
        exec(listing, page)
    result = read(page)
    assert plain == 0 and next(modelled, None) is None
    return result


def first_sections(trace):
    while True:
        manifest_bytes, body_bytes = struct.unpack_from("<II", trace, 16)
        manifest, trace = trace[56:56 + manifest_bytes], trace[56 + manifest_bytes:]
        if body_bytes:
            break
    sizes, sections = field(field(manifest, 3), 12), []
    while sizes:
        size, sizes = varint(sizes)
        sections.append(trace[:size])
        trace = trace[size:]
    return sections


def first_summary(trace):
    """The second record's body, cut where the manifest's first section size says, and the rest."""
    manifest_bytes, body_bytes = struct.unpack_from("<II", trace, 16)
    block = trace[56 + manifest_bytes + body_bytes:]
    manifest_bytes, _ = struct.unpack_from("<II", block, 16)
    section_bytes, _ = varint(field(field(block[56:56 + manifest_bytes], 3), 12))
    return block[56 + manifest_bytes:][:section_bytes], block[56 + manifest_bytes + section_bytes:]


def varint(data):
    length = next(i for i, byte in enumerate(data) if byte < 128) + 1
    return sum((byte & 127) << 7 * i for i, byte in enumerate(data[:length])), data[length:]


def field(message, wanted):
    while True:
        key, message = varint(message)
        value, message = varint(message)
        if key & 7 == 2 and key >> 3 == wanted:
            return message[:value]
        message = message[value if key & 7 == 2 else 0:]


def tallies_of(grid):
    columns = [*grid.T, grid[:, [0, 2, 3]].sum(axis=1)]
    return [(c.sum(), [(rank, c[rank]) for rank in np.argsort(-c, kind="stable")[:10]]) for c in columns]


@pytest.mark.parametrize("ranks, budget", [(4, "1GB"), (16, "1GB"), (1500, "1GB"), (1500, "30kB")])
def test_the_page_decodes_a_real_summary(laggard, tmp_path, ranks, budget):
    random = np.random.default_rng(ranks)
    loads = np.repeat(random.uniform(1, 2, (3, ranks, 1)), 20, axis=0)
    values = (loads * [9e7, 2e7, 5e6, 1e6] * random.normal(1, 0.01 if budget == "1GB" else 0.1, (60, ranks, 4)))
    values = values.astype(np.int64)
    values[:, :, 2] -= values[:, :, 2] % 100_000
    values[np.arange(60) % 3 != 0, :, 3] = 0
    values[10, 1:3, 0] *= 4
    values[30, loads[30].argmin(), 2] *= 3
    np.save(tmp_path / "in.npy", values)
    laggard("replay", "in.npy", "--wait-regions", "1", "--budget", budget, "--out", "t.lag")

    listed = laggard.json("windows", "t.lag")
    windows = [(window["first_step"], window["steps"]) for window in listed]
    assert (len(windows) < 60) == (budget != "1GB")
    section, _ = first_summary((tmp_path / "t.lag").read_bytes())
    waits = [False, True, False, False]
    steps, by_window, stalls, dropped = decode(section, ranks, waits, windows, listed[0]["step_lists"])
    assert not dropped
    assert by_window == [tallies_of(values[first:first + count].sum(axis=0)) for first, count in windows]
    assert steps == (None if budget == "1GB" else [tallies_of(grid) for grid in values])
    assert (10, 1, 0) in [stall[:3] for stall in stalls]
    for step, rank, region, ns, usual, _ in stalls:
        assert usual < ns == values[step, rank, region]


def test_the_page_decodes_step_shifts(laggard, tmp_path):
    random = np.random.default_rng(7)
    values = random.normal(1e8, 4e6, (64, 640, 2)).astype(np.int64)
    values[:, :, 1] = np.repeat(random.integers(2, size=(64, 20)), 32, axis=1) * 50_000_000
    np.save(tmp_path / "in.npy", values)
    laggard("replay", "in.npy", "--budget", "9kB", "--out", "t.lag")
    windows = [(window["first_step"], window["steps"]) for window in laggard.json("windows", "t.lag")]

    def read(page):
        for window, (first, count) in zip(page["saved_windows"], windows):
            window.maximum = values[first:first + count].sum(axis=0).max()
        return page["shifts"](20)

    _, tile = first_summary((tmp_path / "t.lag").read_bytes())
    shifts = decode(tile[4:][:int.from_bytes(tile[:4], "little")], 640, [False, False], windows, True, read)
    first, count = max(windows, key=lambda window: window[1])
    assert count > 1
    written = values[first:first + count, :, 1]
    unlisted = written.sum(axis=1) - 10 * 50_000_000
    expected = written - np.outer(unlisted / unlisted.sum(), written.sum(axis=0))
    assert np.abs([shifts[1, step] for step in range(first, first + count)] - expected[:, ::32]).max() < 2e6


@pytest.mark.parametrize("budget", ["1GB", "9kB"])
def test_the_pages_decode_real_counts(laggard, tmp_path, budget):
    random = np.random.default_rng(5)
    cells = np.repeat(random.integers(5000, 9000, (3, 300)), 20, axis=0)
    drifting = 40_000 + random.integers(-150, 150, cells.shape).cumsum(axis=0)
    values = (cells[:, :, None] * [190, 35] * random.normal(1, 0.03, (60, 300, 2))).astype(np.int64)
    for name, array in ("in", values), ("a", cells), ("b", drifting):
        np.save(tmp_path / f"{name}.npy", array)
    laggard("replay", "in.npy", "--counts", "a=a.npy", "--counts", "b=b.npy", "--budget", budget, "--out", "t.lag")
    laggard("export", "t.lag", "--out", "times.npy")
    laggard("export", "t.lag", "--counts", "--out", "counts.npy")
    listed = laggard.json("windows", "t.lag")
    assert (len(listed) < 60) == (budget != "1GB")
    block = 300, [False, False], [(window["first_step"], window["steps"]) for window in listed], listed[0]["step_lists"]
    sections = first_sections((tmp_path / "t.lag").read_bytes())
    times = np.load(tmp_path / "times.npy")
    given = dict(counts="ab", first=0, n=300, tolerance=lambda most: most // 50, times=lambda w, r: times[w, :, r])

    def read_tallies(page):
        page.update(given)
        given.update(time_tally=page["summary"]()[1], count_tally=page["count_tables"]()[1])

    def read_counts(page):
        page.update(given)
        for listing in re.findall(r"```python\n(.*?)```", (SOURCE / "docs/spec/codec-counts.md").read_text(), re.S):
            exec(listing, page)
        lines = page["tile_counts"]()
        assert {"guide", "anew", "mended"} <= {name[1] for name in page["models"]}
        return np.transpose(lines, (1, 2, 0))

    decode(sections[0], *block, read_tallies)
    assert np.array_equal(decode(sections[-1], *block, read_counts), np.load(tmp_path / "counts.npy"))
