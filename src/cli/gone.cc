#include <charconv>

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "model/error.h"
#include "model/text.h"
#include "query/selection.h"
#include "query/trace.h"
#include "store/client.h"
#include "tree/control.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::string host;
  std::string ranks;
  std::string since;
  ClusterFlags cluster;
};

// Empty for the time at which the host fell silent.
std::optional<net::Time> parse_since(const std::string& text) {
  if (text == "silence") return std::nullopt;
  uint32_t seconds = 0;
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, seconds);
  if (text != "now" && (error != std::errc{} || stop != end))
    throw Error("--since takes silence, now, or a number of seconds ago, not {}", in_quotes(text));
  return std::chrono::seconds(seconds);
}

// An aggregator that has started since the host fell silent knows only its ranks.
std::vector<RankRange> ranks_to_name(const Flags& flags, const query::Trace& trace) {
  if (!flags.ranks.empty()) return query::parse_ranks(flags.ranks, trace.ranks());
  std::vector<RankRange> ranks = trace.hosts().ranks_on(flags.host);
  const auto& names = trace.hosts().names;
  if (ranks.empty() && !names.empty() && std::ranges::count(names, "") == 0) {
    throw Error("no rank of this run is on a host {}; `laggard info` lists its hosts",
                in_quotes(flags.host));
  }
  return ranks;
}

int declare(const Flags& flags) {
  if (flags.host.empty() == flags.ranks.empty()) throw Error("give either a host or --ranks");
  const std::optional<net::Time> ago = parse_since(flags.since);
  const net::Cluster cluster = flags.cluster.cluster_with_run();
  const query::Trace trace(store::open_live_log(cluster, cluster.run));
  const std::string advice = "`laggard close --gone` saves the rows that its hosts have kept";
  if (trace.ended()) throw Error("run {} has ended; {}", printable(cluster.run), advice);

  const tree::Declared declared =
      tree::declare_gone(cluster, flags.host, ranks_to_name(flags, trace), ago);
  if (!declared.has_root)
    throw Error("run {} has no root that answers. If its job is over, {}", cluster.run, advice);
  if (declared.ranks.empty()) {
    throw Error(
        "nothing was changed, because the run misses no such ranks, or has heard them since that "
        "time. `laggard status` lists those that it waits for. Use --ranks if no aggregator knows "
        "their host");
  }
  fmt::print("Run {} goes on without rank{} {}.\n", printable(cluster.run),
             count_of(declared.ranks) == 1 ? "" : "s", to_text(declared.ranks));
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("HOST", flags.host, "Its name in the trace");
  add_value(app, "--ranks", "LIST", flags.ranks, "Its ranks, in place of its name: 0-31,64");
  add_value(app, "--since", "WHEN", flags.since,
            "By when its processes had ended: `silence` if it crashed, and else `now` or so many "
            "seconds ago. Steps that they may have recorded until then become a gap")
      ->required();
  flags.cluster.add_to(app);
  app.footer("Example:\n  laggard gone node17 --since silence --cluster cluster.json");
}

const Command kGone(Topic::kOperate, "gone",
                    "Say that a host is gone, so that a run goes on without it", define, declare);

}  // namespace
}  // namespace laggard::cli
