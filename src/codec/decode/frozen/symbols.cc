#include "codec/decode/frozen/symbols.h"

#include <cmath>

namespace laggard::codec {
namespace {

// The hints that the coder adds itself come first.
enum OwnHint { kConstant, kLeft, kSecondLeft, kNearLeft, kEcho, kOwnHints };
constexpr uint32_t kNearest = 8;  // kNearLeft counts the nonzero symbols from 3 to this far back.
constexpr float kNearShare = 0.25F;

constexpr int kMaxDensity = 60;
constexpr float kDensityBits = 5;  // What a line's own density costs to store.
// A line is sparse with up to two nonzero symbols, and one more for each so many positions.
constexpr uint32_t kPositionsForASparseSymbol = 512;
constexpr float kBitsOfASquaredShift = 0.35F;  // Half of ln 2, for each nonzero symbol.
constexpr uint32_t kMostRecentSize = 1U << 20;

// The symbol loop keeps logits in sixteenths, and looks up the chance of a zero.
constexpr int kLogitScale = 16;
constexpr int kMaxLogit = 14 * kLogitScale;
constexpr auto kZeroChances = [] {
  std::array<uint16_t, 2 * kMaxLogit + 1> chances{};
  for (int logit = -kMaxLogit; logit <= kMaxLogit; ++logit) {
    const float nonzero = chance_of(static_cast<float>(logit) / kLogitScale);
    chances[logit + kMaxLogit] = 65'536 - static_cast<int>(65'536 * nonzero);
  }
  return chances;
}();

int scaled(float logit) { return static_cast<int>(nearest(between(logit, -99, 99) * kLogitScale)); }

struct Scratch {
  Hints hints;
  std::array<Line, kOwnHints> own;
  Lines lines;  // The logits, and two spare.
  std::vector<int32_t> scaled_logits;
};
thread_local Scratch scratch;

}  // namespace

void SymbolCoder::code(uint32_t length, Symbols& symbols, const Describe& describe) {
  const Mode before = std::exchange(last_mode_, kEmpty);
  if (!channel_.bit(any_[before], !symbols.empty())) return;
  const bool dense =
      channel_.bit(dense_[before], symbols.size() > 2 + length / kPositionsForASparseSymbol);
  last_mode_ = dense ? kDense : kSparse;
  if (!dense) return code_sparse({0, length}, 0, symbols, symbols);
  weigh_hints(length, describe);
  const float wanted = channel_.writing() ? fit_density(symbols.size()) : 0;
  const auto halves = std::lround(between(2 * wanted, -kMaxDensity, kMaxDensity));
  const float density = 0.5F * channel_.signed_number(density_, halves, kMaxDensity);
  code_dense(density, symbols);
  learn(density, symbols);
}

// `lonely` counts the halvings in a row that left one half empty.
void SymbolCoder::code_sparse(RankRange range, int lonely, std::span<const Symbol> wanted,
                              Symbols& symbols) {
  if (range.count == 1) {
    const int64_t value = wanted.empty() ? 1 : wanted[0].value;
    const int64_t size = 1 + channel_.number(sparse_size_, std::abs(value) - 1, kMaxSymbol);
    const bool negative = channel_.bit(sparse_size_.negative, value < 0);
    if (!channel_.writing()) symbols.push_back({range.first, negative ? -size : size});
    return;
  }
  const RankRange low{range.first, range.count / 2};
  const RankRange high{low.end(), range.count - low.count};
  const auto in_low =
      wanted.first(std::ranges::lower_bound(wanted, high.first, {}, &Symbol::at) - wanted.begin());
  const auto in_high = wanted.subspan(in_low.size());
  Flag& both = both_halves_[std::min(lonely, 2)][std::bit_width(range.count) - 1];
  if (channel_.bit(both, !in_low.empty() && !in_high.empty())) {
    code_sparse(low, 0, in_low, symbols);
    code_sparse(high, 0, in_high, symbols);
  } else {
    code_sparse(channel_.bits(in_low.empty(), 1) ? high : low, lonely + 1, wanted, symbols);
  }
}

void SymbolCoder::weigh_hints(uint32_t length, const Describe& describe) {
  scratch.hints.clear(length);
  scratch.lines.reshape(3, length);
  for (Line& line : scratch.own) line = scratch.hints.add();
  describe(scratch.hints);
  std::ranges::fill(scratch.lines[0], odds_.weight(kConstant));
  odds_.weigh(scratch.hints, kOwnHints, scratch.lines[0]);
}

// The shift of all logits with which the line expects about as many nonzero symbols as it has.
float SymbolCoder::fit_density(size_t nonzero) const {
  const ConstLine logits = scratch.lines[0];
  const float length = logits.size();
  const float share = nonzero / length;
  const float neighbours = share * (odds_.weight(kLeft) + odds_.weight(kSecondLeft) +
                                    odds_.weight(kNearLeft) * kNearShare * (kNearest - 2) +
                                    odds_.weight(kEcho) * scratch.hints.echoes.size());
  const auto logit_of = [=](float count) {
    return std::log2((count + 0.5F) / (length - count + 0.5F));
  };
  float shift = 0;
  for (int round = 0; round < 2; ++round) {
    const auto chance = [=](size_t i) { return chance_of(logits[i] + (shift + neighbours)); };
    shift += logit_of(nonzero) - logit_of(sum_lanes(logits.size(), chance));
  }
  const float saved_bits = kBitsOfASquaredShift * shift * shift * nonzero * (1 - share);
  return saved_bits > kDensityBits ? shift : 0;
}

