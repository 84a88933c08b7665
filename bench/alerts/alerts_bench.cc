// Plants hangs and slowdowns in seeded programs, and times the alerts of the product's own leaves
// and root. Then it counts their alerts in healthy runs. docs/performance.md has the results.
#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <CLI/CLI.hpp>

#include <atomic>

#include "model/error.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "model/text.h"
#include "program.h"
#include "query/alerts.h"

namespace laggard::tree {
namespace {

struct Trouble {
  enum Kind { kHang, kSlowJob, kSlowVictims };

  Kind kind = kHang;
  float share = 0;  // By which the job's steps grow, or the victims' work.

  net::Time allowed() const { return kind == kHang ? 15s : 60s; }
  std::string name() const {
    if (kind == kHang) return "hang";
    return fmt::format("{} {:.3g}% slower", kind == kSlowJob ? "job" : "victims", 100 * share);
  }
};

constexpr double kWantedShare = 0.95;
constexpr net::Time kHealthyRun = 1h;

struct Options {
  Conditions conditions;
  uint64_t seed = 1;
  uint64_t cases = 100;
  uint64_t hours = 100;
  bool finds_least = false;
  bool verbose = false;
};

// With checkpoints that are 5 to 30 minutes apart.
void run_healthy(Program& program, net::Time length) {
  program.set_up();
  const net::Time end = program.job.now() + length;
  const auto interval = std::chrono::round<net::Time>(program.uniform(300, 1800) * 1s);
  for (net::Time due_at = program.job.now() + interval; program.job.now() < end; program.step()) {
    if (program.job.now() < due_at) continue;
    program.checkpoint();
    due_at = program.job.now() + interval;
  }
}

// The seconds until an alert of the right kind that names only the right ranks, if one comes within
// twice the time allowed.
std::optional<double> time_alert(const Options& options, const Trouble& trouble, uint64_t seed) {
  Program program(options.conditions, seed);
  run_healthy(program, std::chrono::round<net::Time>(program.uniform(20, 600) * 1s));
  const net::Time begin = program.job.now(), end = begin + 2 * trouble.allowed();
  const int earlier = program.job.alerts().size();
  RankRange culprits = program.victims();
  if (trouble.kind == Trouble::kHang) {
    culprits = {program.hang(end - begin), 1};
  } else {
    trouble.kind == Trouble::kSlowJob ? program.slow_job(trouble.share)
                                      : program.slow_victims(trouble.share);
    while (program.job.now() < end && program.job.alerts().size() == earlier) program.step();
  }
  const format::Alert* alert =
      program.job.alerts().size() > earlier ? &program.job.alerts()[earlier] : nullptr;
  std::optional<double> delay;
  if (alert && (alert->kind() == format::Alert::HANG) == (trouble.kind == Trouble::kHang) &&
      without(format::ranks_of(*alert), {culprits}).empty())
    delay = (WatchedJob::time_of(alert->raised_unix_ms()) - begin) / 1.0s;
  if (options.verbose && (!delay || *delay * 1s > trouble.allowed())) {
    fmt::print("seed {}: ranks {}, {}: {}\n", seed, to_text(std::vector{culprits}),
               program.description(), alert ? query::alert_text(*alert) : "not told");
  }
  return delay;
}

// Returns the share of the cases that were told in time.
double plant(const Options& options, const Trouble& trouble) {
  std::vector<std::optional<double>> delays(options.cases);
  tbb::parallel_for(uint64_t{0}, options.cases, [&](uint64_t index) {
    delays[index] = time_alert(options, trouble, options.seed + index);
  });
  std::erase(delays, std::nullopt);
  const std::vector<double> told = mapped(delays, [](auto delay) { return *delay; });
  const auto in_time =
      std::ranges::count_if(told, [&](double delay) { return delay * 1s <= trouble.allowed(); });
  fmt::print("{:<20} {:>3} of {} within {} s; {:>3} told at all, median {:.1f} s, worst {:.1f} s\n",
             trouble.name(), in_time, options.cases, trouble.allowed() / 1s, told.size(),
             quantile(told, 0.5), quantile(told, 1));
  std::fflush(stdout);
  return static_cast<double>(in_time) / static_cast<double>(options.cases);
}

// With --least, it goes on with ever larger ones until enough are told.
void plant_slowdowns(const Options& options, Trouble::Kind kind) {
  for (const float share : {0.1F, 0.125F, 0.15F, 0.2F, 0.3F, 0.4F, 0.5F, 0.75F, 1.0F, 1.5F, 2.0F}) {
    if (plant(options, {kind, share}) >= kWantedShare || !options.finds_least) return;
  }
}

void count_false_alerts(const Options& options) {
  std::atomic<int> hangs = 0, slowdowns = 0;
  tbb::parallel_for(uint64_t{0}, options.hours, [&](uint64_t index) {
    const uint64_t seed = options.seed + options.cases + index;
    Program program(options.conditions, seed);
    run_healthy(program, kHealthyRun);
    for (const format::Alert& alert : program.job.alerts()) {
      ++(alert.kind() == format::Alert::HANG ? hangs : slowdowns);
      if (options.verbose)
        fmt::print("seed {}: {}: {}\n", seed, program.description(), query::alert_story(alert));
    }
  });
  fmt::print("{:<20} {} hangs and {} slowdowns in {} hours\n", "healthy", hangs.load(),
             slowdowns.load(), options.hours);
}

int run(int argc, char** argv) {
  Options options;
  WatchedJob::Shape& shape = options.conditions.shape;
  std::string noise_file;
  std::vector<std::string> wait_regions;
  size_t reach = 8;
  CLI::App app("Times alerts, and counts the false ones");
  app.add_option("--ranks", shape.ranks)->check(CLI::Range(8U, kMaxRanks));
  app.add_flag("--ticks", shape.by_clock, "The program marks no steps");
  app.add_option("--spread", options.conditions.spread, "Of the ranks' loads [0.01]");
  app.add_option("--noise", options.conditions.noise, "Of a rank's work in a step [0.015]");
  app.add_option("--victims", options.conditions.victims, "Ranks that turn slow, such as a rack's");
  app.add_option("--tile-ranks", shape.settings.tile_ranks, "As for `laggard run`");
  app.add_option("--measured", noise_file, "Timings whose noise is borrowed instead");
  app.add_option("--wait-regions", wait_regions, "Of those timings")->delimiter(',');
  app.add_option("--reach", reach, "Of the running median that they are held against [8]");
  app.add_option("--seed", options.seed, "The first");
  app.add_option("--cases", options.cases, "Of each trouble [100]");
  app.add_option("--hours", options.hours, "Of healthy runs [100]");
  app.add_flag("--least", options.finds_least, "Find the least slowdown that is told in 95%");
  app.add_flag("--verbose", options.verbose, "Print each miss and each false alert");
  CLI11_PARSE(app, argc, argv);
  if (options.conditions.victims > shape.ranks) throw Error("there are more victims than ranks");
  shape.ranks_a_host = std::min(shape.ranks / 2, 32U);
  std::optional<MeasuredNoise> measured;
  if (!noise_file.empty())
    options.conditions.measured = &measured.emplace(noise_file, wait_regions, reach);

  if (options.cases > 0) {
    plant(options, {Trouble::kHang});
    plant_slowdowns(options, Trouble::kSlowJob);
    plant_slowdowns(options, Trouble::kSlowVictims);
  }
  count_false_alerts(options);
  return 0;
}

}  // namespace
}  // namespace laggard::tree

int main(int argc, char** argv) try {
  return laggard::tree::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
