// How rings lie in a ring folder. The recorder and the agent share nothing else.
//
// The folder holds one file "RANK.ring" for each process, and the file "index", to which each
// recorder appends an entry once its ring is ready. RingOffsets lists the parts of a ring file.
//
// All that a recording call reads or writes lies in the file's first page, for up to 100 regions:
// the RingHeader, the recorder's own state and an Account for each region. A step also writes where
// the ring's head is. Only the regions that a process has named cost it time or room in a piece.
//
// The ring itself holds pieces. A piece is the process's values from one moment to another, and
// ends with a step or at the first call after a tick. Pieces follow each other without a break, so
// the agent can add them up into steps or into ticks, whichever the run asks for later.
//
// Pieces are addressed by position: the bytes written before them. A piece starts at its position
// modulo `ring_bytes` and is never split: one that passes the end spills into spare room there. See
// RingGrowth for a process with many regions.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <span>

#include "model/limits.h"
#include "model/row.h"
#include "model/schedule.h"
#include "recorder/library/count_level.h"
#include "recorder/library/process.h"

namespace laggard {

inline constexpr uint64_t kRingMagic = 0x33474e495247414c;  // "LAGRING3"
inline constexpr uint64_t kMaxRingBytes = uint64_t{1} << 30;
inline constexpr char kIndexName[] = "index";
// A folder with a symbolic link "RANK", whose text is the number of ranks, for each process that
// is not in the index: that had no room, or the process could make no ring. Links take no room, so
// they can be made where all memory is taken.
inline constexpr char kUnlistedName[] = "unlisted";
// A symbolic link whose text, "RANKS:PORT:DEPTH-NAME", tells the folder's launch from others of the
// same job. Its ranks meet at that port, if it is not zero. See inherit_depth for the depth.
inline constexpr char kLaunchName[] = "launch";
// Before that text once the launch has all its rings.
inline constexpr char kClosedPrefix[] = "closed:";
// Further links. One is there if a process of the folder had started MPI before it began to record.
inline constexpr char kWorldName[] = "world";
// One is there if a process has run beside another that has its rank, in a launch of the same name.
inline constexpr char kTwinsName[] = "twins";
// One has the number of the first process's parent, and the other is there if some has another.
inline constexpr char kParentName[] = "parent";
inline constexpr char kOtherParentsName[] = "other-parents";
// Likewise for a digest of their commands.
inline constexpr char kCommandName[] = "command";
inline constexpr char kOtherCommandsName[] = "other-commands";
// Under torchrun or Hydra, one has the first process's worker_started_ns.
inline constexpr char kWorkerName[] = "worker";
// Under Hydra, one for each proxy has its start. The name ends in the proxy's number.
inline constexpr char kProxyName[] = "proxy";
// And one has the host at which the ranks meet: MASTER_ADDR, or that of mpiexec.
inline constexpr char kMasterName[] = "master";
inline constexpr uint32_t kMaxLaunches = 10'000;

// Ticks get a third as much room as steps, so a quarter of the ring.
inline constexpr uint64_t kRingParts = 4;
// A ring tries to hold so many steps, since a tight budget makes blocks of up to half of it.
inline constexpr uint64_t kRingSteps = uint64_t{2} * kOutageSteps;
// So many regions have their memory from the start, and a piece visits them all. A further one
// takes memory when it is named, and time only in the pieces in which it is entered.
inline constexpr uint32_t kNearRegions = 128;
// Memory stays so far ahead of the names, since the tool names its regions without taking any.
inline constexpr uint32_t kSpareTableBytes = 32 * kMaxMeters;

// The first entry fixes `ranks` for the folder. Entries that differ are from another launch.
struct IndexEntry {
  uint32_t rank;
  uint32_t ranks;
};

// Never changes after set-up. It is the same in all versions, so that any can tell whose a ring is.
struct RingShape {
  uint64_t magic;
  uint32_t rank;
  uint32_t ranks;
  uint32_t table_offset;  // The region table may grow up to `pieces_offset`.
  uint32_t pieces_offset;
  uint32_t ring_bytes;
  uint16_t max_regions;
  uint16_t patient;
  ProcessId process;
  int64_t opened_unix_ns;
};

// In place of a region, for the time outside all.
inline constexpr uint16_t kNoRegion = UINT16_MAX;

// Followed by `count` little-endian values, and padding to a multiple of eight bytes.
struct PieceHeader {
  enum Coding : uint8_t {
    kNarrow,   // Four bytes for each region, in the order of the table.
    kWide,     // Eight.
    kSparse,   // Eight for each that is not zero, with the region above kSparseShift.
    kPatched,  // Narrow, and then as if sparse the rest of the few values that pass 32 bits.
  };
  static constexpr int kSparseShift = 48;

