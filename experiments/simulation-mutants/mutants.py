"""Breaks one rule at a time in a copy of the source, and counts the seeds that notice.

    python3 experiments/simulation-mutants/mutants.py EMPTY_FOLDER [JOBS] [NAME...]
"""
import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BATCHES = (100, 900, 5000)

# The file under src, a piece of it, and what takes its place.
MUTANTS = {
    "fencing": ("store/replica.cc", "ask.epoch() < promise_ || ", ""),
    "adoption": ("store/proposer.cc", "!= chosen.records() + 1) continue;", "+ 1 > 0) continue;"),
    "highest-vote": ("store/proposer.cc", "vote().epoch() > voter", "vote().epoch() < voter"),
    "two-votes": ("store/proposer.cc", "!quorum.two(voted)", "!any_status(voted)"),
    "two-commits": ("store/proposer.cc", "quorum.two(holds).has_value()", "any_status(holds)"),
    "chain-check": ("store/replica.cc", "state_.vote().mark() == chosen_",
                    "state_.vote().mark().records() == chosen_.records()"),
    "write-back": ("store/log_reader.cc", "leads_to(*candidate_, status.state().committed())", "status.ready()"),
    "incarnations": ("store/quorum.cc", "agree(*a, *b) && ", ""),
    "recovery": ("store/store.cc", "(replica == nullptr || replica->recovered())", "true"),
    "both-peers": ("store/membership.cc", "confirmed(others_[0]) && confirmed", "confirmed(others_[0]) || confirmed"),
    "merged-promises": ("store/replica.cc",
                        "    promise_ = std::max(promise_, entry.state().promised());\n  must_match_.at(peer) = entry;",
                        "{}\n  must_match_.at(peer).emplace(entry).mutable_state()->clear_promised();"),
    "merged-votes": ("store/replica.cc", "must_match_.at(peer) = entry;",
                     "must_match_.at(peer).emplace(entry).mutable_state()->clear_vote();"),
    "log-sync": ("store/run_files.cc", "    disk_.sync(log_);\n    if", "    if"),
    "folder-sync": ("store/run_files.cc", "    if (offset == 0) disk_.sync(kRunsFolder);\n  }", "  }"),
    "state-sync": ("store/slot_file.cc", "  disk_.sync(path_);", ""),
    "sealing": ("agent/sealing.cc", "has_unsealed_ = !sources.empty();", "sources.clear();"),
    "mask": ("query/presence.cc", "ends_[rank] = departure.step;", "ends_[rank] = kNoEnd;"),
    "segment-unread": ("store/segment_shelf.cc", "failure.empty() && message.bytes().empty()",
                       "message.bytes().empty()"),
    "segment-settled": ("salvage/keeping_aggregator.cc", "done == kept.rings.size() &&", "is_owner &&"),
    "segment-identity": ("salvage/keeping_aggregator.cc", "!is_of_this_run(kept.segment->origin())", "false"),
}


def try_seeds(program: Path, jobs: str, *flags: str) -> str:
    tried = 0
    for count in BATCHES:
        result = subprocess.run([program, "--seed", str(tried), "--count", str(count), "--jobs", jobs, *flags],
                                text=True, capture_output=True)
        seeds, failed = map(int, re.findall(r"\d+", result.stdout)[:2])
        tried += seeds
        if failed:
            return f"{failed} of {tried}; {result.stderr.splitlines()[0]}"
    return f"none of {tried}"


def main(folder: str, jobs: str = "8", *names: str) -> None:
    copy = Path(folder).resolve()
    subprocess.run(["git", "checkout-index", "--all", "--force", f"--prefix={copy}/"], cwd=REPOSITORY, check=True)
    subprocess.run(["cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja"], check=True, capture_output=True)
    for name in names or MUTANTS:
        file, rule, replacement = MUTANTS[name]
        source = copy / "src" / file
        original = source.read_text()
        assert rule in original, f"{name} no longer matches {file}"
        source.write_text(original.replace(rule, replacement, 1))
        subprocess.run(["ninja", "-C", copy / "build", "-j", jobs, "simulation"], check=True, capture_output=True)
        flags = ["--segments"] if name.startswith("segment-") else []
        print(f"{name}: {try_seeds(copy / 'build' / 'simulation', jobs, *flags)}", flush=True)
        source.write_text(original)


if __name__ == "__main__":
    main(*sys.argv[1:])
