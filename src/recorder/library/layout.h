// How rings lie in a ring folder. The recorder and the agent share nothing else.
//
// The folder holds one file "RANK.ring" for each process, and the file "index", to which each
// recorder appends an entry once its ring is ready. RingOffsets lists the parts of a ring file.
//
// The ring itself holds pieces. A piece is the process's values from one moment to another, and
// ends with a step or at the first call after a tick. Pieces follow each other without a break, so
// the agent can add them up into steps or into ticks, whichever the run asks for later.
//
// Pieces are addressed by position: the bytes written before them. A piece starts at its position
// modulo `ring_bytes` and is never split: one that passes the end spills into spare room there.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <span>

#include "model/limits.h"
#include "model/row.h"
#include "model/schedule.h"
#include "recorder/library/process.h"

namespace laggard {

inline constexpr uint64_t kRingMagic = 0x32474e495247414c;  // "LAGRING2"
inline constexpr uint64_t kMaxRingBytes = uint64_t{1} << 30;
inline constexpr char kIndexName[] = "index";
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
// Under torchrun, one has the first process's worker_started_ns.
inline constexpr char kWorkerName[] = "worker";
inline constexpr uint32_t kMaxLaunches = 10'000;

// The first entry fixes `ranks` for the folder. Entries that differ are from another launch.
struct IndexEntry {
  uint32_t rank;
  uint32_t ranks;
};

// Never changes after set-up.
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

// The same in version 1, whose rings statically linked programs still make.
struct RingHeader {
  // Not 1, as in version 1, because a stray write could well be.
  static constexpr uint32_t kFinished = 0xf1415ed0;

  RingShape shape;

  // The recorder writes what a counter covers first, and `finished` last of all.
  alignas(64) std::atomic<uint64_t> steps;  // See seal_steps.
  std::atomic<uint64_t> head;               // The position after the last piece.
  std::atomic<uint64_t> wide_end;  // The position after the last piece with a value past 2^32.
  std::atomic<uint32_t> table_bytes;
  std::atomic<uint32_t> finished;

  // The agent writes these, once a block: too seldom to deserve a cache line of their own.
  std::atomic<uint64_t> released;  // The process's steps below this are of no more use.
  std::atomic<uint64_t> tail;      // The position of the oldest piece.
};
static_assert(sizeof(RingHeader) == 128 && std::atomic<uint64_t>::is_always_lock_free);

// Followed by `count` little-endian values, and padding to a multiple of eight bytes.
struct PieceHeader {
  enum Coding : uint8_t {
    kNarrow,  // Four bytes for each region, in the order of the table.
    kWide,    // Eight.
    kSparse,  // Eight for each that is not zero, with the region above kSparseShift.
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
  uint8_t begins_step;
  uint8_t ends_step;  // The step in which it began.

  size_t bytes() const {
    return sizeof(PieceHeader) + (size_t{count} * (coding == kNarrow ? 4 : 8) + 7) / 8 * 8;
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
  int64_t last_step_end_ns;    // Or `opened_ns`.
  int64_t usual_step_ns;       // The mean of the latest steps.
  int64_t longest_step_ns;     // Not counting the first, which holds the program's set-up.
  uint64_t pieces_since_step;  // So many ticks have had a call.
  // Steps are merged for haste if they are too fast, or if the clock cuts. Others become gaps.
  uint64_t in_haste;
  uint64_t hasty_head;  // The position after the last piece that merged steps for haste.
};

// The piece in progress, from which the agent knows a process that makes no call for a long time.
// Its values follow in the file. Only the recorder writes here.
struct OpenPiece {
  static constexpr uint32_t kMaxDepth = 63;
  struct Open {
    uint16_t region;
    bool lasting;
  };

  PieceStart start;
  // The ticks of all regions add up to the time from the start to `last_ticks`, and their added
  // times to `added_ns`, unless a stray write has hit one.
  int64_t last_ticks;
  int64_t added_ns;
  uint32_t depth;
  uint32_t is_adding;         // A call may have read the clock, and not yet added its time.
  Open stack[kMaxDepth + 1];  // The first takes the time outside every region.
};

struct RingState {  // NOLINT(clang-analyzer-optin.performance.Padding): by who writes what.
  static constexpr size_t kNameBytes = 64;
  // In `parents`, followed by one number for each region.
  enum Parent : uint16_t { kNotEntered, kNoOneParent, kFirstParent };

