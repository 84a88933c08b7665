"""The viewer's page when the link is slow, the server stops, the trace is damaged or the run ends."""

import contextlib
import os
import re
import shlex
import signal
from urllib.parse import urlsplit

import psutil
import pytest

from slow_link import SlowLink
from stepper import steps_done
from under_test import BUILD
from viewer_page import STEPS, records, serving

FIGURES = "#step, #balance, #fidelity, #scale, #selected, #tooltip"


def steps_saved(page):
    return int(re.search(r"([\d,]+) steps", page.text("#run-facts"))[1].replace(",", ""))


def kill_all_of(run):
    """Stops them first, so that none starts another. One may still start or end while they are being listed."""
    head, family = psutil.Process(run.pid), set()
    while more := {head, *head.children(recursive=True)} - family:
        for process in more:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        family |= more
    for process in family:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def test_a_paused_server_leaves_nothing_of_the_old_region(laggard, page, samples):
    with serving(laggard, "view", samples / "eventful.lag") as viewer:
        page.open(viewer.url + "#steps=0-19&ranks=0-19&step=5&rank=0").hover(0.5, 0.5)
        before = page.brightness(0.5, 0.02)
        viewer.send_signal(signal.SIGSTOP)
        try:
            page.find("#regions [data-key='0']").click()
            page.wait_for(lambda: page.text("#series-name") == "dynamics")
            page.mouse_at(0.6, 0.6).perform()
            assert not re.search(r"\d ms|exact|balance", page.shown_text(FIGURES))
            assert page.brightness(0.5, 0.02) < 100 < before
            assert page.is_blank("#timeline") and page.is_blank("#process")
            page.wait_for(lambda: "Is it still running?" in page.text("#problem"))
        finally:
            viewer.send_signal(signal.SIGCONT)
        page.wait_for(lambda: not page.find("#problem").is_displayed())
        assert "dynamics" in page.settle().text("#step")


def test_figures_of_other_steps_are_dimmed_and_keep_their_own_title(page, url):
    with SlowLink(url) as link:
        page.open(link.url + "#steps=100-199&rank=0")
        with link.held():
            page.find("body").send_keys(".")
            page.wait_for(lambda: page.is_stale("#regions"))
            assert all(map(page.is_stale, ["#heatmap", "#timeline", "#lengths", "#process", "#profile"]))
            assert "steps 100–199" in page.text("#regions-title") and "steps 100–199" in page.text("#profile h2")
            assert page.text("#balance") == ""
        assert "steps 125–174" in page.settle().text("#regions-title")
        assert not page.browser.find_elements("css selector", ".stale")


def test_no_figure_outlives_its_title_on_a_slow_link(page, url):
    """Whatever is on the page undimmed, at any drawing, is what that view shows once it has settled."""
    views = [f"#region={region}&steps={steps}&ranks=0-63&step=20&rank=3"
             for region, steps in [(0, "0-63"), (1, "0-63"), (1, "10-40"), (2, "10-40"), (0, "15-99")]]
    parts = ["#series-name", "#step", "#balance", "#selected", "#profile", "#regions-title"]
    settled = {view: [page.open(url + view).text(part) for part in parts] for view in views}
    with SlowLink(url, round_trip_s=0.08, bits_per_s=20e6) as link:
        page.open(link.url + views[-1])
        for view in views:
            drawings = page.texts_at_each_drawing(view, parts)
            assert drawings[0] != settled[view] == drawings[-1]
            for texts in drawings:
                assert all(text == right or not re.search(r"\d", text) for text, right in zip(texts, settled[view]))


def test_a_dropped_connection_is_retried(page, url):
    with SlowLink(url) as link:
        page.open(link.url)
        with link.dropped():
            assert "Is it still running?" in page.press("]").text("#problem")
        page.wait_for(lambda: not page.find("#problem").is_displayed() and page.text("#fidelity"))
        assert "dynamics" in page.settle().text("#step")


def test_a_damaged_block_is_named_and_the_rest_is_shown(laggard, page, samples):
    damaged = bytearray((samples / "eventful.lag").read_bytes())
    damaged[records(damaged)[2].body] ^= 1  # A body starts with the summary.
    (laggard.folder / "damaged.lag").write_bytes(damaged)
    with serving(laggard, "view", laggard.folder / "damaged.lag") as viewer:
        assert "cannot read steps 64-127" in page.open(viewer.url).text("#problem")
        assert "Gap" in page.hover(100 / STEPS, 0.5)
        assert "rank" in page.hover(200 / STEPS, 0.5)


