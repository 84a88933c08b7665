#include "store/remains.h"

#include <set>
#include <utility>

#include "format/first_record.h"
#include "model/error.h"
#include "store/membership.h"

namespace laggard::store {
namespace {

constexpr uint64_t kCopyBytes = uint64_t{4} << 20;

Roster roster_of(Disk& disk) { return read_roster(disk).value_or(Roster()); }

// A roster, and how far its log may be committed if a damaged slot hides the latest state.
using Witness = std::pair<Roster, uint64_t>;

// A folder is an old one if another knows of a later start or a replacement of its store.
size_t count_current(const std::vector<Witness>& witnesses, const std::vector<Roster>& all) {
  std::set<uint32_t> current;
  for (const Witness& entry : witnesses) {
    const Roster& witness = entry.first;
    const uint32_t index = witness.index();
    const auto knows_later = [&](const Roster& other) {
      return is_later(other.members(index), witness.members(index));
    };
    if (std::ranges::none_of(all, knows_later)) current.insert(index);
  }
  return current.size();
}

// No root can go on without that record. Empty unless `records` begin with the second, whose link
// proves what was rebuilt.
std::string first_record_before(std::string_view records, std::string_view damage) {
  const std::optional<format::RecordHead> next = damage.empty() ? std::nullopt : take_head(records);
  if (!next || next->header.index != 1) return {};
  const auto first = format::rebuild_first_record(damage, std::span(&*next, 1));
  if (!first || first->header.self != next->header.previous) return {};
  return std::string(reinterpret_cast<const char*>(&first->header), sizeof first->header) +
         first->manifest;
}

}  // namespace

format::Manifest manifest_of(const format::RecordHead& head, const std::string& run) {
  format::Manifest manifest;
  if (!manifest.ParseFromString(head.manifest)) {
    throw Error("the manifest of record {} of run {} is invalid", head.header.index, run);
  }
  return manifest;
}

Remains::Remains(const std::vector<std::filesystem::path>& folders, InUse in_use) {
  for (const std::filesystem::path& folder : folders) {
    disks_.push_back(open_data_folder_to_read(folder, in_use));
    copied_folders_ += is_copy(*disks_.back(), roster_of(*disks_.back()));
  }
}

// Only a run's identity can tell which cluster is meant.
void Remains::keep_to_one_cluster() {
  std::set<uint64_t> clusters, with_run;
  for (const auto& disk : disks_) {
    const uint64_t cluster = roster_of(*disk).cluster();
    if (cluster == 0) continue;
    clusters.insert(cluster);
    if (RunFiles(*disk, run_).identity() == identity_) with_run.insert(cluster);
  }
  if (clusters.size() <= 1) return;
  if (identity_.empty() || with_run.size() > 1)
    throw Error("these folders belong to different clusters");
  std::erase_if(disks_,
                [&](const auto& disk) { return !with_run.contains(roster_of(*disk).cluster()); });
}

std::string Remains::choose_run(const std::string& wanted,
                                const std::set<std::string>& sealed) const {
  std::set<std::string> runs;
  for (const auto& disk : disks_) runs.merge(list_runs(*disk));
  if (runs.contains(wanted) || sealed.contains(wanted)) return wanted;
  if (runs.empty()) runs = sealed;
  if (runs.empty()) throw Error("these folders hold no run");
  if (wanted.empty() && runs.size() == 1) return *runs.begin();
  throw Error("name one of the runs in these folders: {}", fmt::join(runs, ", "));
}

bool Remains::is_wanted(const std::string& identity) {
  const bool is_other = !identity_.empty() && identity != identity_;
  met_namesake_ |= is_other;
  return !is_other;
}

void Remains::look_in_folders(const std::string& run, const std::string& identity) {
  require_run_name(run);
  run_ = run;
  identity_ = identity;
  keep_to_one_cluster();
  std::vector<Roster> rosters;
  std::vector<Witness> witnesses;
  std::set<std::string> identities;
  for (const auto& disk : disks_) {
    RunFiles files(*disk, run);
    const LoadedRun loaded = files.load(Unreadable::kIsLost);
    const Mark& committed = loaded.state.committed();
    const std::optional<Roster> roster = read_roster(*disk);
    if (roster) rosters.push_back(*roster);
    if (const auto found = committed.records() > 0 ? files.identity() : std::nullopt) {
      if (!is_wanted(*found)) continue;
      identities.insert(*found);
    }
    if (roster && roster->recovered() && !roster->restored() && !loaded.salvaged)
      witnesses.emplace_back(*roster, files.state_is_whole() ? 0 : files.log_bytes());
    if (committed.records() > furthest_.records()) furthest_ = committed;
    lost_disks_ |= loaded.state.may_lack_records();
    copies_.push_back({files, committed});
  }
  if (identities.size() > 1)
    throw Error("these folders hold different runs that are both named {}", run);
  std::erase_if(witnesses, [&](const Witness& entry) { return entry.second > furthest_.bytes(); });
  has_two_witnesses_ = count_current(witnesses, rosters) >= 2;
}

std::string Remains::look_on_stores(const net::Cluster& cluster) {
  try {
    auto session = std::make_unique<Session>(cluster, run_);
    const Mark saved = session->find_saved(Session::Stores::kAny);
    if (saved.records() > 0 && !is_wanted(identity_on_stores(*session, run_))) return {};
    has_two_witnesses_ |= session->reader().heard_two();
    if (saved.records() > furthest_.records()) furthest_ = saved;
    lost_disks_ |= session->reader().may_lack_records();
    on_stores_ = saved;
    session_ = std::move(session);
    return {};
  } catch (const Error& error) {
    return error.what();
  }
}

void Remains::read(const std::function<void(Record&)>& take) {
  Mark taken, from;
  std::string damage;  // Between the two.
  while (from.records() < furthest_.records()) {
    std::string records = next_records(from);
    if (const std::string first = first_record_before(records, damage); !first.empty()) {
      records.insert(0, first);
      from = taken;
      damage.clear();
    }
    for (std::string_view rest = records; !rest.empty(); damage.clear()) {
      std::string_view bytes = rest;
      const format::RecordHead head = take_head(bytes).value();
      taken = from = mark_after(from, head.header);
      Record record{damage, rest.substr(0, head.header.record_bytes()), head,
                    manifest_of(head, run_), taken};
      take(record);
      rest.remove_prefix(head.header.record_bytes());
    }
    if (!records.empty()) continue;
    if (const auto found = shortest_damage_after(taken, from)) {
      damage += found->bytes;
      from = found->after;
    } else {
      from = furthest_ = taken;
      has_two_witnesses_ = false;
    }
  }
  if (from != furthest_)
    throw Error("these folders hold different runs that are both named {}", run_);
}

// Records after `from` out of the first copy that has any intact.
std::string Remains::next_records(const Mark& from) {
  std::string failure, records;
  bool is_in_folders = false;
  for (const auto& [files, committed] : copies_) {
    if (committed.records() <= from.records()) continue;
    is_in_folders = true;
    try {
      records = files.read_records(from.bytes(), committed.bytes(), kCopyBytes);
      records.resize(extend(from, records).bytes() - from.bytes());
      if (!records.empty()) return records;
    } catch (const Error& error) {
      failure = fmt::format(" ({})", error.what());
    }
  }
  const auto take = [&](std::string_view bytes, const Mark&) { records = bytes; };
  try {
    if (on_stores_.records() > from.records()) {
      session_->read(from.records(),
                     [&](LogReader& reader) { reader.read_records(from, on_stores_, take); });
    }
  } catch (const Error& error) {
    failure = fmt::format(" ({})", error.what());
  }
  if (records.empty() && is_in_folders && damage_.empty()) {
    damage_ = fmt::format(
        "record {} of run {} is damaged in every folder given{}; add another of its stores",
        from.records(), run_, failure);
  }
  return records;
}

std::optional<RunFiles::Damage> Remains::shortest_damage_after(const Mark& taken,
                                                               const Mark& from) const {
  std::optional<RunFiles::Damage> shortest;
  for (const auto& [files, committed] : copies_) {
    if (committed.records() <= from.records()) continue;
    if (!files.ends_at(taken)) continue;  // It has forked, and the two must not be spliced.
    auto found = files.damage_after(from, committed);
    if (found && (!shortest || found->bytes.size() < shortest->bytes.size()))
      shortest = std::move(found);
  }
  return shortest;
}

std::string identity_on_stores(Session& session, const std::string& run) {
  format::RecordHead first;
  session.read(0, [&](LogReader& reader) {
    reader.fetcher().fetch_head(run, 0, [&](auto head) { first = std::move(head); });
  });
  return manifest_of(first, run).header().identity();
}

}  // namespace laggard::store