  // Set once, but `windows` may turn from kAuto to kClock.
  Windows windows;
  uint8_t is_handle;
  std::atomic<uint8_t> is_locked;  // Since release 1.3. See ring_lock.h.
  uint32_t step_bytes;             // The part of the ring that pieces cut by the clock leave alone.
  uint32_t first_step_seconds;
  uint64_t clock_identity;
  char executable[kNameBytes];

  char group[kNameBytes];
  std::atomic<uint32_t> changes;  // Rises after the group or a region's parent has changed.
  // For each level, the position after the last piece that was cut at it.
  std::atomic<uint64_t> level_heads[kTickLevels];

  // The agent writes these. The run's clock is the ring's and `base_ns`. Until that has a checksum,
  // it is what the calendar said when the ring opened. Then it never changes, so that every agent
  // puts a piece in the same tick.
  std::atomic<int64_t> base_ns;
  std::atomic<uint32_t> base_checksum;
  std::atomic<uint32_t> asked_level;  // One more than the least level, while the clock cuts.
  std::atomic<int64_t> drift_ns;      // To be taken into the ring's clock with the next piece.
  std::atomic<int64_t> alive_ns;      // When the process was last seen to run.

  alignas(64) OpenPiece open;
};

// A process's region table only grows. It is a run of these, each followed by its name.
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
  explicit RingOffsets(size_t regions)
      : ns(ticks + (regions + 1) * sizeof(int64_t)),
        entries(ns + regions * sizeof(int64_t)),
        parents(entries + regions * sizeof(RegionEntry)),
        recorder((parents + regions * sizeof(uint16_t) + 63) / 64 * 64) {}

  size_t state = sizeof(RingHeader);
  size_t ticks = state + sizeof(RingState);  // Has one more place, for time in no region.
  size_t ns;
  size_t entries;
  size_t parents;
  size_t recorder;  // Its private state.
};

template <typename Part>
Part* part_of(RingHeader* ring, size_t offset) {
  return reinterpret_cast<Part*>(reinterpret_cast<char*>(ring) + offset);
}

// Multiplying by this spreads a number over the high bits.
inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

uint32_t checksum_of(const void* bytes, size_t size, uint64_t seed);

// Wraps around, since a stray write may have left any values.
inline int64_t sum_of(std::span<const int64_t> values) {
  uint64_t sum = 0;
  for (const int64_t value : values) sum += static_cast<uint64_t>(value);
  return static_cast<int64_t>(sum);
}

// Of a record that begins with its own checksum. The record has mostly just been written, and words
// that straddle two stores could not be read until those had reached the cache.
inline uint32_t seal_of(const void* record, size_t size, uint64_t seed = 0) {
  uint64_t first_word = 0;
  std::memcpy(&first_word, record, sizeof first_word);
  return checksum_of(static_cast<const char*>(record) + sizeof first_word, size - sizeof first_word,
                     seed ^ (first_word >> 32 << 32));
}

// Since version 2, the top of the count of steps tells it from what a stray write leaves.
inline constexpr uint64_t kStepBits = (uint64_t{1} << 48) - 1;
inline uint64_t seal_steps(uint64_t steps) { return steps | (steps * kGoldenRatio & ~kStepBits); }

inline size_t piece_bytes(uint32_t regions, bool wide) {
  PieceHeader piece{};
  piece.count = static_cast<uint16_t>(regions);
  piece.coding = wide ? PieceHeader::kWide : PieceHeader::kNarrow;
  return piece.bytes();
}

inline size_t ring_file_bytes(const RingShape& shape) {
  return size_t{shape.pieces_offset} + shape.ring_bytes + piece_bytes(shape.max_regions, true);
}

inline std::array<char, 16> ring_file_name(uint32_t rank) {
  std::array<char, 16> name{};
  std::snprintf(name.data(), name.size(), "%u.ring", rank);
  return name;
}

}  // namespace laggard
