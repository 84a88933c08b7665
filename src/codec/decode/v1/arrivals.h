// Arrivals refine the clocks just before a wait, once for each era and then for each window. A
// late rank's clock sets the waits of many others, so one refinement there can save many
// corrections. One reader belongs to one thread.
#pragma once

#include "codec/decode/frozen/history.h"
#include "codec/decode/frozen/pass.h"

namespace laggard::codec {

class ArrivalReader {
 public:
  explicit ArrivalReader(const Pass& pass)
      : pass_(pass), era_coder_(pass.channel), window_coder_(pass.channel) {}

  void read(const Phase& phase);

 private:
  void describe(const Phase& phase, size_t window, Hints& hints) const;
  void apply(const Symbols& arrivals, float step_ns, WindowSet windows) const;

  const Pass& pass_;
  SymbolCoder era_coder_;
  SymbolCoder window_coder_;
  NumberModel step_;
  History history_;
};

}  // namespace laggard::codec
