#!/usr/bin/python3
"""The page joins a front's path across its wrap, so the line lies on ranks that the front was not on.

Trigger: a front that passes the last rank and starts again at the first. The control's run ends before that.
"""

from lib.views import CONTROL, browser, main, report, simulate, viewer

WATCH = """
window.joins = [];
for (const name of ["moveTo", "lineTo"]) {
  const own = Path2D.prototype[name];
  Path2D.prototype[name] = function (x, y) {
    if (name === "lineTo" && this.last && new Error().stack.includes("drawPath")) joins.push([...this.last, x, y]);
    this.last = [x, y];
    return own.call(this, x, y);
  };
}
"""


def check():
    trace = simulate("t.lag", f"--pattern front --ranks 4096 --seed 14 --steps {500 if CONTROL else 700}")
    print([(of["first_step"], of["ranks"]) for of in report(trace)["findings"][0]["path"]])
    with viewer(trace) as url, browser() as page:
        page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": WATCH})
        page.open(url + "#finding=0")
        joins = page.browser.execute_script("return joins")
        height = page.each("#heatmap", "node.clientHeight")[0]
    assert joins, "no path was drawn"
    climb = max(y0 - y1 for _, y0, _, y1 in joins) / height
    return (
        climb < 0.1,
        "a line that goes only towards higher ranks, as the front does",
        f"one that goes back by {max(climb, 0):.0%} of the picture",
    )


main(check)
