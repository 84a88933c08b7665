// The flags for a run's settings, shared by `aggregator` and the commands that start aggregators.
#pragma once

#include "cli/flags.h"
#include "tree/run_settings.h"

namespace laggard::cli {

void add_run_flags(CLI::App& app, tree::RunSettings& settings);

}  // namespace laggard::cli
