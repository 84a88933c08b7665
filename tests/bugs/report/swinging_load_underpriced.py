#!/usr/bin/python3
"""A load that moves quickly is priced at a quarter of its cost, with no range, and the rest is "no pattern".

Trigger: a band of 16 heavy ranks of 512 that swings three times in 400 steps, up to 9 ranks a step. In the control
it swings once.
"""

from lib.views import CONTROL, main, replay, report


def check():
    import numpy as np

    even = np.array([40e6, 20e6]) * (1 + 0.03 * np.random.default_rng(1).standard_normal((400, 512, 2)))
    work = even.copy()
    for step in range(400):
        middle = int(256 + 200 * np.sin(step / 400 * 2 * np.pi * (1 if CONTROL else 3)))
        work[step, middle - 8:middle + 8, 0] *= 2.2
    true = (work.sum(2).max(1) - even.sum(2).max(1) - (work - even).sum(2).mean(1)).sum() / 1e9
    found = report(replay("t.lag", work))
    print(*(of["text"] for of in found["findings"]), sep="\n")
    most = sum(of["most_ns"] for of in found["findings"]) / 1e9
    return (
        most > 0.7 * true,
        f"savings of about {true:.1f} s of {found['wall_ns'] / 1e9:.1f} s",
        f"at most {most:.1f} s, and {found['unexplained_ns'] / 1e9:.1f} s with no pattern",
    )


main(check)
