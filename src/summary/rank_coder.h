// Codes ranks that a list did not expect. Most were lately seen in another region's list, because
// a rank with much of the mesh is slow nearly everywhere. One coder belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cwchar>

#include "entropy/number_coder.h"

namespace laggard {

// Ranks, the most recently added first. The oldest falls out.
template <size_t kCapacity>
class RecentRanks {
 public:
  size_t size() const { return size_; }
  // size() if absent.
  size_t find(uint32_t rank) const {
    const wchar_t* const found = std::wmemchr(ranks_.data(), static_cast<wchar_t>(rank), size_);
    return found != nullptr ? found - ranks_.data() : size_;
  }
  uint32_t take(size_t place) {
    require_sound(place < size_);
    const auto rank = std::bit_cast<uint32_t>(ranks_[place]);
    std::copy(ranks_.begin() + place + 1, ranks_.begin() + size_, ranks_.begin() + place);
    --size_;
    return rank;
  }
  uint32_t renew(size_t place) {
    require_sound(place < size_);
    const auto rank = std::bit_cast<uint32_t>(ranks_[place]);
    put_first(rank, place);
    return rank;
  }
  void add(uint32_t rank) {
    size_ = std::min(size_ + 1, kCapacity);
    put_first(rank, size_ - 1);
  }

 private:
  void put_first(uint32_t rank, size_t moved) {
    std::copy_backward(ranks_.begin(), ranks_.begin() + moved, ranks_.begin() + moved + 1);
    ranks_[0] = static_cast<wchar_t>(rank);
  }

  // The C library searches wide characters in vectors.
  static_assert(sizeof(wchar_t) == sizeof(uint32_t));
  std::array<wchar_t, kCapacity> ranks_{};
  size_t size_ = 0;
};

class RankCoder {
 public:
  enum Source : uint8_t { kRegular, kSeenOnce, kNear, kAnywhere };

  // What the ranks of one region's lists tend to be.
  struct Habit {
    std::array<std::array<BitModel, 3>, 8> source;  // By the last source, and by upheaval.
    Source last_source = kAnywhere;
    uint32_t last_rank = 0;
  };

  explicit RankCoder(uint32_t ranks) : ranks_(ranks) {}

  // `upheaval` says that most of the list is unexpected.
  template <typename Coder>
  uint32_t code(Coder& coder, Habit& habit, bool upheaval, uint32_t rank) {
    size_t place = 0;
    const Source wanted = Coder::kWrites ? locate(rank, habit.last_rank, place) : kAnywhere;
    auto& models = habit.source[habit.last_source * 2 + upheaval];
    int source = kRegular;
    while (source < kAnywhere && coder.bit(models[source], source < wanted)) ++source;

    uint64_t coded = 0;
    if (source == kRegular) {
      coded = regulars_.renew(code_number(coder, regular_place_[upheaval], place, kPlaceShift));
    } else if (source == kSeenOnce) {
      coded = seen_once_.take(code_number(coder, once_place_[upheaval], place, kPlaceShift));
      regulars_.add(coded);
    } else {
      const uint64_t last = habit.last_rank;
      coded = source == kNear
                  ? last + code_difference(coder, distance_, rank - last, kDistanceShift)
                  : coder.bits(rank, width_of(ranks_ - 1));
      require_sound(coded < ranks_);
      seen_once_.add(coded);
    }
    habit.last_source = static_cast<Source>(source);
    return habit.last_rank = static_cast<uint32_t>(coded);
  }

 private:
  // Part of the stored form: the expected widths of a place among recent ranks and of a distance,
  // and the fraction of all ranks within which one is near another.
  static constexpr int kPlaceShift = 3;
  static constexpr int kDistanceShift = 2;
  static constexpr uint32_t kNearFraction = 64;

  Source locate(uint32_t rank, uint32_t last_rank, size_t& place) const {
    if (place = regulars_.find(rank); place < regulars_.size()) return kRegular;
    if (place = seen_once_.find(rank); place < seen_once_.size()) return kSeenOnce;
    return size_of(uint64_t{rank} - last_rank) <= ranks_ / kNearFraction ? kNear : kAnywhere;
  }

  uint32_t ranks_;
  RecentRanks<512> regulars_;
  RecentRanks<256> seen_once_;
  std::array<NumberModel, 2> regular_place_;
  std::array<NumberModel, 2> once_place_;
  SignedModel distance_;
};

}  // namespace laggard
