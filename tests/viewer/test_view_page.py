"""The viewer's page as its users meet it: its pictures, lists, keys, mouse and links."""

import math
import re
from itertools import combinations

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin

from viewer_page import RANKS, STALL_RANK, STALL_STEP, STEPS, duration, serving


def test_the_first_picture_refines_and_states_its_bounds(page, url):
    page.open(url)
    assert "2,048 processes on 64 hosts" in page.text("#run-facts")
    assert "60 in gaps" in page.text("#run-facts")
    assert re.search(r"are exact, \d+% are within ±.*, \d+% are estimates", page.text("#fidelity"))
    assert "widened 192 steps" in page.text("#fidelity")
    assert "rank 0" in page.text("#step .entry")


def test_a_light_ranks_stall_is_found_from_the_whole_run(page, url):
    place = (STALL_STEP + 0.5) / STEPS, (STALL_RANK + 0.5) / RANKS
    tooltip = page.open(url).hover(*place)
    assert "Stall of +" in tooltip and "rank 1,500 on host46, step 300" in tooltip
    page.mouse_at(*place).double_click().perform()
    assert page.settle().link() == {"steps": "252-347", "ranks": "1468-1531", "step": "300", "rank": "1500"}
    assert "A cell is one rank in one step" in page.text("#fidelity")
    assert "Rank 1,500 in step 300" in page.text("#profile")


def test_a_cell_is_drawn_where_its_axes_say(page, url):
    page.open(url + "#region=0&steps=299-301&ranks=1500-1500")
    assert page.brightness(0.4, 0.2) > page.brightness(0.2, 0.2) + 300
    assert page.brightness(0.6, 0.8) > page.brightness(0.8, 0.8) + 300
    assert ", exact" in page.hover(0.4, 0.2)
    assert "±" in page.hover(0.1, 0.2)
    assert "mean −" in page.click("#show-over-mean").hover(0.1, 0.2)


def test_an_episode_is_one_key_away(page, url):
    page.open(url).press("n")
    assert "rank 1,500" in page.text("#episodes .entry")
    assert page.link().items() >= {"region": "0", "step": "300", "rank": "1500"}.items()


def test_an_episode_in_ticks_is_ringed_and_the_rhythm_is_not(laggard, page, samples):
    with serving(laggard, "view", samples / "ticked.lag") as viewer:
        tooltip = page.open(viewer.url + "#region=0&steps=0-199").hover(100.5 / 200, 5.5 / 64)
        assert "Stall of +" in tooltip and "rank 5 on host0, tick 100" in tooltip
        assert "Stall" not in page.open(viewer.url + "#region=1&steps=0-199").hover(150.5 / 200, 9.5 / 64)


def test_a_stall_outshines_its_peers_in_a_region_that_seldom_runs(laggard, page, samples):
    with serving(laggard, "view", samples / "ticked.lag") as viewer:
        page.open(viewer.url + "#region=1&steps=102-197")
        assert page.brightness(48.5 / 96, 9.5 / 64) > page.brightness(48.5 / 96, 30.5 / 64) + 300


def test_ticks_are_shares_on_an_axis_of_time(laggard, page, samples):
    with serving(laggard, "view", samples / "ticked.lag") as viewer:
        page.open(viewer.url + "#region=0&steps=190-209&ranks=10-19&rank=10")
        assert page.text("#heat-title") == "Share of the time" and "%" in page.text("#scale")
        # Ten short ticks take a third of the width, and ten long ones the rest.
        ticks = [page.hover(across, 0.5).split(", tick ")[1][:3] for across in (0.32, 0.35, 0.98)]
        assert ticks == ["199", "200", "209"]
        assert {"4:10", "4:20"} <= page.labels("#heatmap") and "50%" in page.labels("#lengths")
        for row in (0.15, 0.55, 0.85):
            assert abs(page.brightness(0.22, row) - page.brightness(0.78, row)) < 40
        for chart in ("#lengths", "#timeline", "#minimap"):
            before, after = ([page.colour(across, down / 8, chart) for down in range(1, 8)] for across in (0.22, 0.9))
            assert sum(a != b for a, b in zip(before, after)) <= 1
        assert "% of the time" in page.hover(0.8, 0.5, "#timeline")

        page.mouse_at(0.9, 0.5, page.mouse_at(0.4, 0.5).click_and_hold()).release().perform()
        assert page.settle().link()["steps"] in ("175-202", "175-201")  # The same 38 s.