def test_sums_say_what_damage_and_gaps_leave_out_and_damage_stays_named(laggard, page, samples):
    damaged = bytearray((samples / "eventful.lag").read_bytes())
    damaged[records(damaged)[2].body] ^= 1
    (laggard.folder / "damaged.lag").write_bytes(damaged)
    with serving(laggard, "view", laggard.folder / "damaged.lag") as viewer:
        page.open(viewer.url + "#steps=300-309").wait_for(lambda: "steps 64-127" in page.shown_text("#problem"))
        assert page.text("#run-state") == "damaged"
        page.open(viewer.url + "#steps=0-399&rank=5")
        assert page.text("#profile h2 .tag") == "less 64 steps" and "less 64 steps" in page.text("#regions-title")
        assert page.text("#answer .tag") == page.text("#episodes .tag") == "less 124 steps"


def test_a_viewer_that_was_restarted_is_told_from_one_that_is_gone(laggard, page, samples):
    with serving(laggard, "view", samples / "tiny.lag") as viewer:
        page.open(viewer.url)
    assert "Is it still running?" in page.press("]").text("#problem")
    with serving(laggard, "view", samples / "tiny.lag", "--port", urlsplit(viewer.url).port):
        page.wait_for(lambda: "Open the one that it printed" in page.text("#problem"))


def test_a_damaged_tile_does_not_look_like_low_values(laggard, page, samples):
    damaged = bytearray((samples / "eventful.lag").read_bytes())
    damaged[records(damaged)[2].end - 500] ^= 1  # Only the small inner sections follow the tiles.
    (laggard.folder / "damaged.lag").write_bytes(damaged)
    with serving(laggard, "view", laggard.folder / "damaged.lag") as viewer:
        first = re.search(r"steps 64-127 of ranks (\d+)-", page.open(viewer.url).text("#problem"))[1]
        assert "Damaged" in page.open(viewer.url + f"#steps=70-79&ranks={int(first) + 1}").hover(0.5, 0.5)
        assert "damaged" in page.text("#fidelity")


