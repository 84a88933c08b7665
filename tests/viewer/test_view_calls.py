"""The viewer's panel of call sites and partners."""

import numpy as np

from viewer_page import serving


def test_the_page_says_whom_the_selected_rank_waits_for(laggard, page, url):
    assert page.open(url).text("#calls") == ""

    np.save(laggard.folder / "times.npy", np.random.default_rng(0).integers(10**6, 10**7, (50, 6, 2)))
    np.save(laggard.folder / "near.npy", (np.arange(6)[:, None] + 2) % 6)
    laggard("replay", "times.npy", "--region-names", "solve,<b>halo", "--wait-regions", "<b>halo",
            "--neighbours", "<b>halo=near.npy", "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        text = page.open(viewer.url + "#step=3&rank=1").text("#calls")
        assert "<b>halo" in text and "waits for: 3" in text
        assert "waits for: all" in page.open(viewer.url).text("#calls")
