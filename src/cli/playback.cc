#include "cli/playback.h"

#include <boost/asio/ip/host_name.hpp>
#include <nlohmann/json.hpp>

#include "format/file_log.h"
#include "launch/process/console.h"
#include "model/error.h"
#include "query/selection.h"
#include "simulate/verify.h"
#include "store/client.h"

namespace laggard::cli {
namespace {

constexpr uint32_t kMaxHosts = 32768;
constexpr uint32_t kMaxHostRanks = 60000;  // An agent maps each of its rings.

CLI::Validator number_between(double least, double most) {
  const auto check = [=](const std::string& text) -> std::string {
    double number = 0;
    if (CLI::detail::lexical_cast(text, number) && number >= least && number <= most) return {};
    return fmt::format("'{}' is not a number from {} to {}", text, least, most);
  };
  return {check, ""};
}

void print_verified(const simulate::Verified& verified, const query::Trace& trace, bool json) {
  auto gaps = nlohmann::ordered_json::array();
  for (const query::Window& window : trace.windows()) {
    if (window.saved()) continue;
    gaps.push_back({{"first_step", window.steps.first},
                    {"steps", window.steps.count},
                    {"reason", window.gap->reason()}});
    if (json) continue;
    fmt::print("gap at steps {}-{}: {}\n", window.steps.first, window.steps.end() - 1,
               window.gap->explanation());
  }
  if (!json) {
    return fmt::print(
        "verified {} of {} steps ({}): {} values within their bounds, worst error {:.3f}% of the "
        "window's maximum; {} lists and sums exact; {} steps in gaps, {} in widened windows\n",
        verified.saved_steps, trace.steps(), trace.state(), verified.values,
        100 * verified.worst_error, verified.lists, trace.steps() - verified.saved_steps,
        verified.widened_steps);
  }
  const nlohmann::ordered_json line = {{"state", trace.state()},
                                       {"steps", trace.steps()},
                                       {"saved_steps", verified.saved_steps},
                                       {"widened_steps", verified.widened_steps},
                                       {"values", verified.values},
                                       {"lists", verified.lists},
                                       {"worst_error", verified.worst_error},
                                       {"bytes", trace.stored_bytes()},
                                       {"gaps", gaps}};
  fmt::print("{}\n", line.dump());
}

void check_trace(const Source& source, std::shared_ptr<format::LogSource> log, bool json,
                 const simulate::Verified& earlier = {}) {
  const query::Trace trace(std::move(log));
  std::optional<launch::Progress> shown(std::in_place, "verified", trace.steps());
  const auto show = [&](const simulate::Verified& so_far) {
    shown->update(trace.block(so_far.blocks - 1).steps().end());
  };
  const simulate::Verified verified = simulate::verify(source, trace, show, earlier);
  shown.reset();
  print_verified(verified, trace, json);
}

}  // namespace

void Playback::add_to(CLI::App& app) {
  recording_.add_to(app);
  app.add_flag("--verify", verify_, "Check every value, list and sum of the trace");
  add_value(app, "--check", "TRACE", check_,
            "Play nothing, and check this file or live run in the same way")
      ->excludes("--out");
  app.add_flag("--json", json_, "Print the check's result as one JSON object");

  const Section section(app, "Playing");
  add_value(app, "--steps-per-second", "N", options_.steps_per_second,
            "Never wait, like a real application [as fast as the cluster takes rows]")
      ->check(number_between(0.001, 1e6));
  add_value(app, "--start-at", "TIME", options_.start_unix_seconds,
            "When step 0 begins, in Unix seconds")
      ->check(number_between(1, 4e9))
      ->needs("--steps-per-second");
  add_number(app, "--hosts", 1, kMaxHosts, host_count_,
             origin_ == Origin::kSimulated
                 ? "Simulated hosts, each with an agent [32 ranks each, up to 64]"
                 : "The run had N hosts, with its ranks in order [the file's hosts, or none]");
  app.add_flag("--uneven", uneven_, "Give hosts very different numbers of ranks");
  add_number(app, "--ring-rows", 2, 1'000'000, options_.ring_rows,
             "Rows in each ring [192 to 512, or if paced up to 1024]");
  add_value(app, "--rank-range", "A-B", rank_range_,
            "Play only these ranks, into a running cluster");
  add_value(app, "--host", "NAME", options_.host, "The host of that range [this machine's name]")
      ->excludes("--hosts");
  add_value(app, "--rings", "DIR", options_.rings, "Start no agent, and record into this folder");
}

simulate::HostLayout Playback::hosts(uint32_t ranks) const {
  return {ranks, host_count_ != 0 ? host_count_ : simulate::HostLayout::usual_count(ranks),
          uneven_};
}

bool Playback::wanted() const {
  const launch::RecordingOptions options = recording_.options();
  return !check_.empty() || !options.out.empty() || options.cluster || !options_.rings.empty();
}

launch::SimulationOptions Playback::options_for(const Source& source) const {
  launch::SimulationOptions options = options_;
  options.recording = recording_.options();
  tree::RunSettings& settings = options.recording.settings;
  if (!options.recording.has_expected_length) settings.expected_steps = source.steps();
  const bool replayed = origin_ == Origin::kReplayed;
  settings.no_clock = replayed || options_.steps_per_second == 0;
  settings.no_hosts =
      replayed && source.hosts.names.empty() && host_count_ == 0 && options_.host.empty();
  tree::check_budget(settings, source.ranks());

  options.recording.can_be_repeated = replayed && options_.steps_per_second == 0;
  options.will_be_verified = verify_;
  options.wait_for_end = verify_ || !options.recording.out.empty();
  options.ranks = {0, source.ranks()};
  if (!rank_range_.empty()) {
    const std::vector<RankRange> ranges = query::parse_ranks(rank_range_, source.ranks());
    if (ranges.size() != 1) throw Error("--rank-range takes one range, such as 32-63");
    options.ranks = ranges.front();
  }
  const auto& cluster = options.recording.cluster;
  const bool others_aggregate = cluster ? !cluster->aggregators.empty() : !options.wait_for_end;
  if (options.ranks.count < source.ranks() && !others_aggregate) {
    throw Error("--rank-range needs a running cluster: give --cluster, or --rings and no --out");
  }
  if (!options.rings.empty() && !others_aggregate) {
    throw Error("--rings needs a running cluster, whose agents watch that folder");
  }
  place_ranks(source, options);
  return options;
}

void Playback::place_ranks(const Source& source, launch::SimulationOptions& options) const {
  const bool one_host = !rank_range_.empty() || !options.rings.empty() || !options.host.empty();
  if (host_count_ == 0 && options.host.empty() && !source.hosts.names.empty()) {
    options.hosts = source.hosts;
  } else if (host_count_ != 0 || !one_host) {
    options.hosts = hosts(source.ranks()).named();
  }
  if (options.host.empty()) options.host = boost::asio::ip::host_name();
  if (options.hosts.names.size() > kMaxHosts)
    throw Error("at most {} hosts can be played, not {}", kMaxHosts, options.hosts.names.size());
  std::vector<uint32_t> sizes(options.hosts.names.size());
  for (const uint32_t host : options.hosts.of_rank) ++sizes[host];
  const uint32_t most_on_host = sizes.empty() ? options.ranks.count : std::ranges::max(sizes);
  if (most_on_host > kMaxHostRanks) {
    throw Error("a host can hold {} ranks, not {}; raise --hosts", kMaxHostRanks, most_on_host);
  }
}

int Playback::perform(const Source& source) const {
  if (!wanted()) throw Error("give --out, the trace file to write");
  if (!check_.empty()) {
    const std::optional<net::Cluster> cluster = recording_.options().cluster;
    const bool is_live = cluster && !std::filesystem::is_regular_file(check_);
    check_trace(source,
                is_live ? store::open_live_log(*cluster, check_) : format::open_file_log(check_),
                json_);
    return 0;
  }
  const launch::SimulationOptions options = options_for(source);
  const launch::Simulated simulated = launch::run_simulation(source, options);
  if (simulated.status != 0 || !verify_) return simulated.status;
  const std::filesystem::path& out = options.recording.out;
  check_trace(source,
              out.empty() ? store::open_live_log(simulated.cluster, simulated.cluster.run)
                          : format::open_file_log(out),
              json_, simulated.verified);
  return 0;
}

}  // namespace laggard::cli
