"""The traces, viewers and browsers that the viewer's tests share."""

import subprocess

import pytest

from under_test import BUILD, LAGGARD, SOURCE
from viewer_page import Page, serving, start_chromium, start_firefox


@pytest.fixture(scope="session")
def samples(tmp_path_factory):
    folder = tmp_path_factory.mktemp("viewer")
    subprocess.run([BUILD / "viewer_traces", folder], check=True)
    return folder


@pytest.fixture(scope="session")
def url(samples):
    with serving(LAGGARD, "view", samples / "eventful.lag") as viewer:
        yield viewer.url


@pytest.fixture(scope="session")
def coupled(samples):
    with serving(LAGGARD, "view", samples / "coupled.lag") as viewer:
        yield viewer.url


# Each browser's tests go to one worker, so that it is started once.
@pytest.fixture(scope="session", params=[pytest.param(name, marks=pytest.mark.xdist_group(name))
                                         for name in ("chromium", "firefox")])
def browser(request, tmp_path_factory):
    if request.param == "chromium":
        started = start_chromium()
    else:
        driver = subprocess.check_output([SOURCE / "tests/viewer/geckodriver", BUILD], text=True).strip()
        started = start_firefox(driver, tmp_path_factory.mktemp("firefox") / "log")
    with started:
        yield started


@pytest.fixture
def page(browser):
    page = Page(browser)
    yield page
    errors = page.errors()
    browser.get("about:blank")
    assert errors == []
