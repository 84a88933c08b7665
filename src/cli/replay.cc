// laggard replay: traces a run whose timings are in a file.
#include "import/replay.h"

#include <fmt/format.h>

#include "cli/command.h"
#include "cli/playback.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::filesystem::path input;
  importer::ReplayOptions options;
  Playback playback{Playback::Origin::kReplayed};
};

Action define(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  app.add_option("IN", flags->input,
                 "A .npy array (steps, ranks, regions) of integer nanoseconds or float seconds, "
                 "or a CSV file with the columns step, rank, region and time")
      ->type_name("")
      ->required();
  const auto add_list = [&](const char* flag, auto& list, const char* type, const char* help) {
    app.add_option(flag, list, help)->type_name(type)->delimiter(',')->allow_extra_args(false);
  };
  add_list("--wait-regions", flags->options.wait_regions, "7,32-36",
           "The regions that are waits, by column or name");
  add_list("--region-names", flags->options.region_names, "A,B",
           "A name for each column [region_0, region_1, ...]");
  app.add_option("--time-unit", flags->options.time_unit, "The unit of the file's times")
      ->type_name("UNIT")
      ->check(CLI::IsMember({"ns", "us", "ms", "s", "min", "h"}));
  app.add_option("--decimal-mark", flags->options.decimal_mark,
                 "For a CSV file that leaves it open")
      ->type_name("MARK")
      ->check(CLI::IsMember({"point", "comma"}));
  app.add_option("--column", flags->options.columns,
                 "The CSV column that holds the step, rank, region, time or host; repeatable")
      ->type_name("ROLE=NAME")
      ->allow_extra_args(false);
  flags->playback.add_to(app);
  app.add_option("--host-file", flags->options.host_file,
                 "Each rank's host: a Slurm node list, an MPI host file, or a line for each")
      ->type_name("FILE")
      ->excludes("--hosts")
      ->excludes("--host");
  flags->options.tell = [](const std::string& text) { fmt::print(stderr, "laggard: {}\n", text); };
  app.footer(
      "Examples:\n"
      "  laggard replay timings.npy --wait-regions 7,32-36 --out t.lag\n"
      "  laggard replay timings.csv --time-unit ms --wait-regions halo --out t.lag\n"
      "  laggard replay timings.npy --wait-regions 7,32-36 --check t.lag");
  return [flags] {
    return flags->playback.perform(*importer::open_timings(flags->input, flags->options));
  };
}

const Command kReplay(Topic::kRecord, "replay", "Trace timings from a file", define);

}  // namespace
}  // namespace laggard::cli