def test_a_region_with_no_time_is_dark(page, coupled):
    assert page.open(coupled + "#region=sea_ice&ranks=0-99").brightness(0.5, 0.5) < 100


def test_no_two_meanings_share_a_colour(page, coupled):
    page.open(coupled).browser.execute_script("""for (const part of ["turns", "held", "communication"]) {
        document.body.appendChild(document.createElement("i")).className = `key part ${part}`;
    }""")
    keys = ".key.work, .key.wait, .key.area, i.key"
    colours = {tuple(map(int, re.findall(r"\d+", text)))
               for text in page.each(keys, "getComputedStyle(node, '::before').backgroundColor")}
    assert len(colours) == 6
    assert all(math.dist(a, b) > 55 for a, b in combinations(colours, 2))


def test_a_gap_shows_as_a_gap_with_its_cause(page, url):
    assert "Gap" in page.open(url).hover(670 / STEPS, 0.5)
    assert "Gap at steps 640–699" in page.text("#step")
    assert "Missing ranks: 32-63" in page.text("#step")


def test_widened_windows_say_so(page, url):
    assert "widened window" in page.open(url + "#steps=700-719&ranks=1490-1509").hover(0.5, 0.52)
    assert "Slowest in step" in page.text("#step")
    page.open(url + "#steps=830-849").hover(0.025, 0.5)
    assert "Slowest over steps 828–835" in page.text("#step")
    assert page.text("#regions-title .tag") == "at least"


def test_names_stay_text(page, url):
    page.open(url + "#region=1&step=3&rank=3")
    assert page.text("#series-name") == r"<img src=x onerror=alert(1)>\xff"
    assert page.browser.execute_script("return document.images.length") == 1  # The logo.


def test_keys_pan_zoom_select_and_group(page, url):
    page.open(url + "#steps=100-199&ranks=64-191&step=150&rank=100")
    assert page.press(Keys.RIGHT).link()["steps"] == "120-219"
    assert page.press(".").link()["steps"] == "135-184"
    assert page.press(Keys.SHIFT, Keys.DOWN).link()["rank"] == "101"
    assert page.press("h").link()["hosts"] == "2-5"
    assert page.press("]").link()["region"] == "0"
    assert page.press("s", "s", "0", Keys.ESCAPE).link() == {"region": "0", "show": "stalls", "by": "host"}
    assert page.press("?").find("#help").is_displayed()


def test_the_mouse_pans_and_zooms(page, url):
    page.open(url + "#steps=100-119&ranks=0-19")
    page.mouse_at(0.25, 0.25, page.mouse_at(0.75, 0.75).click_and_hold()).release().perform()
    assert page.settle().link() == {"steps": "110-129", "ranks": "10-29"}
    boxing = page.mouse_at(0.27, 0.27).key_down(Keys.SHIFT).click_and_hold()
    page.mouse_at(0.73, 0.48, boxing).release().key_up(Keys.SHIFT).perform()
    assert page.settle().link() == {"steps": "115-124", "ranks": "15-19"}
    ActionChains(page.browser).scroll_from_origin(ScrollOrigin.from_element(page.find("#timeline")), 0, 231).perform()
    page.wait_for(lambda: page.link()["steps"] != "115-124")
    first, last = map(int, page.link()["steps"].split("-"))
    assert (last - first, page.link()["ranks"]) == (19, "15-19")


def test_a_link_and_the_back_button_restore_a_view(page, url):
    page.open(url).press("n", "h")
    fields, shown, address = page.link(), page.text("body"), page.browser.current_url
    assert page.open(address).text("body") == shown
    assert page.press("0").link() != fields
    page.browser.back()
    page.wait_for(lambda: page.text("body") == shown)


