// Reads arbitrary text as the CSV input of `replay`, with and without the flags that settle doubts.
#include <algorithm>
#include <cstdlib>

#include "import/formats.h"
#include "model/error.h"
#include "model/limits.h"

namespace laggard::importer {
namespace {

// An exported window may validly stand for billions of steps.
constexpr uint64_t kMostSteps = 100;

void require_within(const std::vector<int64_t>& values, int64_t most) {
  if (std::ranges::any_of(values, [&](int64_t value) { return value < 0 || value > most; }))
    std::abort();
}

void read_text(std::string_view text, const ReplayOptions& options) try {
  const std::unique_ptr<Source> source = open_csv(text, options);
  if (source->ranks() > kMaxRanks) std::abort();
  std::vector<int64_t> rows(source->ranks() * source->regions().size()), line(source->ranks());
  for (uint64_t step = 0; step < std::min(source->steps(), kMostSteps); ++step) {
    if (!source->has_step(step)) continue;
    source->read(step, {0, source->ranks()}, rows);
    require_within(rows, kMaxStepNs);
    for (size_t count = 0; count < source->counts.size(); ++count) {
      source->read_count(count, step, {0, source->ranks()}, line);
      require_within(line, source->counts[count].largest);
    }
  }
} catch (const Error&) {
  return;
}

}  // namespace
}  // namespace laggard::importer

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using laggard::importer::read_text;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  read_text(text, {});
  read_text(text, {.time_unit = "ms", .times = "running"});
  read_text(text, {.time_unit = "s", .timer_columns = {"a", "b"}, .total = "total"});
  read_text(text, {.count_columns = {"cells"}, .times = "own", .no_totals = true});
  return 0;
}
