// The entropy codes of a rank's wait in an era: its offset, and its corrections. As in a channel,
// a reader's arguments for them are ignored. One coder belongs to one thread.
#pragma once

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/factors.h"
#include "codec/decode/v2/strips.h"

namespace laggard::codec {

inline constexpr int64_t kMaxWaitOffset = 1 << 22;

// A rank's corrections in the windows of an era.
struct Corrections {
  WindowSet lanes;  // Those that have one. The others' strides mean nothing.
  std::array<int64_t, kMaxBlockWindows> strides;
};

// The lanes of an era in which there is a wait, in order.
struct LiveLanes {
  void add(size_t lane, int level) {
    places[lane] = count;
    lanes[count] = lane;
    levels[count++] = level;
  }

  size_t count = 0;
  std::array<uint8_t, kMaxBlockWindows> places{};  // By lane, its place in the two lists.
  std::array<uint8_t, kMaxBlockWindows> lanes{};
  std::array<int, kMaxBlockWindows> levels{};  // Of the square of half a stride.
};

// When an outsider is expected, in steps of the offset.
struct Outlook {
  float lead = 0;  // Over the known partners.
  float deviation = 0;
};

class WaitSymbols {
 public:
  explicit WaitSymbols(Channel& channel) : channel_(channel) {}

  // About two for each doubling: a float's bits are its logarithm. Any float gives one.
  static int level_of(float value) {
    return (std::bit_cast<int32_t>(between(value, 0x1p-100F, 0x1p100F)) >> 22) - 254;
  }

  // `variance` is that of the offset, in squared steps.
  int64_t code_offset(int64_t offset, float variance) {
    const int level = offset_level(variance);
    if (!channel_.bit(moves_[level], offset != 0)) return 0;
    NumberModel& model = offset_size_[level / 2];
    return code_nonzero(model.negative, model, model, offset, kMaxWaitOffset);
  }

  // An outsider can only lengthen the wait. Each further group of steps is taken or not, by how far
  // it lies past the expected arrival. `variance` is that without an outsider.
  int64_t code_open_offset(int64_t offset, float variance, Outlook outlook) {
    const int level = offset_level(variance);
    const auto place_of = [&, scale = 2 / outlook.deviation](int64_t steps) {
      const float place = (static_cast<float>(steps) - outlook.lead) * scale + 8;
      return static_cast<int>(between(place, 0, kPlaces - 1));
    };
    if (!channel_.bit(rises_[level / 3][place_of(0)], offset > 0)) {
      if (!channel_.bit(falls_[level], offset < 0)) return 0;
      return -1 - static_cast<int64_t>(channel_.number(fall_size_, -offset - 1, kMaxWaitOffset));
    }
    const int width = std::clamp(level_of(outlook.deviation) / 2, 0, 20);
    const int plain = std::max(width - 1, 0);
    const int64_t wanted = (offset - 1) >> plain;
    int64_t groups = 0;
    while (groups < kMostGroups &&
           channel_.bit(rises_on_[groups > 0][width > 0][place_of(1 + (groups << plain))],
                        groups < wanted)) {
      ++groups;
    }
    if (groups == kMostGroups) groups += channel_.number(far_, wanted - groups, kMaxWaitOffset);
    return 1 + (groups << plain) + static_cast<int64_t>(channel_.bits(offset - 1, plain));
  }

  // The levels are those of the noise's variance, and of the square of the usual half stride. A
  // `low` prediction is seldom too large.
  void code_corrections(const LiveLanes& live, int level, int usual_level, bool low,
                        Corrections& corrections) {
    WindowSet wanted = std::exchange(corrections.lanes, {});
    // Most quiet ranks have none, which one flag says. If not, at least one is owed.
    const int usual = noise_level(level - usual_level);
    bool owed = usual < kQuietLevels;
    if (owed && !channel_.bit(any_[usual][width_of(live.count) / 2], !wanted.empty())) return;
    int count = 0;
    int lean = 0;
    const auto noise_at = [&](size_t i) { return noise_level(level - live.levels[i]); };
    const auto first_flag = [&](size_t i) -> Flag& { return first_[width_of(live.count - i)]; };
    const auto flag = [&](size_t i) -> Flag& { return corrected_[noise_at(i)][count]; };
    for (size_t i = 0;; ++i, owed = false) {
      const size_t next = wanted.empty() ? live.count : live.places[wanted.take_first()];
      i = owed ? channel_.first_set(i, live.count, next, first_flag)
               : channel_.first_set(i, live.count, next, flag);
      if (i == live.count) return;
      int64_t& strides = corrections.strides[live.lanes[i]];
      strides = code_nonzero(negative_[low][std::clamp(lean, -1, 1) + 1], up_[noise_at(i) / 3],
                             down_[noise_at(i) / 3], strides, kMaxSymbol);
      corrections.lanes.add(live.lanes[i]);
      lean += strides < 0 ? -1 : 1;
      count = std::min(count + 1, 2);
    }
  }

 private:
  static constexpr int kNoiseLevels = 27;
  static constexpr int kLevelOfTheBound = 10;  // Of noise as large as the tolerance.
  static constexpr int kQuietLevels = 7;
  static constexpr int kOffsetLevels = 6;
  static constexpr int kPlaces = 18;  // Half deviations, from four before the expected arrival.
  static constexpr int64_t kMostGroups = 24;

  static int noise_level(int level) {
    return std::clamp(level + kLevelOfTheBound, 0, kNoiseLevels - 1);
  }
  static int offset_level(float variance) {
    return std::clamp((level_of(variance) >> 1) + 5, 0, kOffsetLevels - 1);
  }

  int64_t code_nonzero(Flag& sign, NumberModel& up, NumberModel& down, int64_t value,
                       int64_t limit) {
    const bool negative = channel_.bit(sign, value < 0);
    const auto size =
        1 + static_cast<int64_t>(channel_.number(negative ? down : up, std::abs(value) - 1, limit));
    return negative ? -size : size;
  }

  Channel& channel_;
  Flag moves_[kOffsetLevels], falls_[kOffsetLevels];
  Flag rises_[2][kPlaces], rises_on_[2][2][kPlaces];
  NumberModel offset_size_[kOffsetLevels / 2], fall_size_, far_;
  Flag any_[kQuietLevels][5], first_[10], corrected_[kNoiseLevels][3], negative_[2][3];
  NumberModel up_[kNoiseLevels / 3], down_[kNoiseLevels / 3];
};

}  // namespace laggard::codec
