#include "codec/decode/v2/stepwise/packed/far_cells.h"

LAGGARD_PACKED_BEGIN
namespace {

// An entry of the list has a place, then a context, then the room in half cells.
constexpr int kContextShift = 16;
constexpr int kRoomShift = 24;
// Likelihoods count the quarter octaves by which the origin's cell is less than certain.
constexpr int kQuarterOctave = 21;
constexpr float kLeastHit = 0.2F;
constexpr uint32_t kHabitParts = 6;  // A region's habit is how many of these of its flags said yes.

}  // namespace

// A round for each distance, so that what a flag says decides no branch.
void FarCells::code(const LineInHand& in_hand, size_t pass) {
  if (in_hand.cells.top_ns * in_hand.per_ns < 1) return;
  const LineInHand line = in_hand;
  int32_t* end = list_.data();
  for (size_t i = pass * layout_.pass; i < (pass + 1) * layout_.pass; i += kPack) {
    const Floats cell = load(line.cell + i);
    const Floats room = line.room(cell, load(line.origin_ns + i));
    const Floats hit = greater(1 - (load(line.up + i) + load(line.down + i)), kLeastHit);
    const Ints likelihood = (std::bit_cast<int32_t>(1.0F) - Ints(hit)) >> kQuarterOctave;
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
