#!/usr/bin/python3
"""Times `laggard view` in Chromium, from the user's action to the picture on screen.

    bench/viewer.py build/laggard TRACE.lag [--cores 0-7]

build/random_trace writes a trace of any shape, such as a million steps of 4 ranks.
"""

import argparse
import json
import random
import statistics
import sys
import time
from pathlib import Path
from typing import Any
from urllib.request import urlopen

sys.path.append(str(Path(__file__).parents[1] / "tests" / "viewer"))
from viewer_page import serving, start_chromium  # noqa: E402

# Moves to a view. Answers with the milliseconds until every chart of it is on screen, and until the heat
# map is refined. The second of two frames begins once the first is drawn.
VISIT = """
const [hash, answer] = arguments, start = performance.now();
const frame = () => new Promise(requestAnimationFrame);
const caption = () => document.getElementById("fidelity").textContent;
const until = async (condition) => {
  do await frame(); while (!condition());
  await frame();
  return performance.now() - start;
};
const drawn = () => caption() && !caption().includes("first look")
                    && !document.querySelector("#heatmap.stale, #timeline.stale, #lengths.stale");
const refined = () => !caption().includes("Decoding") && !document.querySelector("#profile.stale")
                      && !document.getElementById("profile").textContent.includes("Summing");
const go = async () => answer([await until(drawn), await until(refined)]);
if (hash === null || location.hash === "#" + hash) go();
else addEventListener("hashchange", go, {once: true}), location.hash = hash;
"""
NO_PICTURE_YET = "return !document.getElementById('fidelity').textContent"
NO_ANSWER_YET = "return document.getElementById('answer').textContent.includes('Working')"


def random_span(rng: random.Random, total: int) -> str:
    """Any zoom level is as likely as any other."""
    count = max(1, round(total ** rng.uniform(0.2, 1)))
    first = rng.randrange(total - count + 1)
    return f"{first}-{first + count - 1}"


def report(name: str, times_ms: list[float]) -> None:
    print(f"{name:44}median {statistics.median(times_ms):6.0f} ms   worst {max(times_ms):6.0f} ms")


def measure(browser: Any, url: str, moves: int, regions: int) -> None:
    run = json.load(urlopen(url + "api/run"))
    rng = random.Random(1)

    def visit(fragments: list[str]) -> tuple[list[float], list[float]]:
        times = [browser.execute_async_script(VISIT, fragment) for fragment in fragments]
        return [first for first, _ in times], [last for _, last in times]

    def random_view() -> str:
        return f"steps={random_span(rng, run['steps'])}&ranks={random_span(rng, run['ranks'])}"

    first, refined = visit([random_view() for _ in range(moves)])
    report("jump to a random view: drawn", first)
    report("jump to a random view: refined", refined)
    width = run["steps"] // 2
    visit([f"steps=0-{width}"])
    report("pan across half of the run: drawn", visit([f"steps={i * width // 10}-{i * width // 10 + width}"
                                                       for i in range(1, 10)])[0])
    steps = [rng.randrange(run["steps"]) for _ in range(10)]
    report("one window, all ranks, decoded", visit([f"steps={step}-{step}" for step in steps])[1])
    ranks = [rng.randrange(run["ranks"]) for _ in range(3)]
    report("one process against its peers, whole run", visit([f"rank={rank}" for rank in ranks])[1])
    first, refined = visit([f"region={i}" for i in range(regions)])
    report("another region, whole run: drawn", first)
    report("another region, whole run: refined", refined)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard")
    parser.add_argument("trace")
    parser.add_argument("--cores", default="0-7", help="for the server, as taskset takes them")
    parser.add_argument("--moves", type=int, default=60)
    parser.add_argument("--regions", type=int, default=3, help="how many to picture over the whole run")
    args = parser.parse_args()

    with start_chromium() as browser:
        browser.set_script_timeout(600)
        starts = []
        for attempt in range(5):
            browser.get("about:blank")
            start = time.monotonic()
            with serving("taskset", "-c", args.cores, args.laggard, "view", args.trace) as viewer:
                browser.get(viewer.url)
                while browser.execute_script(NO_PICTURE_YET):
                    time.sleep(0.01)
                starts.append(1000 * (time.monotonic() - start))
                if attempt < 4:
                    continue
                report("start of the program to the first picture", starts)
                while browser.execute_script(NO_ANSWER_YET):
                    time.sleep(0.01)
                report("start of the program to the answer", [1000 * (time.monotonic() - start)])
                browser.execute_async_script(VISIT, None)
                report("start of the program to every rank", [1000 * (time.monotonic() - start)])
                measure(browser, viewer.url, args.moves, args.regions)
                status = Path(f"/proc/{viewer.pid}/status").read_text()
                print("server's peak memory:", int(status.split("VmHWM:")[1].split()[0]) // 1024, "MiB")


if __name__ == "__main__":
    main()