  uint32_t checksum;    // Of all that follows, and of the piece's position.
  uint32_t unbalanced;  // As in RowHeader, like the next three.
  uint64_t step;        // The process's own, in which the piece begins.
  int64_t label;
  int64_t end_unix_ns;
  // On the ring's clock: CLOCK_MONOTONIC and the drift so far. Zero for a row that was handed in.
  int64_t begin_ns;
  int64_t end_ns;
  // No call came in the last `still_ns`, which all went to one region or to none. The rest lies
  // within one tick. So however many ticks a region lasts, it takes one piece.
  int64_t still_ns;
  uint16_t still_region;
  uint16_t count;
  Coding coding;
  Lack lack;
  bool begins_step : 1;
  bool ends_step : 1;     // The step in which it began.
  bool is_overdue : 1;    // The ring had no room when its tick ended, so it went on.
  uint16_t patches : 13;  // Of kPatched.

  bool is_narrow() const { return coding == kNarrow || coding == kPatched; }
  size_t bytes() const {
    return sizeof(PieceHeader) + ((is_narrow() ? (count + 1) / 2 : count) + size_t{patches}) * 8;
  }
};
static_assert(sizeof(PieceHeader) == 64);

// What the recorder knew when the piece in progress began.
struct PieceStart {
  uint32_t checksum;  // Of the rest, so it also tells a reading that came too early.
  uint32_t tick_level;
  uint64_t position;
  uint64_t step;
  int64_t ns;  // On the ring's clock, like the other times here.
  int64_t unix_ns;
  int64_t drift_ns;
  int64_t ticks;
  int64_t deadline_ticks;  // The first call after this ends the piece.
  double ns_a_tick;

  // The pace of the steps that the program marked.
  int64_t opened_ns;
  uint64_t marked_steps;
  int64_t last_step_end_ns;  // Or `opened_ns`.
  int64_t longest_still_ns;  // Of the pieces since then.
  StepLengths lengths;

  uint32_t begins_step;
  // Steps are merged for haste if they are too fast, or if the clock cuts. Others become gaps.
  uint32_t in_haste;
  uint64_t hasty_head;  // The position after the last piece that merged steps for haste.

  // By the rate that was known at the start. A stray write may have left any number of ticks.
  int64_t to_ns(int64_t some_ticks) const {
    constexpr auto kLongest = static_cast<double>(kMaxStepNs);
    return static_cast<int64_t>(
        std::clamp(static_cast<double>(some_ticks) * ns_a_tick, 0.0, kLongest));
  }
};

// The piece in progress, from which the agent knows a process that makes no call for a long time.
// Its values are in the accounts.
struct OpenPiece {
  static constexpr uint32_t kMaxDepth = 63;
  struct Open {
    uint16_t region;
    bool lasting;
  };
  // An added time belongs to the piece that is open when it is granted. A process may be stopped
  // between reading the clock and that, so the agent refuses the addition before it takes the piece
  // as ended, and the call then reads the clock again. No stray write is likely to leave these.
  enum Adding : uint32_t {
    kIdle = 0,
    kAsking = 0xadd1a5c1,
    kRefused = 0xadd2f05e,
    kGranted = 0xadd36a27,
  };

