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

int run(const Flags& flags) {
  return flags.playback.perform(*importer::open_timings(flags.input, flags.options));
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("IN", flags.input,
                 "A .npy array (steps, ranks, regions) of integer nanoseconds or float seconds, "
                 "or a CSV file with a row for each time or a column for each timer")
      ->type_name("")
      ->required();
  add_list(app, "--wait-regions", "7,32-36", flags.options.wait_regions,
           "The regions that are waits, by column or name; MPI_... always are");
  add_list(app, "--work-regions", "MPI_Pack", flags.options.work_regions,
           "The regions that are work, whatever their names or the file say");
  add_list(app, "--region-names", "A,B", flags.options.region_names,
           "A name for each column [region_0, region_1, ...]");
  add_value(app, "--time-unit", "UNIT", flags.options.time_unit, "The unit of the file's times")
      ->check(CLI::IsMember({"ns", "us", "ms", "s", "min", "h"}));
  add_value(app, "--decimal-mark", "MARK", flags.options.decimal_mark,
            "For a CSV file that leaves it open")
      ->check(CLI::IsMember({"point", "comma"}));
  add_value(app, "--column", "ROLE=NAME", flags.options.columns,
            "The CSV column that holds the step, rank, region, time, host or epoch; repeatable");
  add_list(app, "--timer-columns", "A,B", flags.options.timer_columns,
           "The CSV columns that each hold one region's times");
  add_list(app, "--ignore-columns", "A,B", flags.options.ignored_columns,
           "CSV columns to leave out");
  add_list(app, "--count-columns", "A,B", flags.options.count_columns,
           "The CSV columns that each hold a count, such as cells");
  add_value(app, "--times", "KIND", flags.options.times,
            "Whether a CSV file has each step's own times, or running totals")
      ->check(CLI::IsMember({"own", "running"}));
  add_value(app, "--total", "NAME", flags.options.total,
            "The CSV column or region that holds all the others; what they leave of it is kept");
  add_value(app, "--repeated-counts", "HOW", flags.options.repeated_counts,
            "Whether rows that repeat a count give the rank's number, or each a block's")
      ->check(CLI::IsMember({"once", "add"}));
  app.add_flag("--no-totals", flags.options.no_totals,
               "Keep the rows of a CSV file that look like totals of the others");
  add_value(app, "--counts", "NAME=FILE", flags.options.counts,
            "A count, such as cells, from a .npy array (steps, ranks); repeatable");
  add_value(app, "--neighbours", "WAIT=FILE", flags.options.neighbours,
            "Whom that wait is for: a .npy array (ranks, n) or (steps, ranks, n), or all; "
            "repeatable");
  flags.playback.add_to(app);
  add_value(app, "--host-file", "FILE", flags.options.host_file,
            "Each rank's host: a Slurm node list, an MPI host file, or a line for each")
      ->excludes("--hosts")
      ->excludes("--host");
  flags.options.tell = [](const std::string& text) { fmt::print(stderr, "laggard: {}\n", text); };
  app.footer(
      "Examples:\n"
      "  laggard replay timings.npy --wait-regions 7,32-36 --out t.lag\n"
      "  laggard replay timings.npy --counts cells=cells.npy --out t.lag\n"
      "  laggard replay timings.csv --time-unit ms --wait-regions halo --out t.lag\n"
      "  laggard replay timings.npy --wait-regions 7,32-36 --check t.lag");
}

const Command kReplay(Topic::kRecord, "replay", "Trace timings from a file", define, run);

}  // namespace
}  // namespace laggard::cli
