#include "codec/decode/v2/strips.h"

namespace laggard::codec {
namespace {

// A whole vector on every processor. Lines have room for the last, partial one.
constexpr size_t kSide = 4;
using Four = float __attribute__((vector_size(kSide * sizeof(float))));

// Element j of from(i) becomes element i of to(j).
template <typename From, typename To>
void transpose_square(From from, To to) {
  Four rows[kSide];
  for (size_t i = 0; i < kSide; ++i) std::memcpy(&rows[i], from(i), sizeof(Four));
  const auto low = [](Four a, Four b) { return Four{a[0], b[0], a[1], b[1]}; };
  const auto high = [](Four a, Four b) { return Four{a[2], b[2], a[3], b[3]}; };
  const Four a = low(rows[0], rows[2]);
  const Four b = low(rows[1], rows[3]);
  const Four c = high(rows[0], rows[2]);
  const Four d = high(rows[1], rows[3]);
  const Four columns[kSide] = {low(a, b), high(a, b), low(c, d), high(c, d)};
  for (size_t j = 0; j < kSide; ++j) std::memcpy(to(j), &columns[j], sizeof(Four));
}

size_t whole_squares(size_t count) { return (count + kSide - 1) / kSide * kSide; }

}  // namespace

void lines_to_strips(std::span<const ConstLine> lines, Lines& strips) {
  const size_t ranks = lines[0].size();
  const size_t length = strip_length(lines.size() - 1);
  const std::vector<float> zeros(whole_squares(ranks));
  std::array<const float*, kMaxStrip> rows;
  rows.fill(zeros.data());
  std::ranges::transform(lines, rows.begin(), &ConstLine::data);
  strips.reshape(whole_squares(ranks), length);
  for (size_t rank = 0; rank < ranks; rank += kSide) {
    const std::array to{strips[rank].data(), strips[rank + 1].data(), strips[rank + 2].data(),
                        strips[rank + 3].data()};
    for (size_t lane = 0; lane < length; lane += kSide) {
      transpose_square([&](size_t i) { return rows[lane + i] + rank; },
                       [&](size_t j) { return to[j] + lane; });
    }
  }
}

void strips_to_lines(const Lines& strips, size_t ranks, size_t count, Lines& lines) {
  lines.reshape(whole_squares(count), ranks);
  for (size_t lane = 0; lane < count; lane += kSide) {
    const std::array to{lines[lane].data(), lines[lane + 1].data(), lines[lane + 2].data(),
                        lines[lane + 3].data()};
    for (size_t rank = 0; rank < ranks; rank += kSide) {
      transpose_square([&](size_t i) { return &strips[std::min(rank + i, ranks - 1)][lane]; },
                       [&](size_t j) { return to[j] + rank; });
    }
  }
}

}  // namespace laggard::codec
