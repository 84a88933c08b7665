"""The page for several traces says what `report` does, and leads into each job."""

from viewer_page import serving


def test_the_page_has_the_reports_findings_and_links_to_their_jobs(laggard, page, samples):
    jobs = [samples / "coupled.lag"] * 2
    [answer] = laggard.json("report", *jobs)
    assert answer["findings"]
    with serving(laggard, "view", "--campaign", *jobs) as viewer:
        page.browser.get(viewer.url)
        page.wait_for(lambda: page.texts("#campaign p"))
        lines = page.texts("#campaign p")
        assert lines[0] == answer["headline"]
        for finding in answer["findings"]:
            assert finding["text"] + " Show in job 1 Show in job 2" in lines
        assert page.texts("#campaign td a") == ["coupled.lag"] * 2
        address = page.find("#campaign p a:last-child").get_attribute("href")
        own = answer["findings"][0]["jobs"][0]
        assert address == f"{viewer.url}2/#steps={own['first_step']}-{own['first_step'] + own['steps'] - 1}"
        assert page.open(address).text("#run-name") == "coupled.lag"
        page.browser.get("about:blank")
