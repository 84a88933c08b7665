// Arrivals refine the clocks just before a wait, once for each epoch and then for each window. A
// late rank's clock sets the waits of many others, so one refinement there can save many
// corrections. One coder belongs to one thread.
#pragma once

#include "codec/decode/v1/history.h"
#include "codec/decode/v1/pass.h"

namespace laggard::codec {

class ArrivalCoder {
 public:
  ArrivalCoder(const Pass& pass, std::span<const Phase> phases)
      : pass_(pass), phases_(phases), epoch_coder_(pass.channel), window_coder_(pass.channel) {}

  void code(size_t phase);

 private:
  void describe(const Phase& phase, size_t window, Hints& hints) const;
  void apply(const Symbols& arrivals, float step_ns, WindowSet windows) const;

  const Pass& pass_;
  std::span<const Phase> phases_;
  SymbolCoder epoch_coder_;
  SymbolCoder window_coder_;
  NumberModel step_;
  History history_;
};

}  // namespace laggard::codec
