"""Several traces are read as one, though their ranks, hosts and regions differ."""
import numpy as np
import pytest

STEPS = 80


def job(laggard, name, hosts="abcd", per_host=4, slow="", heavy=(), stall=None, label=0, regions=("solve", "ice"),
        loaded=(), heavier=()):
    """Each region takes 10 ms, and a barrier follows. `slow` hosts and `loaded` ranks take 50% longer in all work.
    In solve, `heavy` ranks take 50% longer, and `heavier` ones three times as long."""
    of_rank = [host for host in hosts for _ in range(per_host)]
    ms = np.random.default_rng(list(name.encode())).normal(10, 0.05, (STEPS, len(of_rank), len(regions)))
    ms[:, [host in slow for host in of_rank]] *= 1.5
    ms[:, list(heavy), regions.index("solve")] *= 1.5
    ms[:, list(heavier), regions.index("solve")] *= 3
    ms[:, list(loaded)] *= 1.5
    if stall:
        ms[stall[0], stall[1], 0] += stall[2]
    waits = ms.sum(2).max(1, keepdims=True) - ms.sum(2) + 0.1
    rows = [f"{label + step},{rank},{region},{time:.4f},node-{host}"
            for step in range(STEPS) for rank, host in enumerate(of_rank)
            for region, time in zip([*regions, "MPI_Barrier"], [*ms[step, rank], waits[step, rank]])]
    (laggard.folder / "in.csv").write_text("\n".join(["step,rank,region,time_ms,host", *rows, ""]))
    laggard("replay", "in.csv", "--out", name + ".lag")
    return name + ".lag"


@pytest.fixture(scope="module")
def five(module_laggard):
    """node-b is slow in all but the third. The second job repeats 20 steps of the first."""
    return [job(module_laggard, "1", "abcd", slow="b"),
            job(module_laggard, "2", "cdeb", slow="b", label=60),
            job(module_laggard, "3", "abef", label=140, stall=(30, 9, 12)),
            job(module_laggard, "4", "bacdef", per_host=8, slow="b", label=220, regions=("land", "ice", "solve")),
            job(module_laggard, "5", "efba", slow="b", label=300, stall=(7, 2, 25))]


def test_a_slow_host_is_one_finding_wherever_it_is_placed(module_laggard, five):
    [answer] = module_laggard.json("report", *five)
    alone = [module_laggard.json("report", name)[0] for name in five]
    [found] = answer["findings"]
    assert set(found) >= set(alone[0]["findings"][0])
    assert (found["host"], found["follows"], found["nature"]) == ("node-b", "host", "slower")
    assert (found["first_step"], found["steps"], found["touched_steps"]) == (0, 400, 320)
    assert [(of["job"], of["ranks"][0]) for of in found["jobs"]] == [(1, 4), (2, 12), (4, 0), (5, 8)]
    assert found["ranks"] == list(range(16))
    assert found["lost_ns"] == pytest.approx(STEPS * (10 + 10 + 15 + 10) * 1e6, rel=0.05)
    assert [of["report"] for of in answer["jobs"]] == alone
    assert sum(part["ns"] for part in answer["account"]) == pytest.approx(answer["wall_ns"])
    assert [(of["host"], of["slow_in"], of["ran_in"]) for of in answer["slow_hosts"]] == [("node-b", [1, 2, 4, 5], 5)]
    assert "node-b 4 of 5 jobs" in " ".join(module_laggard("report", *five).stdout.split())
    assert module_laggard("report", *five, "--slow-hosts").stdout == "node-b\n"


def test_steps_that_were_done_twice_are_counted_by_their_labels(module_laggard, five):
    [answer] = module_laggard.json("report", *five)
    assert [of["redone_steps"] for of in answer["jobs"]] == [20, 0, 0, 0, 0]
    assert answer["redone_ns"] == pytest.approx(20 * 30e6, rel=0.02)
    assert answer["pause_ns"] is None


