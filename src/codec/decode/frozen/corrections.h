// Codes a correction for every value that its prediction leaves out of bounds. This is what makes
// the bound certain. One coder belongs to one thread.
#pragma once

#include "codec/decode/frozen/history.h"
#include "codec/decode/frozen/pass.h"
#include "codec/decode/output.h"

namespace laggard::codec {

class CorrectionCoder {
 public:
  // A reader's finished values go to `out`.
  CorrectionCoder(const Pass& pass, Output* out) : pass_(pass), out_(out), coder_(pass.channel) {}

  void code(const Place& place);
  bool has_put_out_all() const { return is_complete(out_); }

 private:
  void describe(size_t window, const Place& place, Hints& hints) const;
  void mark_corrected(size_t window);
  void advance_clock(size_t window, const Place& place);

  const Pass& pass_;
  Output* out_;
  SymbolCoder coder_;
  History history_;
  Symbols corrections_;
};

// Puts out a line, if it is wanted: its prediction, moved by its corrections, with the listed
// values exact.
void write_line(const Tile& tile, size_t window, size_t region, Grain grain, ConstLine predicted,
                const Symbols& corrections, Output& out);

}  // namespace laggard::codec
