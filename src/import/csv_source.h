// A CSV file with step, rank, region and time columns as a source. docs/csv-input.md has the rules.
#pragma once

#include <memory>
#include <string_view>

#include "import/replay.h"
#include "import/source.h"

namespace laggard::importer {

// `text` is the file's contents. Throws an Error that names the line of the first flaw.
std::unique_ptr<Source> open_csv(std::string_view text, const ReplayOptions& options);

}  // namespace laggard::importer
