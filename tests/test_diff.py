"""`diff` with several runs on a side, with a limit, and between sizes."""
import numpy as np
import pytest


def run(laggard, name, solve_ms, output_ms=1, ranks=4, steps=20):
    np.save(laggard.folder / "in.npy", np.tile(np.int64([solve_ms * 1e6, output_ms * 1e6]), (steps, ranks, 1)))
    laggard("replay", "in.npy", "--out", name + ".lag", "--region-names", "solve,output")
    return name + ".lag"


@pytest.fixture(scope="module")
def runs(module_laggard):
    """By the milliseconds of a step."""
    made = {ms: run(module_laggard, str(ms), ms - 1) for ms in (96, 100, 104, 107, 128, 132)}
    return lambda *wanted: [made[ms] for ms in wanted]


def test_a_change_within_the_spread_of_the_runs_is_none(module_laggard, runs):
    assert module_laggard.json("diff", *runs(100, 107))[0]["verdict"] == "slower"
    words = ["diff", *runs(96, 104, 100), "--vs", *runs(107)]
    [answer] = module_laggard.json(*words)
    assert (answer["verdict"], answer["a"]["trace"]) == ("same", "100.lag")
    assert [of["ns"] for of in answer["a"]["runs"]] == [20 * 96e6, 20 * 104e6, 20 * 100e6]
    assert "may be chance" in module_laggard(*words, "--fail-over", "5%").stderr


def test_only_a_sure_slowdown_over_the_limit_fails(module_laggard, runs):
    old, new = runs(96, 100, 104), runs(128, 132)
    assert "B is slower" in module_laggard("diff", *old, "--vs", *new, "--fail-over", "5%", status=3).stdout
    module_laggard("diff", *old, "--vs", *new, "--fail-over", "40%")
    assert "B is faster" in module_laggard("diff", *new, "--vs", *old, "--fail-over", "5%").stdout
    module_laggard("diff", *runs(100, 107), "--fail-over", "5%", status=3)
    module_laggard("diff", *runs(100, 104), "--fail-over", "5%")


def test_one_disturbed_run_does_not_blind_the_limit(module_laggard, runs):
    quiet = [*runs(100), run(module_laggard, "99", 98), run(module_laggard, "101", 100)]
    disturbed, slower, alike = (run(module_laggard, f"new{ms}", ms - 1) for ms in (150, 110, 100))
    for words in [*quiet, disturbed, "--vs", slower], [*quiet, "--vs", disturbed, slower]:
        said = " ".join(module_laggard("diff", *words, "--fail-over", "5%", status=3).stdout.split())
        assert "(+10%)" in said and f"{disturbed} took" in said and "is left out" in said
    [answer] = module_laggard.json("diff", *quiet, "--vs", alike, disturbed, "--fail-over", "5%")
    assert (answer["verdict"], [of["left_out"] for of in answer["b"]["runs"]]) == ("same", [False, True])


def test_sides_must_be_clear_and_alike(module_laggard, runs):
    assert "--vs" in module_laggard("diff", *runs(96, 100, 104), status=2).stderr
    assert "OTHER" in module_laggard("diff", *runs(96), status=2).stderr
    wide = run(module_laggard, "wide", 99, ranks=8)
    assert "of one size" in module_laggard("diff", *runs(96), wide, "--vs", *runs(100), status=1).stderr


def test_a_run_counts_once(module_laggard, runs):
    assert "given twice" in module_laggard("diff", *runs(96, 128), "--vs", *runs(128), status=1).stderr


def test_a_run_that_did_not_finish_passes_no_limit(module_laggard, runs):
    whole = (module_laggard.folder / "100.lag").read_bytes()
    (module_laggard.folder / "cut.lag").write_bytes(whole[:-1])
    assert "needs finished runs" in module_laggard("diff", *runs(96), "cut.lag", "--fail-over", "5%", status=1).stderr


def test_a_run_with_fewer_steps_passes_no_limit(module_laggard, runs):
    half = run(module_laggard, "half", 149, steps=10)
    assert "10 against 20" in " ".join(module_laggard("diff", *runs(96, 100), "--vs", half).stdout.split())
    for words in [*runs(100), half], [*runs(96, 100, 104), "--vs", half]:
        assert "has 10 steps against 20" in module_laggard("diff", *words, "--fail-over", "5%", status=1).stderr
        module_laggard("diff", *words, "--fail-over", "5%", "--steps", "0-9", status=3)


def test_what_did_not_scale_comes_first(laggard):
    def scaling(*words):
        found = laggard.json("diff", *words)[0]["scaling"]
        return found["kind"], [(of["name"], of["efficiency"]) for of in found["regions"]]

    small, strong, weak = run(laggard, "s", 80, 8), run(laggard, "t", 20, 8, 16), run(laggard, "w", 80, 16, 16)
    assert scaling(small, strong) == scaling(strong, small) == ("strong", [("output", 0.25), ("solve", 1)])
    assert scaling(small, weak) == ("weak", [("output", 0.5), ("solve", 1)])
    assert scaling(small, weak, "--scaling", "strong") == ("strong", [("solve", 0.25), ("output", 0.125)])
    assert scaling(run(laggard, "u", 40, 60), run(laggard, "v", 10, 60, 16))[0] == "strong"
    text = laggard("diff", small, strong).stdout
    assert text.index("output") < text.index("solve")
