"""`laggard view` over HTTP."""

import http.client
import json
import socket
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from viewer_page import STEPS


def fetch(url, method="GET", headers=None):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    connection.request(method, f"{parts.path}?{parts.query}", headers=headers or {})
    response = connection.getresponse()
    return response.status, response.read().decode()


def test_nothing_is_served_without_the_token(url):
    parts = urlsplit(url)
    for path in ("/", "/api/run", "/main.js", f"/{'0' * 32}/api/run", parts.path[:-2] + "/api/run"):
        assert fetch(f"http://{parts.netloc}{path}")[0] == 403
    assert fetch(url + "api/run")[0] == 200


def test_an_old_address_says_to_keep_the_view(url):
    assert "keep what follows the #" in fetch(f"http://{urlsplit(url).netloc}/{'0' * 32}/")[1]


def test_only_loopback_names_are_served(url):
    for host, status in (("localhost:9", 200), ("[::1]:9", 200), ("other.test", 403), ("localhost.test:9", 403)):
        assert fetch(url, headers={"Host": host})[0] == status


def test_it_listens_on_loopback_only(url):
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    listening = [fields[1] for fields in sockets if fields[3] == "0A"]
    port = f":{urlsplit(url).port:04X}"
    assert [address for address in listening if address.endswith(port)] == ["0100007F" + port]


@pytest.mark.parametrize("path, complaint", [
    (f"api/step?step={STEPS}", f"'step' must be a whole number from 0 to {STEPS - 1}"),
    ("api/step?step=-1", "'step' must be"),
    ("api/step?step=1&region=3", "'region' must be"),
    ("api/process?step=1", "'rank' must be"),
    ("api/timeline?first_step=0&columns=99999999&column_steps=1", "'columns' must be"),
    ("api/process?steps=9-2&rank=1", "'steps' must be a range"),
    ("api/timeline?first_step=0&columns=1&column_steps=0", "'column_steps' must be"),
    ("api/picture?first_step=0&columns=1&column_steps=1&first_lane=0&rows=1&row_lanes=1&source=x", "one of"),
])
def test_a_bad_request_is_explained(url, path, complaint):
    status, text = fetch(url + path)
    assert status == 400 and complaint in text


def test_other_paths_and_methods_are_refused(url):
    assert fetch(url + "absent.js")[0] == 404
    assert fetch(url, "DELETE")[0] == 405


def test_a_taken_port_is_named(laggard, samples):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = str(taken.getsockname()[1])
        result = laggard("view", samples / "tiny.lag", "--port", port, status=1)
    assert f"cannot listen on port {port}" in result.stderr


def test_the_list_at_the_cursor_is_that_of_the_command_line(laggard, url, samples):
    [printed] = laggard.json("slowest", samples / "eventful.lag", "--steps", 17, "--regions", "dynamics")
    served = json.loads(fetch(url + "api/step?step=17&region=0")[1])
    assert [served["ranks"], served["ns"]] == [printed["ranks"], printed["ns"]]


def test_the_report_is_that_of_the_command_line(laggard, url, samples):
    assert [json.loads(fetch(url + "api/report")[1])] == laggard.json("report", samples / "eventful.lag")
