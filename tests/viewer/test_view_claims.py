"""What the viewer says of stalls, orders, samples and ranks that have ended, against the command line."""

import json
import re
import struct
from urllib.request import urlopen

import numpy as np
import pytest

from viewer_page import duration, serving


def get(url):
    return json.load(urlopen(url))


def picture(url, fields):
    """Its JSON, and the step and rank of each cell that has a value."""
    reply = urlopen(f"{url}api/picture?first_lane=0&row_lanes=1&column_steps=1&{fields}").read()
    [size] = struct.unpack_from("<I", reply)
    head = json.loads(reply[4:4 + size])
    flags = np.frombuffer(reply[4 + size:], "<u4")[2::3].reshape(head["columns"], -1)
    return head, np.argwhere(flags >> 24 & 3)


def test_a_host_that_becomes_slow_is_not_drawn_as_stalls(laggard):
    laggard("simulate", "--pattern", "slow-host", "--ranks", 2048, "--steps", 400, "--seed", 23, "--out", "t.lag")
    episodes = laggard.json("stragglers", "t.lag")
    stalled = {(step, rank) for of in episodes for rank in of["ranks"]
               for step in range(of["first_step"], of["first_step"] + of["steps"])}
    worst = next(of for of in episodes if 16 <= of["first_step"] < 64)
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        view = "first_step=16&columns=48&rows=2048"
        get(viewer.url + "api/episodes")
        rings = picture(viewer.url, view)[0]["stalls"]
        assert {(ring["step"], ring["rank"]) for ring in rings} <= stalled
        assert [rings[0]["rank"], rings[0]["usual_ns"]] == [worst["worst_rank"], worst["usual_ns"]]
        drawn = {(16 + column, rank) for column, rank in picture(viewer.url, view + "&show=stalls")[1]}
        assert drawn == {(step, rank) for step, rank in stalled if 16 <= step < 64}


def test_a_lag_in_several_regions_is_not_put_down_to_one(laggard, page):
    values = np.random.default_rng(1).normal(1e8, 1e6, (128, 64, 4)).astype(np.int64)
    values[40, 7] *= 2
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--out", "t.lag")
    [episode] = laggard.json("stragglers", "t.lag")
    assert episode["elsewhere_ns"] > 2e8
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        assert f"{episode['region']} and others" in page.open(viewer.url).text("#episodes .entry")
        title, _, own, others = page.hover(40.5 / 128, 7.5 / 64).splitlines()
        assert title.endswith(f"in {episode['region']} and others") and own.startswith(f"{episode['region']} took")
        assert [duration(text) for text in (title, own, others)] == pytest.approx(
            [episode["excess_ns"], episode["ns"], episode["elsewhere_ns"]], rel=0.01)


