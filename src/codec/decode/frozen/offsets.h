// Offsets are what each rank adds to a region's prediction for a whole era. They hold whatever is
// steady but not shared with other regions. One coder belongs to one thread.
#pragma once

#include "codec/decode/frozen/pass.h"

namespace laggard::codec {

class OffsetCoder {
 public:
  explicit OffsetCoder(const Pass& pass) : pass_(pass), coder_(pass.channel) {}

  void code(const Place& place);

 private:
  void describe(size_t window, const Place& place, Hints& hints) const;

  const Pass& pass_;
  SymbolCoder coder_;
  NumberModel carry_, step_;
  Lines offsets_;  // One line, in the region's units.
};

}  // namespace laggard::codec
