#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "analysis/series/lost_detail.h"
#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "cli/metrics.h"
#include "cli/window_printer.h"
#include "format/file.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/alerts.h"
#include "query/trace.h"
#include "query/whereabouts.h"
#include "store/client.h"
#include "store/segment_client.h"
#include "tree/census/whereabouts.h"
#include "tree/control.h"
#include "tree/wire/plan.h"

namespace laggard::cli {
namespace {

using Json = nlohmann::ordered_json;

// Of --check. Every command fails with 1, and with 2 for bad usage.
constexpr int kHangs = 3;
constexpr int kIsSlow = 4;

struct Flags {
  ClusterFlags cluster;
  bool json = false;
  bool check = false;
  bool prometheus = false;
};

// One look at the cluster, as lines for people and as fields for programs.
struct Status {
  std::string text;
  Json json = Json::object();
  std::optional<format::Alerts> alerts;  // Of a run that goes on.
  bool can_read = true;
  bool can_save = true;
  bool lacks_run = false;  // That is then why nothing is saved, unless the stores fail too.

  template <typename... Args>
  void say(const char* topic, fmt::format_string<Args...> line, Args&&... args) {
    text += fmt::format("{:<12} {}\n", topic, fmt::format(line, std::forward<Args>(args)...));
  }
};

void add_stores(Status& status, const store::Health& found) {
  for (const store::StoreHealth& health : found.stores) {
    status.json["stores"].push_back({{"address", health.address},
                                     {"state", health.state_name()},
                                     {"records_behind", health.records_behind},
                                     {"problem", valid_utf8(health.problem)}});
    status.say(
        "store", "{} is {}{}{}", printable(health.address), health.state_name(),
        health.records_behind ? fmt::format(", {} records behind", health.records_behind) : "",
        health.problem.empty() ? "" : ": " + printable(health.problem));
  }
  status.can_read = found.can_read();
  status.can_save = found.can_save();
}

std::string addresses_of(const auto& aggregators, const net::Cluster& cluster) {
  const auto address = [&](uint32_t index) { return cluster.aggregators.at(index); };
  return fmt::format("{}", fmt::join(mapped(aggregators, address), ", "));
}

void add_slow_links(Status& status, const net::Cluster& cluster, const tree::wire::Status& root) {
  const std::vector<uint32_t> slow(root.slow().begin(), root.slow().end());
  const auto kept = filtered(root.short_of_rate(),
                             [&](uint32_t index) { return std::ranges::count(slow, index) == 0; });
  status.json["slow_aggregators"] = slow;
  status.json["aggregators_short_of_rate"] = std::vector<uint32_t>(kept.begin(), kept.end());
  if (!slow.empty()) {
    status.say("slow", "the link of {} cannot keep pace, so others do the work while they can",
               addresses_of(slow, cluster));
  }
  if (!kept.empty()) {
    status.say("slow", "the link of {} is short of what the rows need, and none is much faster",
               addresses_of(kept, cluster));
  }
}

void add_aggregators(Status& status, const net::Cluster& cluster, const tree::Plan& owners) {
  const tree::wire::Plan& plan = owners.wire();
  const std::vector<uint32_t> absent(plan.absent().begin(), plan.absent().end());
  status.json["root"] = plan.root();
  status.json["inner_node_aggregators"] = Json::array();
  for (uint32_t level = 1; owners.has_tree() && level < owners.tiling().top().level; ++level) {
    for (uint32_t index = 0; index < owners.tiling().nodes_at(level); ++index) {
      status.json["inner_node_aggregators"].push_back(owners.owner({level, index}));
    }
  }
  status.json["aggregators"] = cluster.aggregators.size();
  status.json["absent_aggregators"] = absent;
  status.say("aggregators", "{} of {} at work; the root is {}{}",
             cluster.aggregators.size() - absent.size(), cluster.aggregators.size(),
             cluster.aggregators.at(plan.root()),
             absent.empty() ? "" : "; absent: " + addresses_of(absent, cluster));
}

void add_progress(Status& status, const tree::wire::Status& root, const tree::Plan& plan) {
  const tree::wire::Progress& progress = root.progress();
  const uint64_t recorded = std::max(progress.recorded(), root.settled_steps());
  const uint64_t lag = recorded - root.settled_steps();
  const double fill = progress.ring_rows() ? std::min(1.0, 1.0 * lag / progress.ring_rows()) : 0;
  // When every row is in, all ranks share the last place, and none holds anything up. Nor does one
  // whose next row the leaves would not take.
  std::vector<std::string> holding;
  if (!root.ranks_are_in_time() &&
      (progress.complete() < std::min(recorded, root.settled_steps() + plan.credit_steps()) ||
       progress.silent() > 0)) {
    for (const format::RankRange& range : progress.holding().ranges()) {
      holding.push_back(to_text(RankRange{range.first(), range.count()}));
    }
  }
  status.json.update({{"ranks", root.header().ranks()},
                      {"running_ranks", progress.running()},
                      {"silent_ranks", progress.silent()},
                      {"recorded_steps", recorded},
                      {"settled_steps", root.settled_steps()},
                      {"lag_steps", lag},
                      {"ring_rows", progress.ring_rows()},
                      {"ring_fill", fill},
                      {"holding_ranks", holding},
                      {"bytes", root.bytes()},
                      {"paced_bytes", root.paced_bytes()},
                      {"budget_bytes", root.header().budget_bytes()}});
  status.say("processes", "{} of {} running; {} not heard from", progress.running(),
             root.header().ranks(), progress.silent());
  const std::vector<Whereabouts> whereabouts = tree::whereabouts_of(progress);
  status.json["whereabouts"] = query::describe_whereabouts(whereabouts);
  if (query::says_anything(whereabouts))
    status.say("now", "{}", query::whereabouts_text(whereabouts, root.header().ranks()));
  status.say("steps", "{} recorded, {} saved or marked as gaps, {} waiting", recorded,
             root.settled_steps(), lag);
  if (root.has_last_gap()) {
    const query::Gap gap = query::read_gap(root.last_gap(), root.header().ranks());
    const StepRange steps{root.last_gap().first_step(), root.last_gap().steps()};
    status.json["last_gap_reason"] = gap.reason();
    status.say("lost", "up to step {}, a {}", steps.end() - 1, gap_text(gap));
  }
  status.say("rings", "the fullest is {:.0f}% full, of {} rows", 100 * fill, progress.ring_rows());
  if (!holding.empty()) {
    status.say("held up", "step {} waits for rank {}{}", progress.complete(),
               fmt::join(holding, ", "), progress.holding().more() ? " and more" : "");
  }
  status.say("budget", "{} used of {}; the pace allows {} so far", size_text(root.bytes()),
             size_text(root.header().budget_bytes()), size_text(root.paced_bytes()));
}

// Stores that seem sound may still fail to give the log, and all else must be told all the same.
void add_detail(Status& status, const net::Cluster& cluster) try {
  const query::Trace trace(store::open_live_log(cluster, cluster.run));
  if (!status.alerts && !trace.ended()) status.alerts = trace.alerts();
  const std::string given_up = analysis::describe_lost_detail(trace);
  status.json["given_up"] = given_up;
  status.say("detail", "{}", given_up.empty() ? "nothing was given up for the budget" : given_up);
} catch (const Error& error) {
  status.can_read = false;
  status.json["log_problem"] = valid_utf8(error.what());
  status.say("detail", "is not known: {}", printable(error.what()));
}

void add_sealed_rows(Status& status, const net::Cluster& cluster) {
  size_t segments = 0;
  const auto count = [&](const store::SegmentName&) { return ++segments, false; };
  std::ignore = store::fetch_segments(cluster, cluster.run, std::chrono::seconds(1), count, {});
  if (segments == 0) return;
  status.json["segments"] = segments;
  status.say("sealed",
             "the stores have rows of this name in {}; if their job is over, stop any aggregators, "
             "and `laggard close` saves them",
             count_text(segments, "segment"));
}

void add_run(Status& status, const net::Cluster& cluster, const store::RunListing& listed,
             const std::optional<tree::wire::Message>& root) {
  const bool ended = listed.ended;
  // A file for long-lived stores names no aggregators, so there only the stores can be asked.
  const bool unasked_root = cluster.aggregators.empty() && listed.has_root;
  const char* state = ended ? "ended" : root || unasked_root ? "recording" : "without a root";
  status.json["run"] = cluster.run;
  status.json["state"] = state;
  if (listed.records == 0 && !root && status.can_read) {
    status.lacks_run = true;
    status.say("run",
               "the stores have no run {}, or it has not started yet; `laggard runs` lists theirs",
               printable(cluster.run));
  } else {
    status.say("run", "{} {} {}", printable(cluster.run), ended ? "has" : "is", state);
  }
  if (root && !ended) {
    status.alerts = root->status().alerts();
    tree::Plan plan(cluster.aggregators.size());
    plan.learn(root->plan());
    add_aggregators(status, cluster, plan);
    add_slow_links(status, cluster, root->status());
    if (root->status().has_header()) {
      add_progress(status, root->status(), plan);
    } else {
      status.say("processes", "none has started recording");
    }
  }
  if (listed.records == 0 && status.can_read) add_sealed_rows(status, cluster);
  if (unasked_root && !ended) {
    status.say("progress", "for lag and rings, give the cluster.json in the run's working folder");
  }
  if (listed.records > 0 && status.can_read) {
    status.json["bytes_on_all_stores"] = listed.bytes_on_all_stores;
    status.say("stored", "{} on all stores together", size_text(listed.bytes_on_all_stores));
    add_detail(status, cluster);
  }
  status.can_save = ended ? status.can_read : status.can_save && (root || unasked_root);
}

// Returns the status of --check, or zero if none is open.
int add_open_alerts(Status& status) {
  if (!status.alerts) return 0;
  int verdict = 0;
  status.json["alerts"] = Json::array();
  for (const format::Alert& alert : *status.alerts) {
    if (!format::is_open(alert) || !format::fits(alert, kMaxRanks)) continue;
    status.json["alerts"].push_back(query::describe_alert(alert));
    status.say("alert", "{}", query::alert_text(alert));
    verdict = verdict == kHangs || alert.kind() == format::Alert::HANG ? kHangs : kIsSlow;
  }
  return verdict;
}

void add_open_runs(Status& status, const store::Health& found) {
  for (const store::RunListing& run : found.runs) {
    if (run.ended) continue;
    status.say("run", "{0} is {1}; --run {0} says more", run.name,
               run.has_root ? "recording" : "without a root");
  }
}

// A launch's own stores leave once its trace is written.
bool has_whole_trace(const net::Cluster& cluster) try {
  if (cluster.trace_file.empty() || !format::has_appeared(cluster.trace_file)) return false;
  const query::Trace trace(store::open_live_log(cluster, cluster.run));
  return trace.ended() && !trace.end()->may_lack_rows();
} catch (const Error&) {
  return false;
}

void add_written_run(Status& status, const net::Cluster& cluster) {
  status.json["run"] = cluster.run;
  status.json["state"] = "ended";
  status.text.clear();
  status.say("run", "{} has ended; its trace is written, and its stores have left",
             printable(cluster.run));
  status.can_save = true;
}

int show(const Flags& flags) {
  const net::Cluster cluster = flags.cluster.cluster();
  if (flags.check && cluster.run.empty()) throw Error("--check is of one run: give --run");
  // Scripts ask again and again, which must not keep a large run from resting.
  using News = tree::RootContact::News;
  const News news = flags.check || flags.prometheus ? News::kAsKnown : News::kFresh;
  std::optional<tree::RootContact> contact;
  const auto ask_root = [&]() -> std::optional<tree::wire::Message> {
    if (cluster.aggregators.empty() || cluster.run.empty()) return std::nullopt;
    return (contact ? *contact : contact.emplace(cluster)).ask(news);
  };
  auto root = std::async(std::launch::async, ask_root);
  const store::Health found = store::check_health(
      cluster, store::Look::kThorough,
      cluster.run.empty() ? store::Runs::all() : store::Runs::named(cluster.run));

  if (found.run(cluster.run).is_removed) throw Error("run {} was removed", cluster.run);
  Status status;
  add_stores(status, found);
  if (cluster.run.empty()) {
    add_open_runs(status, found);
  } else if (found.run(cluster.run).records == 0 && has_whole_trace(cluster)) {
    add_written_run(status, cluster);
  } else {
    // The stores know of a root. A first connection over a full link can take seconds.
    const store::RunListing& listed = found.run(cluster.run);
    std::optional<tree::wire::Message> answer = root.get();
    if (!answer && listed.has_root && !listed.ended) answer = ask_root();
    add_run(status, cluster, listed, answer);
  }
  const int verdict = add_open_alerts(status);
  status.json["can_save"] = status.can_save;
  if (status.lacks_run ? !found.can_save() : !status.can_save)
    status.say("saving", "is not possible at present; rows wait in the rings");
  if (flags.prometheus) status.text = to_prometheus(status.json);
  fmt::print("{}", flags.json ? status.json.dump() + '\n' : status.text);
  if (flags.check && verdict != 0) return verdict;
  return status.can_save ? 0 : 1;
}

void define(CLI::App& app, Flags& flags) {
  app.add_flag("--json", flags.json, "Print one JSON object");
  app.add_flag("--prometheus", flags.prometheus, "Print metrics in Prometheus's text format")
      ->excludes("--json");
  app.add_flag("--check", flags.check, "Exit with 3 while the job hangs, and 4 during a slowdown");
  flags.cluster.add_live_run_to(app);
  app.footer(
      "Examples:\n  laggard status --check 4211873\n  laggard status --cluster cluster.json");
}

const Command kStatus(Topic::kOperate, "status", "Show a cluster's health and its run's progress",
                      define, show);

}  // namespace
}  // namespace laggard::cli