void SymbolCoder::code_dense(float density, Symbols& symbols) {
  const ConstLine exact_logits = scratch.lines[0];
  const uint32_t length = exact_logits.size();
  scratch.scaled_logits.resize(length);
  const std::span logits = scratch.scaled_logits;
  for_lanes(length, [=](size_t i) { logits[i] = scaled(exact_logits[i] + density); });
  const int left = scaled(odds_.weight(kLeft));
  const int second_left = scaled(odds_.weight(kSecondLeft));
  const int near = scaled(odds_.weight(kNearLeft) * kNearShare);
  const int echo = scaled(odds_.weight(kEcho));
  std::array<int, 1 << kNearest> after_recent{0, left, second_left, left + second_left};
  for (size_t recent = 4; recent < after_recent.size(); ++recent) {
    after_recent[recent] = after_recent[recent - std::bit_floor(recent)] + near;
  }

  const Hints& hints = scratch.hints;
  const bool writing = channel_.writing();
  size_t done = 0;
  uint32_t next = writing ? symbols[0].at : length;
  uint8_t recent = 0;  // A bit for each of the last symbols, set if it was nonzero.
  for (uint32_t at = 0; at < length; ++at) {
    const int logit = std::clamp(logits[at] + after_recent[recent], -kMaxLogit, kMaxLogit);
    if (!channel_.bit(kZeroChances[logit + kMaxLogit], at == next)) {
      recent <<= 1;
      continue;
    }
    const int last = recent & 3 ? 1 + (symbols[done - 1].value < 0) : 0;
    const int run = (recent & 1) + ((recent & 3) == 3);
    const int lean = static_cast<int>(nearest(between(2 * hints.leaning(at), -2, 2))) + 2;
    const int64_t value =
        code_nonzero(writing ? symbols[done].value : 0, logit, negative_[last][run][lean]);
    if (!writing) symbols.push_back({at, value});
    next = ++done < symbols.size() ? symbols[done].at : length;
    recent = recent << 1 | 1;
    for (const uint32_t distance : hints.echoes) {
      if (at + distance < length) logits[at + distance] += echo;
    }
  }
}

// Where a nonzero symbol is likely it also tends to be large, and timings have a longer upper tail.
int64_t SymbolCoder::code_nonzero(int64_t value, int logit, Flag& sign) {
  const bool negative = channel_.bit(sign, value < 0);
  // Two levels to an octave of the recent sizes above one, which are kept in 256ths.
  const uint32_t recent = recent_size_ / 16 + 1;
  const int octave = std::bit_width(recent / 2);
  const int level = 2 * octave + (2 * recent >> octave & 1);
  const int likelihood = std::clamp((logit + 4 * kLogitScale) / (2 * kLogitScale), 0, 3);
  int64_t size = 1;
  if (channel_.bit(above_one_[negative][likelihood][std::min(octave, 7)], std::abs(value) > 1)) {
    const int expected = std::clamp((level - 6) * 2 / 3, 0, kSizeLevels - 1);
    if (channel_.bit(above_two_[negative][expected], std::abs(value) > 2)) {
      size = 3 + channel_.number(size_[negative][expected / 2], std::abs(value) - 3, kMaxSymbol);
    } else {
      size = 2;
    }
  }
  recent_size_ +=
      std::min<int64_t>(size - 1, 4 + recent_size_ / 32) * 16 - (recent_size_ + 15) / 16;
  recent_size_ = std::min(recent_size_, kMostRecentSize);
  return negative ? -size : size;
}

void SymbolCoder::learn(float density, const Symbols& symbols) {
  if (!odds_.takes_lesson()) return;
  const auto& own = scratch.own;
  const Line logits = scratch.lines[0];
  const Line outcomes = scratch.lines[1];
  for (const Line line : own) std::ranges::fill(line, 0);
  std::ranges::fill(own[kConstant], 1);
  std::ranges::fill(outcomes, 0);
  for (const Symbol& symbol : symbols) {
    const auto mark = [&](OwnHint hint, uint32_t distance, float amount) {
      if (symbol.at + distance < logits.size()) own[hint][symbol.at + distance] += amount;
    };
    outcomes[symbol.at] = 1;
    mark(kLeft, 1, 1);
    mark(kSecondLeft, 2, 1);
    for (uint32_t distance = 3; distance <= kNearest; ++distance) {
      mark(kNearLeft, distance, kNearShare);
    }
    for (const uint32_t distance : scratch.hints.echoes) mark(kEcho, distance, 1);
  }
  odds_.shift(density);
  std::ranges::fill(logits, 0);
  odds_.weigh(scratch.hints, 0, logits);
  odds_.learn(scratch.hints, logits, outcomes, scratch.lines[2]);
  odds_.shift(-density * 0.5F);  // The next line is expected halfway back.
}

}  // namespace laggard::codec
