#include "store/close.h"

#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "format/new_file.h"
#include "format/trace.pb.h"
#include "model/error.h"
#include "store/membership.h"
#include "store/proposer.h"
#include "store/run_files.h"
#include "store/session.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;

// Long enough for the lease of a root that has only just died to run out.
constexpr net::Time kCloseTimeout = 3 * kLease;
constexpr uint64_t kCopyBytes = uint64_t{4} << 20;

format::Manifest manifest_of(const format::RecordHead& head, const std::string& run) {
  format::Manifest manifest;
  if (!manifest.ParseFromString(head.manifest)) {
    throw Error("the manifest of record {} of run {} is invalid", head.header.index, run);
  }
  return manifest;
}

Closed describe(const format::RecordHead& last, const std::string& run) {
  const format::Manifest manifest = manifest_of(last, run);
  return {run, manifest.ledger().next_step(), last.header.last != 0,
          manifest.end().may_lack_windows()};
}

std::string end_after(const format::RecordHead& last, const Closed& closed) {
  format::Manifest end;
  format::Ledger& ledger = *end.mutable_ledger() = manifest_of(last, closed.run).ledger();
  ledger.set_bytes_before(ledger.bytes_before() + last.header.record_bytes());
  end.mutable_end()->set_how(format::End::CLOSED);
  end.mutable_end()->set_may_lack_windows(closed.may_lack_windows);
  return end.SerializeAsString();
}

// All that some data folders hold of one run.
class Holdings {
 public:
  Holdings(const std::vector<fs::path>& folders, InUse in_use) {
    std::set<uint64_t> clusters;
    for (const fs::path& folder : folders) {
      disks_.push_back(open_data_folder_to_read(folder, in_use));
      const uint64_t cluster = read_roster(*disks_.back()).value_or(Roster()).cluster();
      if (cluster != 0) clusters.insert(cluster);
    }
    if (clusters.size() > 1) throw Error("these folders belong to different clusters");
  }

  std::string choose_run(const std::string& wanted) const {
    std::set<std::string> runs;
    for (const auto& disk : disks_) runs.merge(list_runs(*disk));
    if (runs.contains(wanted)) return wanted;
    if (runs.empty()) throw Error("these folders hold no run");
    if (wanted.empty() && runs.size() == 1) return *runs.begin();
    throw Error("name one of the runs in these folders: {}", fmt::join(runs, ", "));
  }

  void load(const std::string& run) {
    for (const auto& disk : disks_) {
      RunFiles files(*disk, run);
      const LoadedRun loaded = files.load();
      const Mark& committed = loaded.state.committed();
      const std::optional<Roster> roster = read_roster(*disk);
      if (roster && roster->recovered() && !loaded.salvaged) witnesses.insert(roster->index());
      if (committed.records() > furthest.records()) furthest = committed;
      copies_.emplace_back(files, committed);
    }
  }

  // Passes on the records in order, and returns the head of the last.
  format::RecordHead read(const std::string& run, const TakeRecords& take) const {
    format::RecordHead last;
    for (Mark from; from.records() < furthest.records();) {
      const std::string records = next_records(from, run);
      take(records);
      std::string_view last_record(records.end() - from.last_bytes(), records.end());
      last = take_head(last_record).value();
    }
    if (furthest.records() > 0 && last.header.self != furthest.chain()) {
      throw Error("these folders hold different runs that are both named {}", run);
    }
    return last;
  }

  std::set<uint32_t> witnesses;  // Stores that were recovered, and so know all that they committed.
  Mark furthest;

