// laggard simulate: traces a synthetic run.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/playback.h"
#include "format/new_file.h"
#include "simulate/pattern.h"
#include "simulate/rounded.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::string pattern = "tidewater";
  uint32_t ranks = 1024;
  uint64_t steps = 300;
  uint64_t seed = 1;
  bool no_counts = false;
  // It saves 4 to 15% of the bytes. It is off so that a pattern's values stay those of every
  // release; use it to foresee the size of a real run. See journal/the-unit.md.
  bool rounded = false;
  uint32_t regions = 0;
  std::filesystem::path planted;
  Playback playback{Playback::Origin::kSimulated};
};

std::string footer() {
  std::string text = "Patterns:\n";
  for (const simulate::PatternKind& kind : simulate::pattern_kinds()) {
    text += fmt::format("  {:16}{}\n", kind.name, kind.purpose);
  }
  return text +
         "\nExamples:\n"
         "  laggard simulate --pattern tidewater --ranks 32768 --steps 300 --out t.lag --verify\n"
         "  laggard simulate --ranks 32768 --rank-range 0-31 --cluster cluster.json\n"
         "  laggard simulate --ranks 32768 --check t.lag";
}

void write_planted(const simulate::Pattern& pattern, const std::filesystem::path& path) {
  format::NewFile file(path);
  pattern.list_planted([&](const simulate::PlantedEvent& event) {
    nlohmann::ordered_json line = {{"kind", event.kind},
                                   {"first_step", event.steps.first},
                                   {"steps", event.steps.count},
                                   {"ranks", event.ranks}};
    if (event.region) {
      line["region"] = pattern.regions()[*event.region].name;
      line["excess_ns"] = event.excess_ns;
    }
    file.append(line.dump() + '\n');
  });
  file.finish();
}

int perform(const Flags& flags) {
  auto pattern = simulate::make_pattern(flags.pattern, flags.playback.hosts(flags.ranks),
                                        flags.steps, flags.seed, flags.regions);
  if (flags.no_counts) pattern->counts.clear();
  if (flags.rounded) pattern = simulate::in_recorders_units(std::move(pattern));
  if (flags.planted.empty()) return flags.playback.perform(*pattern);
  format::NewFile::check(flags.planted);  // Refuses a bad path now rather than after the run.
  const int status = flags.playback.wanted() ? flags.playback.perform(*pattern) : 0;
  if (status != 0) return status;
  write_planted(*pattern, flags.planted);
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  add_value(app, "--pattern", "NAME", flags.pattern, "One of the patterns below [tidewater]");
  add_number(app, "--ranks", 1, kMaxRanks, flags.ranks, "Simulated processes [1024]");
  add_number(app, "--steps", 1, uint64_t{1} << 40, flags.steps, "Steps [300]");
  add_number(app, "--regions", 1, kMaxRegions, flags.regions,
             "Regions, from the pattern's own number up [40, or 100 for fast]");
  add_number(app, "--seed", 0, UINT64_MAX, flags.seed, "Chooses among the pattern's runs [1]");
  add_value(app, "--planted", "FILE", flags.planted,
            "Write the planted events here, as JSON lines");
  app.add_flag("--no-counts", flags.no_counts, "Record only times, and not the cells of each rank");
  app.add_flag("--rounded", flags.rounded, "Round the times as the recorder does when it measures");
  flags.playback.add_to(app);
  app.footer(footer());
}

const Command kSimulate(Topic::kRecord, "simulate", "Trace simulated processes", define, perform);

}  // namespace
}  // namespace laggard::cli
