// Reads arbitrary text as the CSV input of `replay`.
#include <cstdlib>

#include "import/csv_counts.h"
#include "model/error.h"
#include "model/limits.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace laggard;
  try {
    auto table = importer::read_csv_table({reinterpret_cast<const char*>(data), size}, {});
    importer::take_counts(table);
    for (const importer::CsvTiming& timing : table.timings) {
      const bool usable = timing.ns >= 0 && timing.ns <= kMaxStepNs && timing.rank < kMaxRanks &&
                          timing.region < table.regions.size();
      if (!usable) std::abort();
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
