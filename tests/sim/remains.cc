#include "sim/remains.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "format/file_log.h"
#include "format/roll.h"
#include "launch/work_folder.h"
#include "query/trace.h"
#include "salvage/salvage.h"
#include "segment/seal.h"
#include "segment/segment.h"
#include "sim/segment_faults.h"
#include "sim/violation.h"
#include "store/run_files.h"
#include "store/segment_shelf.h"

namespace laggard::sim {
namespace {

std::vector<std::string> segments_on(const MemoryDisk& disk, const std::string& run) {
  std::vector<std::string> segments;
  for (const auto& [path, cached] : disk.image()) {
    const std::string_view bytes = disk.durable(path);
    const std::string name = path.substr(path.find('@') + 1);
    if (path == store::segment_path(run, name) && store::is_called(bytes, name) &&
        segment::Segment::of_bytes(std::make_shared<std::string>(bytes))->origin().host() !=
            kNamesakesHost)
      segments.emplace_back(bytes);
  }
  return segments;
}

bool hold(const std::vector<std::string>& segments, uint32_t rank) {
  return std::ranges::any_of(segments, [rank](const std::string& bytes) {
    const auto segment = segment::Segment::of_bytes(std::make_shared<std::string>(bytes));
    return std::ranges::any_of(segment->head().processes(),
                               [rank](const auto& one) { return one.life().rank() == rank; });
  });
}

query::Trace open(const std::string& log) {
  return query::Trace(format::open_memory_log(std::make_shared<std::string>(log)));
}

// Whether the log has the rank's end, or takes nothing more.
bool is_settled(const std::string& log, uint32_t rank) {
  if (log.empty()) return false;
  const query::Trace trace = open(log);
  format::Manifest last;
  require(last.ParseFromString(trace.heads().back()->manifest), "a manifest cannot be read");
  const auto lists = [rank](const format::RankSet& set) {
    return std::ranges::any_of(format::from_set(set, kMaxRanks),
                               [rank](RankRange range) { return range.contains(rank); });
  };
  return trace.ended() || lists(last.ledger().roll().finished()) ||
         lists(last.ledger().roll().died()) || lists(last.ledger().roll().status_unknown());
}

segment::Origin origin_of(const std::string& run, uint32_t host,
                          const tree::RunSettings& settings) {
  segment::Origin origin;
  origin.set_run(run);
  origin.set_host(Application::host_name(host));
  for (const std::string& flag : launch::flags_of(settings)) origin.add_settings(flag);
  return origin;
}

// As far as any sound store knows it to be committed.
std::string committed_log(const History& history, const Disks& disks) {
  std::string longest = history.log();
  Random unused(0);
  for (const MemoryDisk* disk : disks) {
    if (!disk) continue;
    MemoryDisk copy(unused);
    copy.restore(disk->image());
    const uint64_t bytes = store::RunFiles(copy, history.run()).load().state.committed().bytes();
    if (bytes > longest.size()) longest = copy.read(history.path(), 0, bytes);
  }
  return longest;
}

}  // namespace

void require_custody(const Application& application, uint32_t host, const History& history,
                     const Disks& disks) {
  const std::string log = committed_log(history, disks);
  for (const uint32_t rank : application.hosts()[host].ranks) {
    if (is_settled(log, rank)) continue;
    const auto copies = std::ranges::count_if(disks, [&](const MemoryDisk* disk) {
      return !disk || hold(segments_on(*disk, history.run()), rank);
    });
    require(copies >= 2 || hold(application.hosts()[host].segments, rank),
            "the unsaved rows of rank {} leave with its host, and are in no durable segment", rank);
  }
}

std::string salvage_remains(const Application& application, const History& history,
                            const Disks& disks, const tree::RunSettings& settings) {
  std::set<std::string> segments;
  for (const MemoryDisk* disk : disks) {
    if (!disk) continue;
    for (std::string& segment : segments_on(*disk, history.run()))
      segments.insert(std::move(segment));
  }
  for (uint32_t index = 0; index < application.hosts().size(); ++index) {
    const Host& host = application.hosts()[index];
    segments.insert(host.segments.begin(), host.segments.end());
    segments.insert(application.seal_rings(index, origin_of(history.run(), index, settings)));
  }
  segments.erase("");
  std::string log = committed_log(history, disks);
  if (!log.empty() && open(log).ended()) return log;
  spdlog::info("salvages {} segments, after {} bytes of log", segments.size(), log.size());
  std::string whole = salvage::complete_log(log, std::vector(segments.begin(), segments.end()));
  require(whole.starts_with(log), "salvage has changed what was saved");
  return whole;
}

}  // namespace laggard::sim
