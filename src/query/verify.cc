#include "query/verify.h"

#include <fmt/format.h>

#include <functional>

#include "model/error.h"
#include "model/text.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::query {
namespace {

using Flaws = std::vector<std::string>;

void note_failure(Flaws& flaws, const std::function<void()>& read) {
  try {
    read();
  } catch (const Error& error) {
    flaws.emplace_back(error.what());
  }
}

Flaws check_block(const Trace& trace, size_t index) {
  Flaws flaws;
  const Block& block = trace.block(index);
  for (size_t section = 0; section < block.sections.size(); ++section) {
    note_failure(flaws, [&] { read_section(trace, block, section); });
  }
  return flaws;
}

void decode_block(const Trace& trace, size_t block) {
  const BlockReader reader(trace, block);
  parallel_for(trace.tiling().tiles(), [&](size_t tile) { reader.check_tile(tile); });
}

}  // namespace

std::vector<std::string> find_damage(const Trace& trace, Thoroughness depth) {
  Flaws flaws = trace.damage();
  for (const Window& window : trace.windows()) {
    if (window.saved() || !window.gap->damaged) continue;
    flaws.push_back(
        fmt::format("cannot read steps {}: their record is lost", to_text(window.steps)));
  }
  parallel_in_order(
      trace.block_count(), [&](size_t block) { return check_block(trace, block); },
      [&](size_t, const Flaws& found) { flaws.insert(flaws.end(), found.begin(), found.end()); });
  // Decoding stops at the first failure, so it could add nothing to a flaw that is known.
  if (depth == Thoroughness::kDecode && flaws.empty()) {
    note_failure(flaws, [&] {
      parallel_for(trace.block_count(), [&](size_t block) { decode_block(trace, block); });
    });
  }
  return flaws;
}

}  // namespace laggard::query