  PieceStart start;
  // The ticks of all accounts add up to the time from the start to `last_ticks`, and their added
  // times to `added_ns`, unless a stray write has hit one.
  int64_t last_ticks;
  int64_t added_ns;
  // While an addition is granted: `added_ns` with it, and its region.
  int64_t granted_ns;
  uint16_t granted_region;
  uint16_t is_overdue;  // As in PieceHeader.
  Adding adding;        // The only field here that the agent writes.
  uint32_t depth;
  Open stack[kMaxDepth + 1];  // The first takes the time outside every region.
  // When a count was last added. That books no time, but the piece is still only from then on.
  int64_t counted_ticks;

  int64_t still_part(int64_t still_ticks) const {
    const auto since = static_cast<int64_t>(static_cast<uint64_t>(last_ticks) - counted_ticks);
    return counted_ticks == 0 ? still_ticks : std::min(std::max<int64_t>(since, 0), still_ticks);
  }
};

struct RingHeader {  // NOLINT(clang-analyzer-optin.performance.Padding): by who writes what.
  // No stray write is likely to leave these. The second is for a replay of a rank that broke off.
  static constexpr uint32_t kFinished = 0xf1415ed0;
  static constexpr uint32_t kPlayedDeath = 0xdead9a7e;
  static constexpr uint32_t kExitedWell = 0x0e817ed0;
  static constexpr uint32_t kFailed = 0xfa11ed01;

  RingShape shape;

  // The recorder writes what a counter covers first, and `finished` last of all.
  alignas(64) std::atomic<uint64_t> steps;  // See seal_steps.
  std::atomic<uint64_t> head;               // The position after the last piece.
  std::atomic<uint64_t> wide_end;  // The position after the last piece with a value past 2^32.
  std::atomic<uint64_t> growth;    // See RingGrowth.
  std::atomic<uint32_t> table_bytes;
  std::atomic<uint32_t> changes;  // Rises after the group or a region's parent has changed.
  std::atomic<uint32_t> finished;
  // Set once, but `windows` may turn from kAuto to kClock.
  uint32_t step_bytes;  // The part of the ring that pieces cut by the clock leave alone.
  uint32_t first_step_seconds;
  Windows windows;
  uint8_t is_handle;
  std::atomic<uint8_t> is_locked;  // See ring_lock.h.
  uint32_t own_sum_steps;          // See Options. Zero before release 1.4.1.
  // kExitedWell or kFailed, from the process as it exits, or from whoever the kernel told later.
  std::atomic<uint32_t> status;

  // The agent writes these. The process's steps below `released` are of no more use.
  alignas(64) std::atomic<uint64_t> released;
  std::atomic<uint64_t> tail;  // The position of the oldest piece.
  // The run's clock is the ring's and `base_ns`. Until that has a checksum, it is what the calendar
  // said when the ring opened. Then it never changes, so every agent puts a piece in the same tick.
  std::atomic<int64_t> base_ns;
  std::atomic<uint32_t> base_checksum;
  std::atomic<uint32_t> asked_level;     // One more than the least level, while the clock cuts.
  std::atomic<int64_t> drift_ns;         // To be taken into the ring's clock with the next piece.
  std::atomic<int64_t> alive_ns;         // When the process was last seen to run.
  std::atomic<int64_t> dead_ns;          // When it was first known to have died, or zero.
  std::atomic<uint32_t> forsaken;        // kFinished once no agent will free any more.
  std::atomic<uint32_t> clock_error_ms;  // As in RingStatus.

  // For each level, the position after the last piece that was cut at it.
  alignas(64) std::atomic<uint64_t> level_heads[kTickLevels];
  uint64_t origin;                     // See model/origin.h. Set once, and zero before release 1.5.
  std::atomic<uint64_t> partners_end;  // The position after the last in partner_log.h, sealed.
  alignas(64) OpenPiece open;

