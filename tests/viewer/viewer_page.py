"""Starts `laggard view` and drives its page in Chromium or Firefox. bench/viewer.py uses this too."""

import os
import re
import shutil
import signal
import subprocess
from collections import namedtuple
from contextlib import contextmanager
from pathlib import Path

from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service as ChromiumService
from selenium.webdriver.common.by import By
from selenium.webdriver.firefox.service import Service as FirefoxService
from selenium.webdriver.support.ui import WebDriverWait

PATIENCE_S = 120
# Of eventful.lag: see viewer_traces.cc.
STEPS, RANKS, STALL_STEP, STALL_RANK = 892, 2048, 300, 1500
# Around the heat map's cells: see viewer/page/plot.js.
LEFT, RIGHT, TOP, BOTTOM = 76, 2, 6, 32
NS_OF_UNIT = {"ns": 1, "µs": 1e3, "ms": 1e6, "s": 1e9, "h": 3.6e12}
RECORD_HEADER_BYTES = 56

Record = namedtuple("Record", "manifest body end")


def records(trace):
    """Where the parts of each record lie."""
    found = []
    for match in re.finditer(b"LAGREC", trace):
        manifest = match.start() + RECORD_HEADER_BYTES
        sizes = [int.from_bytes(trace[match.start() + at:match.start() + at + 4], "little") for at in (16, 20)]
        found.append(Record(manifest, manifest + sizes[0], manifest + sum(sizes)))
    return found


def durations(text):
    return [float(number) * NS_OF_UNIT[unit] for number, unit in re.findall(r"([\d.]+) (ns|µs|ms|s|h)\b", text)]


def duration(text):
    return durations(text)[0] if text != "0" else 0


@contextmanager
def serving(*command):
    """Yields the viewer's process, with the page's address as its `url`."""
    with subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, text=True) as process:
        try:
            process.url = process.stdout.readline().strip()
            assert process.url, "the viewer did not start"
            yield process
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 0


def start_chromium():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-dev-shm-usage", "disable-component-update",
                 "disable-background-networking", "window-size=1500,1000",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=ChromiumService(shutil.which("chromedriver")), options=options)


def start_firefox(geckodriver, log):
    """What the console says goes to the file `log`."""
    options = webdriver.FirefoxOptions()
    options.binary_location = shutil.which("firefox-esr")
    for flag in ("-headless", "--width=1500", "--height=1000"):
        options.add_argument(flag)
    options.set_preference("devtools.console.stdout.content", True)
    options.set_preference("network.dns.disabled", True)
    browser = webdriver.Firefox(service=FirefoxService(str(geckodriver), log_path=str(log)), options=options)
    browser.log = Path(log)
    return browser


