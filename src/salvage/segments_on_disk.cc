#include "salvage/segments_on_disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include <fcntl.h>

#include "format/file.h"
#include "model/error.h"
#include "salvage/kept_rows.h"
#include "segment/seal.h"
#include "segment/spill.h"
#include "store/segment_names.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using segment::Segment;

// The same damage in so many looks is no failed read, and a sound copy has had time to come first.
constexpr int kLooksAtDamage = 3;
constexpr uint64_t kMostBytesInMemory = uint64_t{8} << 20;
// A supervisor keeps all rows of its host in one file. It is cut as the host's agent would have.
constexpr uint64_t kBytesOfAPart = uint64_t{2} << 20;
constexpr uint64_t kLargestWholeFile = 2 * kBytesOfAPart;

std::vector<RankRange> ranks_of(const Segment& segment) {
  std::vector<RankRange> ranks;
  for (const segment::stored::Process& process : segment.head().processes())
    ranks.push_back({process.life().rank(), 1});
  return merged(std::move(ranks));
}

// While `is_busy`, all else belongs to the thread that looks.
class Search {
 public:
  explicit Search(std::vector<fs::path> folders) : folders_(std::move(folders)) {}

  void look(const std::vector<RankRange>& wanted) try {
    const HostFiles files = list_hosts(folders_);
    for (const std::string& why : files.unread) warn_once(why);
    for (const fs::path& path : files.hosts) look_at(path, wanted);
  } catch (const std::exception& error) {
    spdlog::warn("cannot look for rows on disk: {}", error.what());
  }

  std::atomic<bool> is_busy = false;
  std::vector<FoundSegment> found;

 private:
  // A file that cannot be read is tried again, since someone may still be copying it here.
  void look_at(const fs::path& path, const std::vector<RankRange>& wanted) try {
    if (!ranks_to_give_.contains(path)) ranks_to_give_[path] = ranks_of(*Segment::of_file(path));
    if (overlap(ranks_to_give_[path], wanted).empty()) return;
    const format::File file(path, O_RDONLY);
    std::vector<FoundSegment> parts = read_in_parts(file);
    bool may_be_misread = false;
    for (const FoundSegment& part : parts) {
      if (!part.is_damaged) continue;
      warn_once(fmt::format("{} is damaged, so some steps will be gaps", path.string()));
      may_be_misread |= ++looks_at_damage_[part.name] < kLooksAtDamage;
    }
    if (may_be_misread) return;
    std::error_code error;
    const fs::file_time_type written_at = fs::last_write_time(path, error);
    if (error) throw Error("{}", error.message());
    for (FoundSegment& part : parts) {
      part.age = fs::file_time_type::clock::now() - written_at;
      found.push_back(std::move(part));
    }
    ranks_to_give_[path].clear();
  } catch (const Error& error) {
    warn_once(fmt::format("cannot read {} yet: {}", path.string(), error.what()));
  }

  // A segment is in memory several times over while it is named, and sent to each store.
  std::vector<FoundSegment> read_in_parts(const format::File& file) {
    if (file.size() <= kLargestWholeFile)
      return {FoundSegment::of(spill_.hold(file.read(0, file.size())))};
    const Segment whole(std::bind_front(&format::File::read, &file), file.size());
    const auto& processes = whole.head().processes();
    if (processes.empty() || whole.check(processes.size() - 1) == Segment::Soundness::kCutShort)
      throw Error("it is cut short");
    std::vector<FoundSegment> parts;
    for (int first = 0, end = 0; first < processes.size(); first = end) {
      for (uint64_t bytes = 0; end < processes.size() && bytes < kBytesOfAPart; ++end)
        bytes += processes[end].piece_bytes();
      parts.push_back(FoundSegment::of(spill_.hold(segment::part_of(whole, first, end - first))));
    }
    return parts;
  }

  void warn_once(const std::string& text) {
    if (warnings_.insert(text).second) spdlog::warn("{}", text);
  }

  const std::vector<fs::path> folders_;
  std::map<fs::path, std::vector<RankRange>> ranks_to_give_;
  std::map<std::string, int> looks_at_damage_;
  std::set<std::string> warnings_;
  segment::Spill spill_{kMostBytesInMemory};
};

}  // namespace

FoundSegment FoundSegment::of(std::string bytes) {
  return of(Segment::of_bytes(std::make_shared<const std::string>(std::move(bytes))));
}

FoundSegment FoundSegment::of(Segment::Shared segment) {
  bool is_damaged = false;
  for (int place = 0; place < segment->head().processes_size(); ++place) {
    const Segment::Soundness soundness = segment->check(place);
    if (soundness == Segment::Soundness::kCutShort) throw Error("it is cut short");
    is_damaged |= soundness == Segment::Soundness::kDamaged;
  }
  const std::vector<RankRange> ranks = ranks_of(*segment);
  if (ranks.empty()) throw Error("it has no process");
  const auto name =
      store::SegmentName::of(ranks.front().first, ranks.back().end() - 1, segment->bytes());
  return {name.text(), std::move(segment), is_damaged};
}

bool has_any_rank(const Segment& segment, std::span<const RankRange> ranks) {
  return !overlap(ranks_of(segment), merged(std::vector(ranks.begin(), ranks.end()))).empty();
}

FindOnDisk find_in_folders(std::vector<fs::path> folders) {
  return [search = std::make_shared<Search>(std::move(folders))](std::span<const RankRange> ranks) {
    if (search->is_busy.exchange(true)) return std::vector<FoundSegment>();
    std::vector<FoundSegment> found = std::exchange(search->found, {});
    try {
      std::thread([search, wanted = merged(std::vector(ranks.begin(), ranks.end()))] {
        search->look(wanted);
        search->is_busy = false;
      }).detach();
    } catch (const std::system_error&) {
      search->is_busy = false;
    }
    return found;
  };
}

}  // namespace laggard::salvage
