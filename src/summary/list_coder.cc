#include "summary/list_coder.h"

#include <algorithm>

namespace laggard {
namespace {

// An expected height in steps that are finest around zero, where being listed is least certain.
int standing_of(int64_t height, int shift) {
  static constexpr uint8_t kStandings[] = {0, 1, 1, 1, 2, 2,  3,  4,  5,  6,  7,  7, 8,
                                           8, 9, 9, 9, 9, 10, 10, 10, 10, 10, 10, 11};
  return kStandings[std::clamp<int64_t>(height >> shift, -8, 16) + 8];
}

constexpr int kClearStanding = 9;  // From here on, heights are coded against what was expected.

// These are part of the stored form, like the table above.
// The first list's floor is expected to move by 2^-7 of itself.
constexpr int kFirstScaleShift = 7;
constexpr int kWidthBits = 6;  // Enough for the width of any floor.
// The bits that a choice of the writer must save to be made where it is the unlikely one.
constexpr int kSwitchBits = 3;
constexpr uint32_t kEvenChance = 32'768;
// With so many newcomers, the loads have been dealt anew.
constexpr uint32_t kUpheavalNewcomers = 7;
// A candidate is trusted from this many listings in a row.
constexpr int kTrustedHits = 3;
// The planes for which an absent candidate is remembered, if it was listed once or more often.
constexpr int kPatienceWithNew = 3;
constexpr int kPatienceWithKnown = 8;
// A miss of this many times the usual is a surprise. The limit keeps that product in 64 bits.
constexpr int64_t kSurprise = 16;
constexpr int kMostSurpriseShift = 56;

int bucket_of(uint32_t newcomers) {
  return newcomers == 0 ? 0 : newcomers < 3 ? 1 : newcomers < 6 ? 2 : 3;
}

// Without ties each entry goes straight to its place, with no branch that depends on the data.
void put_in_order(std::span<const RankValue> entries, std::span<RankValue> list) {
  uint32_t filled = 0;
  for (const RankValue& entry : entries) {
    size_t place = 0;
    for (const RankValue& other : entries) place += other.ns > entry.ns ? 1 : 0;
    list[place] = entry;
    filled |= 1U << place;
  }
  if (filled + 1 == 1U << list.size()) return;
  std::ranges::copy(entries, list.begin());
  std::sort(list.begin(), list.end(), slower);
}

}  // namespace

struct ListCoder::Plane {
  std::span<const RankValue> given;  // In units. The writer's alone.
  size_t length = 0;
  uint32_t newcomers = 0;
  bool upheaval = false;
  bool floor_taken = false;
  uint32_t expected = 0;  // A bit for each of `given` that is a candidate.
  std::array<RankValue, kSlowest> heights{};
  size_t coded = 0;
  // Each candidate's place in `given`, or else its length.
  std::array<uint8_t, kMostWaiting + kSlowest + 2> places{};

