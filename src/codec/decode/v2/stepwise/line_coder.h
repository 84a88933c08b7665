// The heart of the stepwise mode: predicts each line from those before it, lays each value's cells
// around its prediction, and codes which cell it fell in. Every model is learned on the way. For
// one thread, which may have only one at a time.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "codec/decode/v2/stepwise/levels.h"

namespace laggard::codec {

class LineCoder {
 public:
  virtual ~LineCoder() = default;

  // Returns the middle of each value's cell, valid until the next call. A reader has no `truth`.
  virtual Line code(size_t window, size_t region, ConstLine truth) = 0;
  // A writer returns its sides' bytes. A reader checks that it has used them up.
  virtual std::string finish() = 0;
};

// There is one for each instruction set. Only a reader has `sides`.
using MakeLineCoder = std::unique_ptr<LineCoder>(const Tile& tile, const Scales& scales,
                                                 const LevelCoder& levels, Channel& channel,
                                                 std::string_view sides);
namespace baseline {
MakeLineCoder make_line_coder;
}
namespace avx2 {
MakeLineCoder make_line_coder;
}
namespace avx512 {
MakeLineCoder make_line_coder;
}

}  // namespace laggard::codec
