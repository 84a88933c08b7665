#include "codec/decode/v2/stepwise/packed/far_cells.h"

LAGGARD_PACKED_BEGIN
namespace {

// An entry of the list has a place, then a context, then the room in half cells.
constexpr int kContextShift = 16;
constexpr int kRoomShift = 24;
constexpr float kLeastOdds = 0.125F;  // Of a miss. Likelihoods go up from here in octaves.
constexpr uint32_t kHabitParts = 6;  // A region's habit is how many of these of its flags said yes.

}  // namespace

// A round for each distance, so that what a flag says decides no branch.
void FarCells::code(const LineInHand& in_hand, size_t pass) {
  const LineInHand line = in_hand;
  int32_t* end = list_.data();
  for (size_t i = pass * layout_.pass; i < (pass + 1) * layout_.pass; i += kPack) {
    const Floats cell = load(line.cell + i);
    const Floats origin_ns = load(line.origin_ns + i);
    const Floats room =
        (cell > 0 ? line.cells.top_ns - origin_ns : origin_ns - line.cells.reach_ns) * line.per_ns;
    // Rounding can put a writer's value just past the room. A correction will fetch it.
    const Floats most = to_floats(to_ints(between(room, 0, kMostCells))) + 1;
    store(line.cell + i, lesser(greater(cell, -most), most));
    const Floats miss = load(line.up + i) + load(line.down + i);
    const Ints likelihood =
        (Ints(greater(miss / (1 - miss), kLeastOdds)) - std::bit_cast<int32_t>(kLeastOdds)) >> 23;
    const Ints context = (cell > 0 ? likelihood + kLikelihoods : likelihood) * kRooms;
    const Ints halves = to_ints(between(room + room, 0, 2 * kCounted + kRooms)) - 2;
    keep(cell != 0 ? ~halves : 0,
         counting_from(i) | context << kContextShift | halves << kRoomShift, end);
  }
  Tally& tally = tallies_[line.region];
  auto& farther = farther_[std::min<int>(kHabitParts * tally.went_on / tally.asked, kHabits - 1)];
  for (int count = 1; count < kCounted && end != list_.data(); ++count) {
    int32_t* kept = list_.data();
    uint32_t went_on = 0;
    for (const int32_t* next = list_.data(); next < end; ++next) {
      const int32_t entry = *next;
      float& cell = line.cell[static_cast<uint16_t>(entry)];
      Flag& flag = farther[count - 1][static_cast<uint8_t>(entry >> kContextShift) +
                                      std::min(entry >> kRoomShift, kRooms - 1)];
      const bool goes_on = channel_.bit(flag, std::abs(cell) > count);
      cell = std::copysign(greater(std::abs(cell), count + goes_on), cell);
      *kept = entry - (2 << kRoomShift);
      kept += goes_on & (*kept >= 0);
      went_on += goes_on;
    }
    tally.asked += end - list_.data();
    tally.went_on += went_on;
    end = kept;
  }
  for (const int32_t* next = list_.data(); next < end; ++next) {
    float& cell = line.cell[static_cast<uint16_t>(*next)];
    cell = std::copysign(
        static_cast<float>(kCounted + code_rest(cell > 0, greater(std::abs(cell) - kCounted, 0))),
        cell);
  }
}

uint32_t FarCells::code_rest(bool rises, uint32_t wanted) {
  NumberModel& model = rests_[rises][std::min(width_of(recent_ / 4), kSizes - 1)];
  const uint32_t rest = channel_.number(model, wanted, kMostCells);
  recent_ += rest - (recent_ + 7) / 8;
  return rest;
}

LAGGARD_PACKED_END