def test_work_that_follows_the_ranks_blames_no_host(laggard):
    jobs = job(laggard, "1", "abcd", slow="b"), job(laggard, "2", "bcda", slow="c")
    [answer] = laggard.json("report", *jobs)
    [found] = answer["findings"]
    assert (found["kind"], found["ranks"], found["host"]) == ("overloaded", [4, 5, 6, 7], None)
    assert (found["follows"], answer["slow_hosts"], answer["redone_steps"]) == ("ranks", [], None)
    assert laggard("report", *jobs, "--slow-hosts").stdout == "\n"


def test_other_causes_stay_apart_and_regions_are_matched_by_name(laggard):
    [answer] = laggard.json("report", job(laggard, "1", heavy=[9]), job(laggard, "2", heavy=[2]),
                            job(laggard, "3", "abcde", heavy=[2], regions=("ice", "solve")))
    assert [(of["ranks"], of["region"], of["first_step"], of["steps"]) for of in answer["findings"]] == [
        ([2], "solve", 80, 160), ([9], "solve", 0, 80)]
    assert answer["exclude"] == []


@pytest.mark.parametrize("second", [
    dict(hosts="bcdefgha", per_host=2, loaded=range(2, 6)), dict(hosts="abdcefgh", per_host=2, loaded=range(2, 6)),
    dict(hosts="adebcfgh", per_host=4, loaded=range(4, 12))], ids=["shifted", "one host kept", "another size"])
def test_heavy_ranks_that_fill_hosts_get_none_excluded(laggard, second):
    [answer] = laggard.json("report", job(laggard, "1", "abcdefgh", 2, loaded=range(2, 6)), job(laggard, "2", **second))
    assert ([of["follows"] for of in answer["findings"]], answer["slow_hosts"]) == (["ranks"], [])


def test_a_slow_host_is_told_from_equally_heavy_ranks(laggard):
    jobs = [job(laggard, hosts, hosts, 2, slow="b", loaded=range(10, 14))
            for hosts in ("abcdefgh", "bijklmno", "pqbrstuv")]
    [answer] = laggard.json("report", *jobs)
    [found] = answer["findings"]
    assert found["follows"] == "both" and "stays with node-b" in found["text"]
    assert [(of["host"], of["slow_in"], of["proven"]) for of in answer["slow_hosts"]] == [("node-b", [1, 2, 3], True)]


def test_a_slow_host_is_not_cleared_by_another_that_takes_its_ranks(laggard):
    jobs = [job(laggard, hosts, hosts, 2, slow="bc") for hosts in ("abcdefgh", "adbefcgh")]
    [answer] = laggard.json("report", *jobs)
    assert [of["follows"] for of in answer["findings"]] == ["host"]
    assert sorted(answer["exclude"]) == ["node-b", "node-c"]


def test_a_slow_host_with_one_rank_is_listed_and_a_heavy_rank_is_not(laggard):
    [answer] = laggard.json("report", *[job(laggard, name, "abcdefgh", 1, slow="b") for name in "12"])
    assert [(of["kind"], of["host"]) for of in answer["findings"]] == [("slow_host", "node-b")]
    assert answer["exclude"] == ["node-b"]
    assert laggard("report", job(laggard, "3", "abcdefgh", 1, heavy=[1]), "--slow-hosts").stdout == "\n"


def test_a_cause_that_one_job_tells_in_pieces_is_one_finding(laggard):
    [answer] = laggard.json("report", job(laggard, "1", heavy=[9], heavier=[2]), job(laggard, "2", heavy=[2, 9]))
    own = [of["report"]["findings"] for of in answer["jobs"]]
    assert list(map(len, own)) == [2, 1]
    [found] = answer["findings"]
    assert (found["ranks"], found["touched_steps"], found["when"]) == ([2, 9], 2 * STEPS, "in jobs 1-2")
    assert found["lost_ns"] == pytest.approx(sum(of["lost_ns"] for of in sum(own, [])))