def test_one_step_in_order_of_slowness_begins_with_its_exact_ten(laggard, page):
    laggard("simulate", "--ranks", 512, "--steps", 65, "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        for listed in laggard.json("slowest", "t.lag", "--total"):
            step = listed["first_step"]
            lanes = get(f"{viewer.url}api/order?order=slowness&ordered={step}-{step}")
            assert [lanes[rank] for rank in listed["ranks"]] == list(range(10)), step
        caption = page.open(viewer.url + "#order=slowness&ordered=5-5").text("#fidelity")
        assert "The order of rows is an estimate, after the ten slowest of step 5." in caption
        assert "The order of rows is an estimate." in page.open(viewer.url + "#order=slowness").text("#fidelity")


@pytest.fixture
def ending(laggard, samples):
    with serving(laggard, "view", samples / "ending.lag") as viewer:
        yield viewer.url


def test_a_sampled_regions_estimates_are_said_to_be_from_samples(page, ending):
    tooltip = page.open(ending + "#region=pair&steps=0-19").hover(0.52, 0.52)
    assert "from samples" in tooltip and "All are estimates from samples" in page.text("#fidelity")
    assert "widened" not in tooltip + page.text("#fidelity")


def test_a_rank_is_set_against_those_that_are_present(page, ending):
    assert "against the other 11 ranks\n" in page.open(ending + "#steps=110-139&rank=5").text("#profile")
    assert "other 23 ranks, and by the end the other 11" in page.open(ending + "#steps=0-139&rank=5").text("#profile")


def test_a_rank_that_has_finished_has_no_figures(page, ending):
    page.open(ending + "#region=solve&steps=110-129&step=120&rank=13")
    assert "rank 13 finished after step 99" in page.text("#profile") and not page.texts("#profile .entry")
    assert page.text("#selected") == "In step 120: Finished"
    assert page.hover(0.52, 20.5 / 24).startswith("Finished\nrank 20")
    # Over steps in which it ends, its peers' later steps do not count against it.
    assert "Rank 13 in steps 50–99" in page.open(ending + "#steps=50-139&rank=13").text("#profile h2")
    assert duration(page.text("#profile [data-key='0'] .value")) < 0.1 * 50 * 10e6


def test_a_death_is_told_and_drawn(laggard, page, samples, ending):
    [printed] = re.findall(r"^Deaths +(.*)", laggard("info", samples / "ending.lag").stdout, re.M)
    assert printed in page.open(ending + "#region=solve").text("#whereabouts") and "rank 3 died in solve" in printed
    assert page.texts("#departures .entry") == ["ranks 12-23 finished after step 99", "rank 3 died after step 150"]
    assert page.hover(0.9, 3.5 / 24).startswith("Died\nrank 3")
    [key] = page.each("#key-ended", "getComputedStyle(node, '::before').backgroundColor")
    assert f"rgb{page.colour(0.9, 3.5 / 24)}" == key and page.is_whole("#key-ended")
    assert page.click("#departures [data-key='3']").link().items() >= {"rank": "3", "step": "150"}.items()


def test_tails_and_the_note_of_a_hang_are_told(laggard, page, samples, ending):
    info = laggard("info", samples / "hung.lag").stdout
    [tails], [note] = re.findall(r"^Tails +(.*)", info, re.M), re.findall(r"since the last saved step, (.*)", info)
    with serving(laggard, "view", samples / "hung.lag") as viewer:
        assert tails in page.open(viewer.url).text("#answer") and "500 ms in output" in tails
        assert note in page.text("#whereabouts") and "in halo" in note
    assert "last step" not in page.open(ending).text("#answer h2:last-of-type")


def test_a_hang_after_the_last_step_has_one_length_and_no_quicker_rank(laggard, page, samples):
    assert "In a hang" not in laggard("info", samples / "looped.lag").stdout
    with serving(laggard, "view", samples / "looped.lag") as viewer:
        assert "when last noted" not in page.open(viewer.url).text("#whereabouts")
        assert "rank 1 did not come out of solve for 20.0 s" in page.text(".finding")
        told = page.click(".finding").text("#profile")
        assert "rank 1 died in solve, after 20.0 s there" in told and "against" not in told


def test_the_card_on_rebalancing_gives_the_range_that_the_report_does(laggard, page, samples):
    [report] = laggard.json("report", samples / "moving.lag")
    least, most = (round(100 * report["remedies"][f"{end}_saved_ns"] / report["wall_ns"]) for end in ("least", "most"))
    with serving(laggard, "view", samples / "moving.lag") as viewer:
        assert most > least + 1
        assert f"probably save {least}–{most}%" in page.open(viewer.url).text(".rebalancing summary")


def test_time_that_cannot_be_placed_or_classified_is_marked_among_the_regions(laggard, page, samples):
    with serving(laggard, "view", samples / "unplaced.lag") as viewer:
        page.open(viewer.url)
        assert [page.texts(f"#regions [data-key='{region}'] .detail") for region in range(3)] == [
            ["or inside it"], [], ["undecided"]]