class Page:
    def __init__(self, browser):
        self.browser = browser

    def visit(self, url):
        """A slow server never catches up with a live run, so its page need not come to rest."""
        self.browser.get("about:blank")
        self.browser.get(url)
        return self

    def open(self, url):
        return self.visit(url).settle()

    def wait_for(self, condition):
        return WebDriverWait(self.browser, PATIENCE_S, poll_frequency=0.02).until(lambda _: condition())

    def settle(self):
        """Waits out a drawing first, since Firefox holds mouse moves back until then."""
        script = "requestAnimationFrame(() => arguments[0](document.body.ariaBusy))"
        self.wait_for(lambda: self.browser.execute_async_script(script) == "false")
        return self

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def text(self, selector):
        return self.browser.execute_script("return document.querySelector(arguments[0]).innerText", selector)

    def each(self, selector, expression):
        return self.browser.execute_script(
            f"return [...document.querySelectorAll(arguments[0])].map((node) => {expression})", selector)

    def texts(self, selector):
        return self.each(selector, "node.innerText")

    def titles(self, selector):
        return self.each(selector, "node.title")

    def shown_text(self, selector):
        return "".join(self.each(selector, "node.checkVisibility() ? node.innerText : ''"))

    def is_stale(self, selector):
        return "stale" in self.find(selector).get_attribute("class")

    def is_whole(self, selector):
        """Whether nothing cuts it off or covers it."""
        return self.each(selector, """{
            const {left, right, top, bottom} = node.getBoundingClientRect();
            const on = (x, y) => node.contains(document.elementFromPoint(x, y));
            const [x, y] = [(left + right) / 2, (top + bottom) / 2];
            return node.scrollWidth <= node.clientWidth + 1 && on(right - 2, y) && on(x, top + 2) && on(x, bottom - 2);
        }""") == [True]

    def is_blank(self, canvas):
        """Whether a chart has neither labels nor anything drawn down its middle."""
        return not self.labels(canvas) and self.each(canvas, f"""new Set(new Uint32Array(node.getContext('2d')
            .getImageData(node.width / 2, {TOP + 1}, 1, node.height - {2 * TOP + 2}).data.buffer)).size""") == [1]

    def labels(self, canvas):
        """The texts that a chart draws."""
        return set(self.browser.execute_async_script("""
            const [selector, answer] = arguments, pen = document.querySelector(selector).getContext("2d"), texts = [];
            pen.fillText = (text) => texts.push(text);
            pen.canvas.dispatchEvent(new Event("pointerleave"));
            requestAnimationFrame(() => delete pen.fillText && answer(texts));""", canvas))

    def texts_at_each_drawing(self, view, selectors):
        """Goes to a view, and notes those parts' texts until it has settled. A dimmed part has none."""
        return self.browser.execute_async_script("""
            const [view, selectors, answer] = arguments, drawings = [];
            const note = () => {
              const parts = selectors.map((selector) => document.querySelector(selector));
              drawings.push(parts.map((part) => part.matches(".stale") ? "" : part.innerText));
              if (document.body.ariaBusy === "true") requestAnimationFrame(note);
              else answer(drawings);
            };
            addEventListener("hashchange", () => requestAnimationFrame(note), {once: true});
            location.hash = view;""", view, selectors)

    @contextmanager
    def sized(self, width, height):
        before = self.browser.get_window_size()
        self.browser.set_window_size(width, height)
        try:
            yield
        finally:
            self.browser.set_window_size(**before)

    def click(self, selector):
        self.find(selector).click()
        return self.settle()

    def press(self, *keys):
        self.find("body").send_keys(*keys)
        return self.settle()

    def link(self):
        """The fields of the address, once it has caught up with the view."""
        self.browser.execute_async_script("setTimeout(arguments[0], 200)")
        fragment = self.browser.current_url.partition("#")[2]
        return dict(field.split("=") for field in fragment.split("&") if field)

    def place(self, across, down, canvas="#heatmap"):
        """The page's coordinates of a point of a chart, given as shares of its width and height."""
        box = self.find(canvas).rect
        bottom = BOTTOM if "heatmap" in canvas else TOP
        return (round(box["x"] + LEFT + across * (box["width"] - LEFT - RIGHT)),
                round(box["y"] + TOP + down * (box["height"] - TOP - bottom)))

    def mouse_at(self, across, down, actions=None, canvas="#heatmap"):
        actions = actions or ActionChains(self.browser, duration=0)
        actions.w3c_actions.pointer_action.move_to_location(*self.place(across, down, canvas))
        actions.w3c_actions.key_action.pause()
        return actions

    def hover(self, across, down, canvas="#heatmap"):
        # By way of a corner: Firefox's driver skips a move to where its last one ended, even after a click.
        self.mouse_at(across, down, self.mouse_at(0, 0, canvas=canvas), canvas).perform()
        return self.settle().text("#tooltip")

    def tooltips(self, canvas, shares):
        """As hover() gives them, for many points at once."""
        return self.browser.execute_async_script("""
            const [selector, points, answer] = arguments, texts = [];
            const point = (type, [clientX, clientY]) =>
              document.querySelector(selector).dispatchEvent(new PointerEvent(type, {clientX, clientY}));
            (async () => {
              for (const place of points) {
                point("pointermove", place);
                await new Promise(requestAnimationFrame);
                if (!tooltip.hidden) texts.push(tooltip.innerText);
              }
              point("pointerleave", [0, 0]);
              answer(texts);
            })();""", canvas, [self.place(*share, canvas) for share in shares])

    def colour(self, across, down, canvas="#heatmap"):
        """Red, green and blue at that point of a chart."""
        box = self.find(canvas).rect
        x, y = self.place(across, down, canvas)
        return tuple(self.browser.execute_script(
            "const [node, x, y] = arguments; return [...node.getContext('2d').getImageData(x, y, 1, 1).data]",
            self.find(canvas), x - box["x"], y - box["y"])[:3])

    def marked_places(self):
        """The heat map's pixels that have the selection's blue, as shares of its width and height."""
        return self.each("#heatmap", f"""{{
            const [width, height] = [node.width - {LEFT + RIGHT}, node.height - {TOP + BOTTOM}], places = [];
            const {{data}} = node.getContext("2d").getImageData({LEFT}, {TOP}, width, height);
            for (let i = 0; i < width * height; i++) {{
              const [red, green, blue] = data.subarray(4 * i);
              if (red + 40 < green && green < blue) places.push([(i % width) / width, i / width / height]);
            }}
            return places;
        }}""")[0]

    def brightness(self, across, down):
        return sum(self.colour(across, down))

    def requests_during(self, seconds, pattern):
        return self.browser.execute_async_script("""
            const [seconds, pattern, answer] = arguments;
            performance.clearResourceTimings();
            const asked = () => performance.getEntriesByType("resource").filter(({name}) => name.match(pattern));
            setTimeout(() => answer(asked().length), 1000 * seconds);""", seconds, pattern)

    def errors(self):
        """The page's own errors since the last call. A request that failed is not one."""
        if self.browser.name != "firefox":
            return [entry["message"] for entry in self.browser.get_log("browser") if entry["source"] != "network"]
        lines = self.browser.log.read_text(errors="replace").splitlines()
        self.browser.log.write_text("")
        return [line for line in lines if "JavaScript error: http://127.0.0.1" in line]
