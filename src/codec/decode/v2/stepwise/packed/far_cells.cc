#include "codec/decode/v2/stepwise/packed/far_cells.h"

#include "codec/decode/v2/stepwise/packed/side_coder.h"

LAGGARD_PACKED_BEGIN

void FarCells::code(const LineInHand& line, size_t pass) {
  constexpr size_t kBatch = 2 * kLanes;  // The last may reach past the pass, and past the line.
  for (size_t first = pass * layout_.pass, end = first + layout_.pass; first < end;
       first += kBatch) {
    uint64_t far = 0;
#pragma GCC unroll 8
    for (size_t k = 0; k < kBatch; k += kShorts) {
      far |= uint64_t{bits_where(1 - magnitude(load(line.cell + first + k)))} << k;
    }
    if (end - first < kBatch) far &= UINT32_MAX;
    for (; far != 0; far &= far - 1) code_one(line, first + std::countr_zero(far));
  }
}

[[gnu::noinline]] void FarCells::code_one(const LineInHand& line, size_t i) {
  const int above = (line.ceiling[0] - line.origin[i] + line.reach[0]) >> line.cell_bits;
  const int below = -((line.reach[0] - line.origin[i]) >> line.cell_bits);
  const int lean = (line.odds[kUp][i] - line.odds[kDown][i]) / kOctave;
  bool rises = above >= kFarCell;
  if (rises && below >= kFarCell) {
    rises = channel_.bit(rises_[std::clamp(lean + kLeans / 2, 0, kLeans - 1)], line.cell[i] > 0);
  }
  const int room = (rises ? above : below) - kFarCell;
  const int wanted = std::abs(line.cell[i]) - kFarCell;
  uint32_t& usual = sizes_[line.region];
  const int size = std::min(width_of(usual / 8), kSizes - 1);
  int past = 0;
  while (
      past < std::min(room, kCounted) &&
      channel_.bit(farther_[rises][size][past][std::min(room - past, kRooms) - 1], wanted > past)) {
    ++past;
  }
  if (past == kCounted)
    past += channel_.number(rests_[size], std::max(wanted - past, 0), room - past);
  usual += 4 * past - (usual + 15) / 16;
  line.cell[i] = static_cast<int16_t>(rises ? kFarCell + past : -kFarCell - past);
}

LAGGARD_PACKED_END