  uint64_t height_at(size_t place) const {
    return place < given.size() ? given[place].ns - given.back().ns : 0;
  }
  int64_t add(uint32_t rank, uint64_t height) {
    require_sound(height <= kMaxTallyNs);
    floor_taken |= height == 0;
    heights[coded++] = {rank, static_cast<int64_t>(height)};
    return static_cast<int64_t>(height);
  }
};

template <typename Coder>
void ListCoder::code(Coder& coder, ListModels& models, int64_t unit_ns, std::span<RankValue> list) {
  Plane plane = {.given = {}, .length = list.size()};
  if constexpr (Coder::kWrites) {
    for (size_t i = 0; unit_ns != 1 && i < list.size(); ++i) list[i].ns /= unit_ns;
    require_sound(std::ranges::is_sorted(list, slower));
    plane.given = list;
    find_candidates(plane);
  }
  code_floor(coder, models, plane);
  code_newcomer_count(coder, models, plane);
  code_candidates(coder, models, plane);
  code_newcomers(coder, models, plane);

  require_sound(plane.floor_taken);
  if constexpr (Coder::kWrites) {
    for (RankValue& entry : list) entry.ns -= static_cast<int64_t>(floor_);
  } else {
    put_in_order(std::span(plane.heights).first(plane.length), list);
  }
  require_sound((__int128{list[0].ns} + floor_) * unit_ns <= kMaxTallyNs);
  for (RankValue& entry : list) entry.ns = (entry.ns + static_cast<int64_t>(floor_)) * unit_ns;
}

// All candidates are compared at once, since a search for each would mispredict its end.
void ListCoder::find_candidates(Plane& plane) const {
  constexpr size_t kRoom = std::tuple_size_v<decltype(plane.places)>;
  std::array<uint32_t, kRoom> ranks{};
  for (size_t i = 0; i < count_; ++i) ranks[i] = candidates_[i].rank;
  std::array<uint32_t, kRoom> from_end{};
  for (uint32_t left = plane.length; const RankValue& entry : plane.given) {
    for (size_t i = 0; i < kRoom; ++i) from_end[i] = ranks[i] == entry.rank ? left : from_end[i];
    --left;
  }
  for (size_t i = 0; i < kRoom; ++i) plane.places[i] = plane.length - from_end[i];
}

template <typename Coder>
void ListCoder::code_floor(Coder& coder, ListModels& models, Plane& plane) {
  const uint64_t floor = Coder::kWrites ? plane.given.back().ns : 0;
  if (count_ == 0) {
    const auto width = static_cast<int>(coder.bits(width_of(floor), kWidthBits));
    floor_ = coder.bits(floor, width);
    floor_scale_ = miss_scale_ = gap_scales_[0] = gap_scales_[1] =
        Scale(floor_ >> kFirstScaleShift);
  } else {
    const uint64_t change =
        code_difference(coder, models.floor, floor - floor_, floor_scale_.shift());
    floor_scale_.update(size_of(change));
    floor_ += change;
    require_sound(floor_ <= kMaxTallyNs);
    const auto moved = static_cast<int64_t>(change);
    if (coder.bit(floor_alone_, Coder::kWrites && floor_moved_alone(plane, moved))) {
      for (size_t i = 0; i < count_; ++i) {
        candidates_[i].height =
            std::clamp(candidates_[i].height - moved, -kMaxTallyNs, kMaxTallyNs);
      }
    }
  }
  require_sound(floor_ <= kMaxTallyNs);
}

// A delayed rank pushes the last place up while the others stay. A slow step moves them all.
bool ListCoder::floor_moved_alone(const Plane& plane, int64_t moved) const {
  int saved_bits = 0;
  for (size_t i = 0; i < count_; ++i) {
    const size_t place = plane.places[i];
    if (place == plane.length) continue;
    const uint64_t miss = plane.height_at(place) - candidates_[i].height;
    const int shift = miss_scale_.shift();
    saved_bits += width_of(size_of(miss) >> shift) - width_of(size_of(miss + moved) >> shift);
  }
  return saved_bits >= (floor_alone_.chance() < kEvenChance ? 0 : kSwitchBits);
}

template <typename Coder>
void ListCoder::code_newcomer_count(Coder& coder, ListModels& models, Plane& plane) {
  for (size_t i = 0; Coder::kWrites && i < count_; ++i) {
    plane.expected |= (1U << plane.places[i]) & ((1U << plane.length) - 1);
  }
  const size_t wanted = plane.length - std::popcount(plane.expected);
  if (count_ == 0) {
    plane.newcomers = plane.length;
  } else {
    auto& more = models.more_newcomers[std::max(bucket_of(models.last_newcomers) - 1, 0)]
                                      [bucket_of(last_newcomers_)];
    while (plane.newcomers < plane.length &&
           coder.bit(more[plane.newcomers], plane.newcomers < wanted)) {
      ++plane.newcomers;
    }
  }
  models.last_newcomers = last_newcomers_ = plane.newcomers;
  plane.upheaval = plane.newcomers >= kUpheavalNewcomers;
}

template <typename Coder>
void ListCoder::code_candidates(Coder& coder, ListModels& models, Plane& plane) {
  const int shift = miss_scale_.shift();
  const int count = static_cast<int>(count_);
  int wanted = static_cast<int>(plane.length - plane.newcomers);
  int likely = 0;  // The candidates still to come that are expected to be listed.
  for (int i = 0; i < count; ++i) likely += candidates_[i].height >= 0 ? 1 : 0;

  size_t kept = 0;
  size_t waiting = 0;
  for (int i = 0; i < count; ++i) {
    Candidate candidate = candidates_[i];
    const int standing = standing_of(candidate.height, shift);
    const size_t place = plane.places[i];
    bool listed = wanted > 0;
    if (listed && wanted < count - i) {
      const int record = candidate.hits == 1 ? 0 : 1 + (candidate.absences == 0);
      const int room = std::clamp((wanted - likely + 5) / 2, 0, 4);
      listed = coder.bit(models.listed[standing][record][room], place < plane.length);
    }
    likely -= candidate.height >= 0 ? 1 : 0;
    if (listed) {
      --wanted;
      const uint64_t height = code_height(coder, models, plane, candidate, standing, shift, place);
      learn(candidate, plane.add(candidate.rank, height), plane.upheaval);
      candidates_[kept++] = candidate;
    } else {
      const int64_t capped =
          std::min(candidate.height, candidate.hits > 1 ? candidate.height >> 1 : 0);
      candidate.height = std::max(capped - (int64_t{1} << shift) / 2 - 1, -kMaxTallyNs);
      const int patience = plane.upheaval        ? 0
                           : candidate.hits == 1 ? kPatienceWithNew
                                                 : kPatienceWithKnown;
      const bool stays = (++candidate.absences <= patience) & (waiting < kMostWaiting);
      candidates_[kept] = candidate;
      kept += stays;
      waiting += stays;
    }
  }
  require_sound(wanted == 0);
  count_ = kept;
}

template <typename Coder>
inline uint64_t ListCoder::code_height(Coder& coder, ListModels& models, const Plane& plane,
                                       const Candidate& candidate, int standing, int shift,
                                       size_t place) {
  const uint64_t height = plane.height_at(place);
  if (coder.bit(models.on_floor[plane.floor_taken][standing], height == 0)) return 0;
  if (standing < kClearStanding) {
    return 1 +
           code_number(coder, models.low_height[plane.upheaval][standing], height - 1, shift + 2);
  }
  SignedModel& model = models.miss[plane.upheaval][candidate.hits - 1];
  return candidate.height + code_difference(coder, model, height - candidate.height, shift + 2);
}

// In rising order of height, each above the one before.
template <typename Coder>
void ListCoder::code_newcomers(Coder& coder, ListModels& models, Plane& plane) {
  uint64_t height = 0;
  size_t place = plane.given.size();
  for (uint32_t left = plane.newcomers; left > 0; --left) {
    uint32_t rank = 0;
    if constexpr (Coder::kWrites) {
      while (plane.expected >> --place & 1) continue;
      rank = plane.given[place].rank;
    }
    rank = models.ranks.code(coder, habit_, plane.upheaval, rank);
    for (size_t i = 0; i < count_; ++i) require_sound(candidates_[i].rank != rank);

    const uint64_t gap = plane.height_at(place) - height;
    if (plane.floor_taken && !coder.bit(models.on_floor[1][ListModels::kStandings], gap == 0)) {
      Scale& scale = gap_scales_[left == 1];
      NumberModel& model = models.gap[plane.upheaval][left == 1][habit_.last_source];
      const uint64_t step = 1 + code_number(coder, model, gap - 1, scale.shift());
      scale.update(step);
      height += step;
    }
    candidates_[count_++] = {.height = plane.add(rank, height), .rank = rank, .hits = 1};
  }
}

inline void ListCoder::learn(Candidate& candidate, int64_t height, bool upheaval) {
  candidate.absences = 0;
  const int64_t miss = height - candidate.height;
  if (!upheaval) miss_scale_.update(std::abs(miss));
  const int64_t surprise = kSurprise << std::min(miss_scale_.shift(), kMostSurpriseShift);
  const bool surprised = std::abs(miss) > surprise;
  if (upheaval || (surprised && (miss < 0 || candidate.hits < kTrustedHits))) {
    candidate.height = height;
    candidate.hits = upheaval ? 1 : 2;
  } else if (surprised) {  // A delay, most likely. A second one in a row is believed.
    candidate.hits = 2;
  } else {
    candidate.height += miss >> (candidate.hits < kTrustedHits ? 1 : 2);
    candidate.hits = std::min(candidate.hits + 1, kTrustedHits);
  }
}

template void ListCoder::code(Writer&, ListModels&, int64_t, std::span<RankValue>);
template void ListCoder::code(Reader&, ListModels&, int64_t, std::span<RankValue>);

}  // namespace laggard