def test_a_name_with_a_full_stop_stays_whole(laggard):
    jobs = [job(laggard, name, slow="b", regions=("Dr. Ice", "solve"), heavy=[*range(4), *range(8, 16)])
            for name in "12"]
    assert "in Dr. Ice throughout. It shows" in laggard.json("report", *jobs)[0]["findings"][0]["text"]


def test_a_run_counts_once(module_laggard, five):
    for reader in "report", "stragglers":
        assert '"./1.lag" is given twice' in module_laggard(reader, *five, "./1.lag", status=1).stderr


def test_stragglers_have_the_campaigns_steps(module_laggard, five):
    def listed(*flags):
        return [(of["job"], of["first_step"], of["ranks"]) for of in module_laggard.json("stragglers", *five, *flags)]

    assert listed() == [(5, 327, [2]), (3, 190, [9])]
    assert listed("--steps", "100-299") == listed("--ranks", "9,40") == listed("--steps", "label:170") == listed()[1:]
    assert listed("--steps", "last:100") == listed("--top", 1) == listed()[:1]
    assert listed("--regions", "land") == []
    assert module_laggard("stragglers", *five).stdout.splitlines()[1].split()[:4] == ["327", "5", "2", "node-e"]


@pytest.mark.parametrize("flags, complaint", [
    (["--steps", "400-"], "no step 400"), (["--regions", "solve,sea"], "no region 'sea'"),
    (["--ranks", "48"], "within 0-47"), (["--group", "air"], "no group"), (["absent.lag"], "absent.lag"),
    (["--steps", "0-9", "--regions", "land"], "none of these traces")])
def test_what_no_job_has_is_refused(module_laggard, five, flags, complaint):
    assert complaint in module_laggard("report", *five, *flags, status=1).stderr


def test_the_page_does_not_tell_where_the_files_lay(module_laggard, five):
    page = module_laggard("report", *[module_laggard.folder / name for name in five], "--html").stdout
    assert "--exclude=node-b" in page and "Where the time went" in page
    assert str(module_laggard.folder) not in page


def test_python_agrees(module_laggard, five, package):
    paths = [module_laggard.folder / name for name in five]
    campaign = package.Campaign(paths)
    assert (campaign.steps, campaign.first_steps) == (400, [0, 80, 160, 240, 320])
    assert [campaign.report()] == module_laggard.json("report", *paths)
    assert [campaign.report("last:100")] == module_laggard.json("report", *paths, "--steps", "300-")
    assert campaign.stragglers()[["job", "first_step"]].values.tolist() == [[5, 327], [3, 190]]
    assert campaign.stragglers("0-99").empty
    with pytest.raises(package.Error, match="no step 400"):
        campaign.report("400")


def test_ranks_that_stand_apart_in_one_job_and_by_degrees_in_the_next_are_one_finding(laggard):
    random = np.random.default_rng(1)
    cells = random.integers(9000, 11000, (1, 16)).repeat(60, 0)
    cells[:, 3] = 20000
    work = cells * 2e-6 * (1 + 0.01 * random.standard_normal(cells.shape))
    work[:, 9] *= 1.7
    for name, steps in ("1.lag", slice(40)), ("2.lag", slice(30, 60)):
        np.save(laggard.folder / "t.npy", np.stack([work, work.max(1, keepdims=True) - work + 1e-4], 2)[steps])
        np.save(laggard.folder / "cells.npy", cells[steps])
        laggard("replay", "t.npy", "--wait-regions", 1, "--counts", "cells=cells.npy", "--out", name)
    [answer] = laggard.json("report", "1.lag", "2.lag")
    alone = [of["report"]["findings"][0] for of in answer["jobs"]]
    assert not any("of the rest" in of["text"] for of in alone)
    found = answer["findings"][0]
    assert [(of["job"], of["ranks"]) for of in found["jobs"]] == [(1, [3, 9]), (2, [3, 9])]
    assert found["lost_ns"] == pytest.approx(sum(of["lost_ns"] for of in alone))
