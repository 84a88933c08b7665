#include "recorder/library/ring_room.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "recorder/library/partner_log.h"
#include "recorder/library/tick_level.h"

namespace laggard {
namespace {

// 4,096 rows of 40 regions.
constexpr uint64_t kUsualStepBytes = uint64_t{896} << 10;
// A host that is short of shared memory still gives each rank this much for rows, and for names.
constexpr uint64_t kLeastStepBytes = uint64_t{6} << 10;
constexpr uint64_t kLeastNameBytes = uint64_t{4} << 10;
// With less room, the file's size may be limited too.
constexpr uint64_t kLeastRoomForPartners = uint64_t{256} << 10;
// The names of the MPI library's meters are no longer.
constexpr uint64_t kToolsNameBytes = 16;
constexpr size_t kSmallestPageBytes = 4096;

uint64_t round_up(uint64_t bytes, uint64_t multiple) {
  return (bytes + multiple - 1) / multiple * multiple;
}

// A ring that grows has room for the widest piece of so many of the program's regions at first.
constexpr uint32_t kFirstWidestRegions = 2 * kNearRegions;

// The last piece may be a wide one.
uint64_t outage_bytes_for(uint32_t regions) {
  return (kRingSteps + 1) * piece_bytes(regions, false);
}

uint32_t first_regions(const Options& options) {
  return options.max_regions - (options.grows ? kMaxRegions + kMaxCounts - kFirstWidestRegions : 0);
}

// Beside the pieces that ticks can fill: the next one, and the process's last.
uint64_t spare_tick_bytes(uint32_t regions) { return 2 * piece_bytes(regions, true); }

// Ticks double with each of so many parts of their room. A piece that took several parts would make
// the next tick far longer than the outage so far.
uint64_t least_tick_bytes(uint32_t regions) {
  return 2 * kTickDoublings * piece_bytes(regions, false);
}

uint32_t step_bytes_for(const Options& options, uint64_t room_bytes) {
  const uint64_t usual_bytes =
      std::max(kUsualStepBytes, options.grows ? 0 : outage_bytes_for(options.max_regions));
  const uint64_t bytes = options.ring_bytes != 0
                             ? options.ring_bytes
                             : std::clamp(room_bytes / 2, kLeastStepBytes, usual_bytes);
  return std::max(round_up(bytes, 8), piece_bytes(first_regions(options), true));
}

}  // namespace

RingShape shape_for(Options& options, uint64_t room_bytes) {
  uint64_t name_bytes =
      options.name_bytes != 0 ? options.name_bytes : std::max(room_bytes / 8, kLeastNameBytes);
  // The program holds these names' numbers already, so none can be refused.
  if (options.early.bytes > name_bytes) name_bytes += options.early.bytes;
  if (options.name_bytes != 0) name_bytes += options.tools_regions * kToolsNameBytes;
  name_bytes = std::min(name_bytes, uint64_t{options.max_regions} * kMaxRegionNameBytes);
  const size_t table = room_bytes >= kLeastRoomForPartners
                           ? PartnerLog::offset_for(options.max_regions) + sizeof(PartnerLog)
                           : RingOffsets(options.max_regions).table;
  const size_t pieces =
      round_up(table + options.max_regions * sizeof(RegionHeader) + name_bytes, 64);

  uint64_t ring_bytes = options.step_bytes = step_bytes_for(options, room_bytes);
  if (options.windows != Windows::kSteps) {
    // A host that has no other memory gets long ticks rather than no ring.
    const uint64_t least_bytes = std::min(least_tick_bytes(first_regions(options)), room_bytes / 2);
    ring_bytes += round_up(std::max(ring_bytes / (kRingParts - 1), least_bytes), 8) +
                  spare_tick_bytes(first_regions(options));
  }
  return {.magic = kRingMagic,
          .rank = static_cast<uint32_t>(options.rank),
          .ranks = static_cast<uint32_t>(options.size),
          .table_offset = static_cast<uint32_t>(table),
          .pieces_offset = static_cast<uint32_t>(pieces),
          .ring_bytes = static_cast<uint32_t>(ring_bytes),
          .max_regions = static_cast<uint16_t>(options.max_regions),
          .patient = options.patient,
          .process = {},
          .opened_unix_ns = 0};
}

bool is_cramped(const Options& options, uint64_t room_bytes) {
  return room_bytes / 2 < least_tick_bytes(first_regions(options));
}

uint32_t first_table_bytes(const RingShape& shape, const Options& options) {
  const uint32_t all = shape.pieces_offset - shape.table_offset;
  const uint64_t near = kNearRegions * (sizeof(RegionHeader) + kMaxRegionNameBytes);
  if (!options.grows || options.has_all_memory) return all;
  return std::min<uint64_t>(
      all, round_up(std::max<uint64_t>(near, options.early.bytes), 8) + kSpareTableBytes);
}

uint32_t first_growth_bytes(const RingShape& shape, const Options& options) {
  const uint32_t step_bytes = options.ring_bytes == 0 ? options.step_bytes : 0;
  return std::min<size_t>(growth_for(options.entries_with_memory, step_bytes), most_growth(shape));
}

uint32_t growth_for(uint32_t entries, uint32_t step_bytes) {
  const uint64_t outage_bytes = step_bytes != 0 ? outage_bytes_for(entries) : 0;
  const uint64_t for_steps = outage_bytes - std::min<uint64_t>(outage_bytes, step_bytes);
  const auto tick_bytes = [](uint32_t regions) {
    return least_tick_bytes(regions) + spare_tick_bytes(regions);
  };
  const uint64_t for_ticks =
      tick_bytes(std::max(entries, kFirstWidestRegions)) - tick_bytes(kFirstWidestRegions);
  return round_up(std::max(for_steps / (kRingParts - 1), for_ticks) * kRingParts,
                  RingGrowth::kUnit);
}

// Where tmpfs is full, a write by this process would raise SIGBUS. The kernel's own just fails.
// MADV_POPULATE_WRITE does the same, but many clusters run a kernel from before it.
bool take_memory(char* begin, size_t bytes) {
  for (char* place = begin; place < begin + bytes;
       place += kSmallestPageBytes - reinterpret_cast<uintptr_t>(place) % kSmallestPageBytes) {
    if (syscall(SYS_getcpu, place, nullptr, nullptr) != 0) return false;
  }
  return true;
}

}  // namespace laggard
