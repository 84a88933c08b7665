// One account of who waits for whom: a step as some work, a wait for some partners, more work, and
// so on. Playing work through it gives the time that the work would take. Any thread may read it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "analysis/waits/partners.h"
#include "analysis/waits/pipeline.h"

namespace laggard::analysis {

// Some columns of work, and those of the wait that ends it.
struct Meeting {
  std::vector<size_t> work = {};
  std::vector<size_t> waits = {};
  std::vector<size_t> phases = {};  // The same work, as places in Phases::columns.

  // If only one group spends time in the wait: its ranks, among which any partners but everyone
  // are, and the usual transfer, which then delays only them.
  std::optional<RankRange> among = {};
  float transfer_ns = 0;
  std::optional<Pipeline> pipeline = {};  // If the work passes through one, and the waits are its.

  // By span of planes and rank: for how long it stays on after its partners have come. May be
  // empty.
  std::vector<float> stays_ns = {};
  size_t planes_of_span = 1;

  // By plane: which of the model's partners the trace has recorded for it. Empty if it has none.
  std::vector<uint8_t> recorded = {};

  void stay(size_t plane, std::span<float> clocks) const;

  // The part of a line over all ranks that is of those with the wait.
  std::span<float> own(std::span<float> line) const {
    return among ? line.subspan(among->first, among->count) : line;
  }
  bool operator==(const Meeting&) const = default;
};

struct WaitModel {
  static constexpr uint8_t kEveryone = 0;
  static constexpr uint8_t kNobody = 1;

  std::vector<Meeting> meetings;
  std::vector<Partners> partners = {{.everyone = true}, {}};
  std::vector<uint8_t> met = {};  // By plane and meeting: which of them. Empty if they are unknown.
  // With unknown partners, the share of its lead that each rank gives up at a meeting. One is a
  // barrier, and with zero the ranks meet only at the end.
  float pull = 1;

  uint8_t whom(size_t plane, size_t meeting) const {
    if (met.empty()) return pull == 1 ? kEveryone : kNobody;
    return met[plane * meetings.size() + meeting];
  }
  bool all_meet(size_t plane, size_t meeting) const { return whom(plane, meeting) == kEveryone; }
  std::optional<Pipeline> pipeline() const;
  // Whether all ranks meet in each plane, so that no plane's time depends on another's.
  bool has_barriers() const;
  // In how many of so many planes these ranks all meet.
  double count_meetings(size_t planes, std::span<const uint32_t> ranks) const;

  // `work` is by phase and rank. The last rank's clock is zero before and afterwards. Returns by
  // how much it has moved on.
  float play(size_t plane, std::span<const float> work, std::span<float> clocks) const;
  // The same for a plane by itself, from one barrier to the next. Without any, every meeting is
  // one.
  float play_alone(size_t plane, std::span<const float> work, size_t ranks) const;

  // The same meetings with unknown partners. A model stays as it is if some of its meetings are a
  // pipeline's or a group's, since those do not follow one another.
  WaitModel pulled(float share) const;

  // Plays one meeting's work and wait. Unless it is a pipeline, `waits` may be given for the wait's
  // times.
  void meet(size_t plane, size_t place, std::span<const float> work, std::span<float> clocks,
            std::span<float> waits = {}) const;
};

}  // namespace laggard::analysis
