// The entropy coder for lines of small integers that are mostly zero. An empty line costs one flag,
// a sparse one is halved down to its nonzero symbols as a zerotree coder would, and a dense one is
// coded symbol by symbol in the context of its neighbours. One coder belongs to one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/odds.h"
#include "model/range.h"

namespace laggard::codec {

inline constexpr int64_t kMaxSymbol = int64_t{1} << 54;

struct Symbol {
  uint32_t at = 0;
  int64_t value = 0;
};
// A line's nonzero symbols, in order of position.
using Symbols = std::vector<Symbol>;

// Adds the hints for a line, if the coder turns out to need them.
using Describe = std::function<void(Hints&)>;

class SymbolCoder {
 public:
  explicit SymbolCoder(Channel& channel) : channel_(channel) {}

  // Codes a line of `length` positions. A reader appends to `symbols`, which start empty.
  void code(uint32_t length, Symbols& symbols, const Describe& describe);
  // For when the lines to come may follow other rules than those so far.
  void loosen() { odds_.loosen(); }

 private:
  enum Mode { kEmpty, kSparse, kDense };
  static constexpr int kSizeLevels = 20;

  void code_sparse(RankRange range, int lonely, std::span<const Symbol> wanted, Symbols& symbols);
  void weigh_hints(uint32_t length, const Describe& describe);
  float fit_density(size_t nonzero) const;
  void code_dense(float density, Symbols& symbols);
  int64_t code_nonzero(int64_t value, int logit, Flag& sign);
  void learn(float density, const Symbols& symbols);

  Channel& channel_;
  Mode last_mode_ = kEmpty;
  Flag any_[3], dense_[3];
  Flag both_halves_[3][14];
  NumberModel sparse_size_;

  Odds odds_;
  NumberModel density_;
  uint32_t recent_size_ = 0;
  Flag above_one_[2][4][8];
  Flag above_two_[2][kSizeLevels];
  NumberModel size_[2][kSizeLevels / 2];
  Flag negative_[3][3][5];
};

}  // namespace laggard::codec