 private:
  // Records after `from` out of the first copy that has any intact. `from` moves past them.
  std::string next_records(Mark& from, const std::string& run) const {
    std::string failure;
    for (const auto& [files, committed] : copies_) {
      if (committed.records() <= from.records()) continue;
      try {
        std::string records = files.read_records(from.bytes(), committed.bytes(), kCopyBytes);
        const Mark to = extend(from, records);
        records.resize(to.bytes() - std::exchange(from, to).bytes());
        if (!records.empty()) return records;
      } catch (const Error& error) {
        failure = fmt::format(" ({})", error.what());
      }
    }
    throw Error("record {} of run {} is damaged in every folder given{}; add another of its stores",
                from.records(), run, failure);
  }

  std::vector<std::unique_ptr<Disk>> disks_;
  std::vector<std::pair<RunFiles, Mark>> copies_;  // Each with its commit mark.
};

// Makes data folders with the records that `read` passes on.
void write_new_stores(const std::vector<fs::path>& folders, const std::string& run,
                      const std::function<void(const TakeRecords&)>& read) {
  std::vector<std::unique_ptr<Disk>> disks;
  std::vector<RunFiles> copies;
  copies.reserve(folders.size());
  for (const fs::path& folder : folders)
    copies.emplace_back(*disks.emplace_back(open_data_folder(folder)), run);
  RunState state;
  read([&](std::string_view records) {
    const Mark from = state.committed();
    *state.mutable_committed() = extend(from, records);
    for (RunFiles& files : copies) files.save(state, from.bytes(), records);
  });
}

}  // namespace

Closed close_run(const net::Cluster& cluster, const std::string& run) {
  Session session(cluster, run);
  const Mark saved = session.find_saved();
  if (saved.records() == 0) throw Error("the stores hold nothing of run {}", run);
  if (saved.ended()) return describe(session.read_last_head(saved), run);

  net::EventLoop loop(client_options(cluster));
  Proposer proposer(loop, cluster.stores, run);
  const auto leads = [&] { return proposer.role() == Proposer::Role::kLeading; };
  proposer.campaign();
  if (!loop.run_until(proposer, leads, kCloseTimeout)) {
    session.find_saved();
    if (!session.reader().led()) throw Error("cannot close run {}: two stores must take it", run);
    throw Error("run {} is still being recorded; stop its aggregators first", run);
  }
  const format::RecordHead last = proposer.last_saved().value();
  Closed closed = describe(last, run);
  if (closed.had_ended) return closed;
  proposer.append(end_after(last, closed), "", true);
  const auto settled = [&] { return !proposer.appending(); };
  if (!loop.run_until(proposer, settled, kCloseTimeout) || !leads()) {
    throw Error("two stores did not confirm the end of run {}; try again", run);
  }
  return closed;
}

void copy_to_new_stores(const std::vector<fs::path>& folders, const std::string& run,
                        const std::vector<fs::path>& copies) {
  Holdings holdings(folders, InUse::kRead);
  holdings.load(run);
  write_new_stores(copies, run, [&](const TakeRecords& take) { holdings.read(run, take); });
}

void copy_to_new_stores(const net::Cluster& cluster, const std::string& run,
                        const std::vector<fs::path>& copies) {
  Session session(cluster, run);
  const Mark saved = session.find_saved(Session::Stores::kAny);
  write_new_stores(copies, run,
                   [&](const TakeRecords& take) { session.read_records(saved, take); });
}

Closed close_from_folders(const std::vector<fs::path>& folders, std::string run,
                          const fs::path& out, InUse in_use) {
  Holdings holdings(folders, in_use);
  run = holdings.choose_run(run);
  holdings.load(run);
  if (holdings.furthest.records() == 0)
    throw Error("these folders hold nothing saved of run {}", run);

  format::NewFile file(out);
  const format::RecordHead last =
      holdings.read(run, [&](std::string_view records) { file.append(records); });
  Closed closed = describe(last, run);
  if (!closed.had_ended) {
    closed.may_lack_windows = holdings.witnesses.size() < 2;
    file.append(format::make_record(last.header, end_after(last, closed), "", true));
  }
  file.finish_durably();
  return closed;
}

}  // namespace laggard::store