  void note_status(bool has_failed) { status.store(has_failed ? kFailed : kExitedWell); }
};
static_assert(offsetof(RingHeader, released) == offsetof(RingHeader, steps) + 64);
static_assert(sizeof(RingHeader) == 896, "earlier releases' recorders have this size");
static_assert(std::atomic<uint64_t>::is_always_lock_free);

// One region's or count's part of the open piece. A count has only `added_ns`, which is its number.
struct Account {
  // Followed by one number for each region.
  enum Parent : uint16_t { kNotEntered, kNoOneParent, kFirstParent };
  // Followed by one number for each count. No stray write is likely to leave these.
  static constexpr uint32_t kFirstCountMark = 0xc0a27500;

  // Its place among the process's counts.
  uint32_t count_place() const { return count_mark - kFirstCountMark; }
  bool is_count() const { return count_place() < kMaxProcessCounts; }

  int64_t ticks;
  int64_t added_ns;
  uint16_t parent;
  bool was_begun_too_deep;  // Only for the recorder, as is the next.
  uint32_t count_mark;      // A region keeps its Remainders here, which never read as a mark.
};

// The time outside all regions comes first, so that it lies in the first page too.
inline size_t account_of(uint16_t region) { return static_cast<uint16_t>(region + 1); }

// What no recording call needs.
struct RingLabels {
  static constexpr size_t kNameBytes = 64;

  uint64_t clock_identity;
  char executable[kNameBytes];
  char group[kNameBytes];
};

// A piece that merges steps becomes a gap. But its part after the last of their ends begins the
// process's tail if no further step ends, so that part is also kept here, outside the ring.
// Followed by a value for each of `regions`.
struct AfterStep {
  uint32_t checksum;  // Of all that follows.
  uint16_t regions;
  // While the piece is open, the values are what must be added to its own: none is above zero.
  uint16_t is_open;
  uint64_t steps;  // That had ended.

  size_t bytes() const { return sizeof(AfterStep) + size_t{regions} * sizeof(int64_t); }
};

// A process's region table only grows, and has its counts too. It is a run of these, each followed
// by its name.
struct RegionHeader {
  RegionKind kind;
  uint8_t name_bytes;
};

struct RegionEntry {
  uint32_t hash;    // Of its name.
  uint32_t offset;  // In the table.
};

// A ring file is a RingHeader, these, the region table and the pieces.
struct RingOffsets {
  static constexpr size_t kRecorder = sizeof(RingHeader);  // Its own state.
  static constexpr size_t kAccounts = kRecorder + 704;

  explicit constexpr RingOffsets(size_t regions)
      : labels(kAccounts + (regions + 1) * sizeof(Account)),
        far_marks(labels + sizeof(RingLabels)),
        levels(far_marks + (regions + 63) / 64 * sizeof(uint64_t)),
        entries(levels + kMaxProcessCounts * sizeof(CountLevel)),
        counted_before(entries + regions * sizeof(RegionEntry)),
        after_step(counted_before + kMaxProcessCounts * sizeof(uint64_t)),
        table(after_step + sizeof(AfterStep) + regions * sizeof(int64_t)) {}