def test_a_link_beyond_the_trace_says_so_and_shows_no_other_steps(page, url):
    page.open(url + "#region=9&steps=5000-5009&ranks=9-2&step=99999&rank=x")
    assert page.text("#series-name") == "Total work"
    assert page.link() == {"region": "9", "steps": "5000-5009", "ranks": "9-2", "step": "99999", "rank": "x"}
    assert "region=9, steps=5000-5009, ranks=9-2, step=99999, rank=x" in page.text("#notice")
    assert "steps 800–891" in page.open(url + "#steps=800-2000").text("#regions-title")


@pytest.mark.parametrize("name, where, expected", [
    ("tiny", "#fidelity", "All are exact"),
    ("all_gap", "#run-facts", "10 in gaps"),
    ("empty", "#run-facts", "0 steps"),
    ("crashed", "#run-facts", "25 steps (20 cut by the clock) in more than 20 s"),
])
def test_odd_traces_survive_every_key(laggard, page, samples, name, where, expected):
    with serving(laggard, "view", samples / f"{name}.lag") as viewer:
        assert expected in page.open(viewer.url).text(where)
        for key in [*"+-.,><0z][npshsdfsaoooo", Keys.LEFT, Keys.DOWN, Keys.SHIFT + Keys.RIGHT]:
            assert not page.press(key).find("#problem").is_displayed()
        page.hover(0.5, 0.5)


def test_a_box_stops_at_the_edge_and_escape_cancels_it(page, url):
    def box(across):
        pressed = page.mouse_at(0.52, 0.02).key_down(Keys.SHIFT).click_and_hold()
        return page.mouse_at(across, 0.98, pressed).key_up(Keys.SHIFT)

    page.open(url + "#steps=100-119&ranks=0-19&step=101&rank=1")
    box(0.9).send_keys(Keys.ESCAPE).release().perform()
    assert page.settle().link() == {"steps": "100-119", "ranks": "0-19", "step": "101", "rank": "1"}
    box(1.2).release().perform()
    assert page.settle().link()["steps"] == "110-119"


def test_zooming_all_the_way_in_leaves_one_labelled_cell(page, url):
    page.open(url + "#step=17&rank=5").press(*"+" * 14)
    assert page.link() == {"steps": "17-17", "ranks": "5-5", "step": "17", "rank": "5"}
    page.open(page.browser.current_url)
    assert "over step 17" in page.text("#regions-title")
    assert page.brightness(0.1, 0.1) == page.brightness(0.9, 0.9) > 200
    assert all("rank 5 on host0, step 17" in page.hover(share, share) for share in (0.02, 0.98))
    assert {"17", "5"} <= page.labels("#heatmap")


def test_back_right_after_the_first_action_stays_on_the_page(page, url):
    page.open(url).press("]").browser.back()
    page.wait_for(lambda: page.text("#series-name") == "Total work")


def test_links_take_names_and_open_ranges(page, url):
    page.open(url + "#region=halo&steps=100-")
    assert page.text("#series-name") == "halo" and "steps 100–891" in page.text("#regions-title")
    assert not page.shown_text("#notice")


def test_the_episodes_stay_in_place_when_one_is_chosen(page, url):
    place = page.open(url).find("#episodes .entry").rect
    assert page.click("#episodes .entry").find("#episodes .entry").rect == place


def test_the_keyboard_shows_a_value_and_keeps_its_place(page, url):
    assert "ms, exact" in page.open(url + "#step=17&rank=1").press(Keys.SHIFT, Keys.UP).text("#selected")
    page.open(url + "#steps=0-9").find("#regions [data-key='1']").send_keys(Keys.RIGHT)
    assert page.settle().browser.switch_to.active_element.get_attribute("data-key") == "1"


