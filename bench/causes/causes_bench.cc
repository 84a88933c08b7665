// Marks `report` on runs with planted causes: how many it names and prices rightly, and how often
// it blames the innocent.
#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include <iostream>

#include "analysis/patterns/statistics.h"
#include "analysis/report/report.h"
#include "import/replay.h"
#include "query/parallel.h"
#include "support/planted_run.h"

namespace laggard {
namespace {

// One region of measured timings as factors around one, without each rank's and each step's level.
std::vector<std::vector<float>> noise_of(const std::string& file, size_t column) {
  const std::unique_ptr<Source> source = importer::open_timings(file, {});
  const size_t regions = source->regions().size();
  std::vector<std::vector<float>> rows(source->ranks());
  std::vector<int64_t> values(source->ranks() * regions);
  for (uint64_t step = 0; step < source->steps(); ++step) {
    source->read(step, {0, source->ranks()}, values);
    std::vector<double> line;
    for (size_t rank = 0; rank < rows.size(); ++rank)
      line.push_back(values[rank * regions + column]);
    const double level = analysis::median(line);
    for (size_t rank = 0; rank < rows.size(); ++rank) rows[rank].push_back(line[rank] / level);
  }
  for (std::vector<float>& row : rows) {
    const auto level = static_cast<float>(analysis::mean(row));
    for (float& factor : row) factor /= level;
  }
  return rows;
}

struct Result {
  bool innocent = false;
  testing::Marks marks;
  std::string text;
};

int run(int argc, char** argv) {
  CLI::App app("Marks the report on runs with planted causes");
  uint64_t first_seed = 1;
  size_t runs = 100;
  size_t at_once = query::worker_count();
  size_t noise_column = 0;
  std::string noise_file;
  std::string keep;
  bool verbose = false;
  testing::PlantOptions options;
  analysis::Effort effort;
  app.add_option("--seed", first_seed, "The first run's");
  app.add_option("--runs", runs);
  app.add_option("--at-once", at_once, "Runs held in memory together");
  app.add_option("--ranks", options.ranks, "By default from 4 to 1,024");
  app.add_option("--window-steps", options.window_steps);
  app.add_option("--held-values", effort.held_values, "Fewer make the report work from a sample");
  app.add_option("--noise", noise_file, "A .npy file of measured timings to take the noise from");
  app.add_option("--noise-column", noise_column);
  app.add_option("--keep", keep, "Write the last run's trace here");
  app.add_flag("--verbose", verbose, "Show each run that has a wrong answer");
  CLI11_PARSE(app, argc, argv);
  const auto noise =
      noise_file.empty() ? std::vector<std::vector<float>>() : noise_of(noise_file, noise_column);
  options.noise = noise;

  testing::Marks all;
  int innocent = 0;
  int blamed = 0;
  int blamed_rightly = 0;
  query::parallel_in_order(
      runs,
      [&](size_t i) {
        const testing::PlantedRun planted(first_seed + i, options);
        const query::TraceBuilder builder = planted.build();
        if (!keep.empty() && i + 1 == runs) builder.write(keep);
        const query::Trace trace = builder.open();
        const auto report = to_json(analysis::Report(trace, query::Selection::all(trace), effort));
        Result result = {planted.causes().empty(), planted.mark(report), planted.description()};
        for (const auto& finding : report["findings"])
          result.text += "  said: " + finding["text"].get<std::string>() + "\n";
        return result;
      },
      [&](size_t i, const Result& result) {
        all.causes += result.marks.causes;
        all.named += result.marks.named;
        all.priced += result.marks.priced;
        all.unplanted += result.marks.unplanted;
        all.true_of_noise += result.marks.true_of_noise;
        innocent += result.innocent ? 1 : 0;
        if (result.innocent && result.marks.unplanted > 0) {
          ++blamed;
          blamed_rightly += result.marks.true_of_noise == result.marks.unplanted ? 1 : 0;
        }
        if (verbose && !result.marks.remarks.empty())
          fmt::print("seed {}: {}\n  {}", first_seed + i, result.marks.remarks, result.text);
      },
      at_once);
  fmt::print(
      "{} runs, {} causes worth 3%: {:.1f}% named, {:.1f}% also priced within 20%. {} unplanted "
      "findings, {} true of the noise; {} of {} runs with nothing planted got blame, {} rightly.\n",
      runs, all.causes, 100.0 * all.named / all.causes, 100.0 * all.priced / all.causes,
      all.unplanted, all.true_of_noise, blamed, innocent, blamed_rightly);
  return 0;
}

}  // namespace
}  // namespace laggard

int main(int argc, char** argv) try {
  return laggard::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