@pytest.mark.parametrize("place", ["half", "manifest", "end"])
def test_damage_outside_the_blocks_is_named(laggard, page, samples, place):
    damaged = bytearray((samples / "eventful.lag").read_bytes())
    if place == "half":
        del damaged[len(damaged) // 2:]
    else:
        damaged[records(damaged)[3 if place == "manifest" else -1].manifest + 1] ^= 1
    (laggard.folder / "damaged.lag").write_bytes(damaged)
    with serving(laggard, "view", laggard.folder / "damaged.lag") as viewer:
        assert re.search("damaged.lag is (cut off or )?damaged", page.open(viewer.url).text("#problem"))
        assert page.text("#run-state") != "unfinished"
        assert "rank" in page.hover(0.01, 0.5)


@pytest.fixture
def live(laggard, wait_until):
    """A run with its own stores, and a viewer of it."""
    run = laggard.start("simulate", "--ranks", 64, "--steps", 1000000, "--steps-per-second", 100,
                        "--budget", "100GB", "--work-dir", "work", "--out", "live.lag")
    cluster = ["--cluster", laggard.folder / "work" / "cluster.json"]
    wait_until(lambda: laggard("windows", *cluster, "--json", status=None).stdout)
    with serving(laggard, "view", *cluster) as viewer:
        yield run, viewer.url


def test_a_live_run_is_followed_to_its_end(laggard, page, live):
    def wait_for_more():
        before = steps_saved(page)
        page.wait_for(lambda: steps_saved(page) > before)

    run, url = live
    page.visit(url + "#steps=0-9").wait_for(lambda: page.text("#run-state") == "live")
    wait_for_more()
    assert page.link() == {"steps": "0-9"}
    page.find("body").send_keys("f")
    wait_for_more()
    page.wait_for(lambda: page.link()["steps"].endswith(f"-{steps_saved(page) - 1}"))
    page.mouse_at(0.5, 0.5, page.mouse_at(0, 0)).perform()
    page.wait_for(lambda: "rank" in page.text("#tooltip"))

    run.send_signal(signal.SIGINT)
    laggard.finish(run, status=130)
    [info] = laggard.json("info", "live.lag")
    page.wait_for(lambda: page.text("#run-state") == info["state"])
    assert steps_saved(page.settle().open(url + "#region=5")) == info["steps"]
    assert "rank" in page.hover(0.01, 0.5)
    assert not page.shown_text("#problem, #notice")


def test_a_killed_run_says_how_to_close_it_and_stays_browsable(laggard, page, live):
    run, url = live
    page.visit(url).wait_for(lambda: page.text("#run-state") == "live")
    page.wait_for(lambda: page.mouse_at(0.01, 0.5, page.mouse_at(0, 0)).perform() or "rank" in page.text("#tooltip"))
    kill_all_of(run)
    page.wait_for(lambda: "--data" in page.text("#notice"))
    assert page.open(url + "#region=7&steps=0-20").text("#run-state") == "unfinished"
    assert "rank" in page.hover(0.5, 0.5)
    assert not page.shown_text("#problem")
    seen = steps_saved(page)
    laggard(*shlex.split(page.text("#notice code"))[1:])
    assert laggard.json("info", "live.lag")[0]["steps"] >= seen


@pytest.fixture
def stopped(laggard, page, wait_until):
    """A run whose second rank is stopped, that rank's process, and the address of a page that has seen it."""
    ranks = f"for rank in 0 1; do PMI_SIZE=2 PMI_RANK=$rank '{BUILD}/stepper' 300 20 & echo $! >pid.$rank; done; wait"
    run = laggard.start("run", "--out", "t.lag", "--work-dir", "work", "--", "sh", "-c", ranks)
    wait_until(lambda: steps_done(laggard.folder, 2) > 0)
    second = int((laggard.folder / "pid.1").read_text())
    os.kill(second, signal.SIGSTOP)
    cluster = ["--cluster", laggard.folder / "work" / "cluster.json"]
    wait_until(lambda: laggard("info", *cluster, status=None).returncode == 0)
    with serving(laggard, "view", *cluster) as viewer:
        page.open(viewer.url).wait_for(lambda: "rank 1 is stopped" in page.text("#whereabouts"))
        yield run, second, viewer.url


def test_a_hang_is_in_plain_sight_and_stays_when_the_job_is_killed(page, stopped):
    run, _, url = stopped
    page.each("#answer", "node.scrollTo(0, 1e6)")
    assert page.text("#run-state") == "held up" and page.is_whole("#whereabouts .entry:first-of-type")
    kill_all_of(run)
    page.wait_for(lambda: page.text("#run-state") == "unfinished")
    assert "rank 1 is stopped" in page.open(url).text("#whereabouts")


def test_a_stopped_rank_is_named_and_the_run_is_seen_to_finish(laggard, page, stopped):
    run, second, url = stopped
    os.kill(second, signal.SIGCONT)
    laggard.finish(run)
    page.wait_for(lambda: page.text("#run-state") == "finished")
    assert steps_saved(page.open(url)) == laggard.json("info", "t.lag")[0]["steps"]
    assert "rank" in page.hover(0.01, 0.9)
    assert not page.shown_text("#problem, #notice, #whereabouts")


def test_a_run_that_outlives_a_rank_is_not_held_up(laggard, page, wait_until):
    ranks = f"for rank in 0 1; do PMI_SIZE=2 PMI_RANK=$rank '{BUILD}/stepper' 99999 20 & echo $! >pid.$rank; done; wait"
    run = laggard.start("run", "--out", "t.lag", "--work-dir", "work", "--", "sh", "-c", ranks)
    wait_until(lambda: steps_done(laggard.folder, 2) > 0)
    cluster = ["--cluster", laggard.folder / "work" / "cluster.json"]
    # The kernel tells a signal only to a tracer that has found the process, as it has once a step is saved.
    wait_until(lambda: any(info["saved_steps"] for info in laggard.json("info", *cluster, status=None)))
    os.kill(int((laggard.folder / "pid.1").read_text()), signal.SIGKILL)
    wait_until(lambda: "Left early" in laggard("info", *cluster, status=None).stdout)
    with serving(laggard, "view", *cluster) as viewer:
        # By then the root has been asked where the processes are.
        seen = steps_saved(page.open(viewer.url))
        page.wait_for(lambda: steps_saved(page) > seen + 300 and page.text("#run-state") == "live")
        assert "rank 1 died" in page.text("#whereabouts")
    kill_all_of(run)