def test_the_chosen_region_is_scrolled_into_view(laggard, page):
    laggard("simulate", "--ranks", 4, "--steps", 4, "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        assert page.open(viewer.url).press("[").is_whole("#regions [aria-pressed=true]")


def test_long_names_and_a_small_window_hide_no_figure(page, coupled):
    with page.sized(1100, 800):
        page.open(coupled + "#region=1&step=3&rank=3")
        assert page.is_whole("#run-state") and page.is_whole("#run-facts")
        for entry in ("#regions [data-key='1']", "#profile [data-key='1']"):
            page.each(entry, "node.scrollIntoView()")
            assert page.text(f"{entry} .name").endswith("on_refined_faces")
            assert page.is_whole(f"{entry} .name") and page.is_whole(f"{entry} .value")


@pytest.mark.parametrize("typed, fields", [
    ("rank 100", {"rank": "100", "ranks": "68-131"}),
    ("host3", {"rank": "96", "who": "host"}),
    ("ice", {"rank": "192", "who": "group"}),
    ("step 500", {"step": "500"}),
    ("steps 31-989", {"steps": "31-989"}),
    ("mixing", {"region": "2"}),
    ("rank 100 on host3, step 500", {"rank": "100", "step": "500"}),
    ("Rank 7 in steps 100–299", {"rank": "7", "steps": "100-299"}),
    ("ranks 1,2", {"mark": "1,2", "ranks": "1-2"}),
    ("ranks 100,200", {"mark": "100,200"}),
    ("ranks 98-101, 126 and 135", {"mark": "98-101,126,135", "ranks": "98-135"}),
])
def test_typing_goes_there(page, coupled, typed, fields):
    page.open(coupled).press("g").browser.switch_to.active_element.send_keys(typed, Keys.ENTER)
    assert page.settle().link().items() >= fields.items()


def test_the_pages_own_words_lead_back_and_are_marked(page, url):
    def go(text):
        page.open(url).find("#goto").send_keys(text, Keys.ENTER)
        page.wait_for(page.link)
        return page.settle().link()

    assert go("rank 1,500, step 300").items() >= {"rank": "1500", "step": "300"}.items()
    time = min(label for label in page.open(url + "#steps=500-509").labels("#heatmap") if ":" in label)
    assert go(time)["step"] == "500" and time == "8:20.000"
    assert max(abs(across - 0.505) for across, _ in page.marked_places()) < 0.02
    assert go("rank 1,000")["rank"] == "1000"
    assert max(abs(down - 0.508) for _, down in page.marked_places()) < 0.03


def test_slowness_keeps_the_rank_that_was_chosen_in_view(page, url):
    page.open(url + "#order=slowness&region=1").press("n")
    assert page.link().items() >= {"rank": "1500", "ranks": "1468-1531"}.items()
    page.open(url + "#order=slowness&region=0&steps=0-19&rows=0-19&step=5&rank=0").click("#regions [data-key='2']")
    first, last = map(int, page.link()["rows"].split("-"))
    assert last - first == 19 and first > RANKS - 100  # It works longest, so it waits least.
    assert any("rank 0 " in text for text in page.tooltips("#heatmap", [(0.9, (row + 0.5) / 20) for row in range(20)]))


def test_a_small_screen_shows_the_findings(page, coupled):
    with page.sized(1280, 720):
        page.open(coupled)
        assert page.is_whole(".finding:first-of-type") and page.is_whole("#minimap")


def test_choosing_stalls_shows_them_and_their_region_comes_first(laggard, page, samples):
    with serving(laggard, "view", samples / "stalling.lag") as viewer:
        page.open(viewer.url).click("#episodes .entry")
        assert page.text("#profile .name") == "part39" and f"in step {page.link()['step']}" in page.text("#profile h2")
        assert duration(page.text("#profile .value")) == pytest.approx(390e6, rel=0.05)
        [report] = laggard.json("report", samples / "stalling.lag")
        place = [finding["kind"] for finding in report["findings"]].index("stalls")
        assert page.open(viewer.url).click(f".finding[data-key='{place}']").link()["show"] == "stalls"


def test_typing_a_time_goes_to_its_step(laggard, samples, page, url):
    page.open(url).find("#goto").send_keys("2:05", Keys.ENTER)
    page.wait_for(lambda: "Slowest in step 125" in page.text("#step"))
    assert "at 2:05.000" in page.text("#step")
    assert "2:05.000" in laggard("windows", samples / "eventful.lag", "--steps", 125).stdout


def test_regions_are_a_tree_that_can_be_searched(page, coupled):
    page.open(coupled).find("#find").send_keys("upwind")
    names = page.settle().texts("#regions .name")
    assert names[:2] == ["Total work", "step"] and "upwind" in names[2] and len(names) == 3
    assert page.find("#regions [data-key='1'] .name").rect["x"] > page.find("#regions [data-key='0'] .name").rect["x"]


def test_slowness_gathers_a_scattered_set_into_one_band(page, coupled):
    page.open(coupled + "#region=1&steps=0-19&order=slowness&rows=0-47")
    ranks = [int(page.hover(0.5, (lane + 0.5) / 48).split("rank ")[1].split()[0]) for lane in (0, 11, 23, 24, 47)]
    assert [rank % 8 == 3 for rank in ranks] == [True, True, True, False, False]
    assert {"ocean", "ice"} <= page.open(coupled + "#order=group").labels("#heatmap")


def test_gaps_are_listed(page, url):
    assert "steps 640–699" in page.open(url).text("#gaps") and "ring was full" in page.text("#gaps")
    assert "Gap at steps 640–699" in page.click("#gaps .entry").text("#step")


def test_a_crashed_run_says_where_its_processes_were(laggard, page, samples):
    with serving(laggard, "view", samples / "crashed.lag") as viewer:
        assert "rank 2 died in dynamics" in page.open(viewer.url).text("#whereabouts .entry")
        assert page.click("#whereabouts .entry").link()["rank"] == "2"
        assert "Slowest in tick" in page.text("#step")


def test_a_links_region_stays_in_sight_when_the_list_is_sorted(laggard, page):
    laggard("simulate", "--ranks", 16, "--steps", 4, "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        for region in (0, 10, 20, 30):
            assert page.open(f"{viewer.url}#region={region}").is_whole("#regions [aria-pressed=true]")


def test_a_name_that_opens_a_finding_keeps_its_case(page, coupled):
    styles = page.open(coupled).each(".finding .below", "getComputedStyle(node, '::first-letter').textTransform")
    assert set(styles) == {"none"}


@pytest.mark.parametrize("typed, offered", [
    ("step 1e2", ["step 100"]), ("steps 1e2 to 2.5e2", ["steps 100–250"]), ("step 12.", ["step 12"]),
    ("step 1e9", []), ("step 1.5", []), ("step 12k", []), ("rank 3, step 1x", []),
])
def test_a_typed_number_is_read_whole_or_not_at_all(page, coupled, typed, offered):
    page.open(coupled).find("#goto").send_keys(typed)
    assert page.texts("#destinations [role=option]") == offered


def test_a_command_in_a_note_is_shown_as_one(laggard, page, samples):
    with serving(laggard, "view", samples / "ending.lag") as viewer:
        assert "`" not in page.open(viewer.url).text("#answer") and "laggard info" in page.texts("#answer code")


def test_a_narrow_window_cuts_no_caption(page, url):
    with page.sized(1024, 768):
        page.open(url + "#region=0&step=300&rank=1500")
        for part in ("series-name", "lengths-title", "timeline-title", "heat-title", "process-title", "scale",
                     "balance", "selected", "fidelity"):
            assert page.is_whole(f"#{part}"), part


def test_two_traces_say_all_that_the_budget_and_the_gaps_took(laggard, page, samples):
    traces = samples / "rungs.lag", samples / "eventful.lag"
    printed = " ".join(laggard("diff", *traces).stdout.split())
    with serving(laggard, "view", *traces) as viewer, page.sized(1024, 768):
        notes = page.open(viewer.url).texts("#verdict .dim")
        assert any("in a gap" in note for note in notes) and all(note in printed for note in notes)
        assert "The budget kept" in page.text("#fidelity-a") and page.is_whole("#fidelity-a")
        assert page.each(".fidelity", "node.scrollHeight - node.clientHeight") == [0, 0]
        assert "Stall of +" in page.hover((STALL_STEP + 0.5) / STEPS, (STALL_RANK + 0.5) / RANKS, "#heatmap-b")
