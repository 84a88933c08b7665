#include "query/verify.h"

#include <fmt/format.h>

#include "model/sequences.h"
#include "model/text.h"
#include "query/attempts.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::query {
namespace {

// Adds why `read` failed, if it did.
void note_failure(std::vector<std::string>& flaws, const auto& read) {
  if (Attempts attempts; !attempts.run(read)) flaws.push_back(attempts.problem());
}

std::vector<std::string> check_block(const Trace& trace, const Block& block) {
  std::vector<std::string> flaws;
  for (size_t section = 0; section < block.sections.size(); ++section)
    note_failure(flaws, [&] { read_section(trace, block, section); });
  return flaws;
}

void decode_block(const Trace& trace, size_t block) {
  const BlockReader reader(trace, block);
  parallel_for(trace.tiling().tiles(), [&](size_t tile) { reader.check_tile(tile); });
}

}  // namespace

std::vector<std::string> find_damage(const Trace& trace, Thoroughness depth) {
  std::vector<std::string> flaws = trace.damage();
  for (const Window& window : trace.windows()) {
    if (window.saved() || !window.gap->damaged) continue;
    flaws.push_back(
        fmt::format("cannot read steps {}: their record is lost", to_text(window.steps)));
  }
  const auto check = [&](size_t block) { return check_block(trace, trace.block(block)); };
  append(flaws, flattened(parallel_map(trace.block_count(), check)));
  // Decoding stops at the first failure, so it could add nothing to a flaw that is known.
  if (depth == Thoroughness::kDecode && flaws.empty()) {
    note_failure(flaws, [&] {
      parallel_for(trace.block_count(), [&](size_t block) { decode_block(trace, block); });
    });
  }
  return flaws;
}

}  // namespace laggard::query