  size_t labels;
  size_t far_marks;  // A bit for each region past kNearRegions that has a part in the open piece.
  size_t levels;
  size_t entries;
  size_t counted_before;  // In release 1.4.0 the table begins here.
  size_t after_step;
  size_t table;
};
static_assert(RingOffsets(100).labels <= 4096);

template <typename Part>
Part* part_of(RingHeader* ring, size_t offset) {
  return reinterpret_cast<Part*>(reinterpret_cast<char*>(ring) + offset);
}

inline RingLabels& labels_of(RingHeader* ring, const RingShape& shape) {
  return *part_of<RingLabels>(ring, RingOffsets(shape.max_regions).labels);
}

// Multiplying by this spreads a number over the high bits.
inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

uint32_t checksum_of(const void* bytes, size_t size, uint64_t seed);

// Wraps around, since a stray write may have left any values.
inline int64_t sum_of(std::span<const Account> accounts, int64_t Account::*field) {
  uint64_t sum = 0;
  for (const Account& account : accounts) sum += static_cast<uint64_t>(account.*field);
  return static_cast<int64_t>(sum);
}

// For a call that was cut short after its addition was granted. Anything else is a stray write.
inline void complete_addition(OpenPiece& open, std::span<Account> accounts) {
  const int64_t sum_ns = sum_of(accounts, &Account::added_ns);
  const size_t place = account_of(open.granted_region);
  if (place >= accounts.size() || open.granted_ns < sum_ns ||
      (sum_ns != open.added_ns && sum_ns != open.granted_ns))
    return;
  accounts[place].added_ns += open.granted_ns - sum_ns;
  open.added_ns = open.granted_ns;
}

// Of a record that begins with its own checksum. The record has mostly just been written, and words
// that straddle two stores could not be read until those had reached the cache.
inline uint32_t seal_of(const void* record, size_t size, uint64_t seed = 0) {
  uint64_t first_word = 0;
  std::memcpy(&first_word, record, sizeof first_word);
  return checksum_of(static_cast<const char*>(record) + sizeof first_word, size - sizeof first_word,
                     seed ^ (first_word >> 32 << 32));
}

// The top of the count of steps tells it from what a stray write leaves.
inline constexpr uint64_t kStepBits = (uint64_t{1} << 48) - 1;
inline uint64_t seal_steps(uint64_t steps) { return steps | (steps * kGoldenRatio & ~kStepBits); }

inline size_t piece_bytes(uint32_t regions, bool wide) {
  PieceHeader piece{};
  piece.count = static_cast<uint16_t>(regions);
  piece.coding = wide ? PieceHeader::kWide : PieceHeader::kNarrow;
  return piece.bytes();
}

// A ring gets longer as its process names regions, so that it still holds kRingSteps. That
// happens at a moment when its pieces do not wrap around, so they stay where they are.
struct RingGrowth {
  static constexpr uint32_t kUnit = 256;

  uint32_t bytes = 0;  // A multiple of that.
  uint32_t shift = 0;  // Is added to a position before the remainder is taken.

  uint32_t step_bytes(bool has_ticks) const {
    return has_ticks ? bytes / kRingParts * (kRingParts - 1) : bytes;
  }
  uint64_t sealed() const { return seal_steps(uint64_t{bytes / kUnit} << 32 | shift); }
  // It is sound if it seals to `word` again.
  static RingGrowth from(uint64_t word) {
    return {static_cast<uint16_t>(word >> 32) * kUnit, static_cast<uint32_t>(word)};
  }
};

// It is part of the file's size, so it must stay as it is. With the most regions, it leaves no room
// for a block of half the ring.
inline size_t most_growth(const RingShape& shape) {
  constexpr uint64_t kSteps = kOutageSteps + kBlockSteps;
  if (shape.max_regions <= kMaxRegions) return 0;
  return kSteps * piece_bytes(shape.max_regions, false) / (kRingParts - 1) * kRingParts;
}

// Up to the hole for its growth.
inline size_t first_file_bytes(const RingShape& shape) {
  return size_t{shape.pieces_offset} + shape.ring_bytes + piece_bytes(shape.max_regions, true);
}

inline size_t ring_file_bytes(const RingShape& shape) {
  return first_file_bytes(shape) + most_growth(shape);
}

inline std::array<char, 16> ring_file_name(uint32_t rank) {
  std::array<char, 16> name{};
  std::snprintf(name.data(), name.size(), "%u.ring", rank);
  return name;
}

}  // namespace laggard
