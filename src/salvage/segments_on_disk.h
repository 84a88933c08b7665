// Finds the segments that hosts have left in folders, for a live run that misses those hosts.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "model/range.h"
#include "segment/segment.h"

namespace laggard::salvage {

struct FoundSegment {
  // Throws Error unless `bytes` are a whole segment.
  static FoundSegment of(std::string bytes);
  // The same for a segment that is open.
  static FoundSegment of(segment::Segment::Shared segment);

  std::string name;  // As on the stores.
  segment::Segment::Shared segment;
  bool is_damaged = false;         // Some of its pieces are.
  std::chrono::nanoseconds age{};  // Of its file.
};

bool has_any_rank(const segment::Segment& segment, std::span<const RankRange> ranks);

// Returns segments that have any of those ranks. It never blocks, so one may come only with a later
// call.
using FindOnDisk = std::function<std::vector<FoundSegment>(std::span<const RankRange> ranks)>;

// It gives each file once. It reads on a thread of its own, so a folder that hangs holds nobody up.
// What it gives is a copy, in bounded memory, and a large file comes as several segments. Any of
// the folders may be absent.
FindOnDisk find_in_folders(std::vector<std::filesystem::path> folders);

}  // namespace laggard::salvage
