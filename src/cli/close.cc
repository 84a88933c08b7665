#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/host_name.hpp>
#include <random>

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "format/new_file.h"
#include "launch/free_name.h"
#include "launch/recording.h"
#include "launch/stray_rows.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/selection.h"
#include "salvage/completion.h"
#include "salvage/seal_host.h"
#include "salvage/wholeness.h"
#include "store/client.h"
#include "tree/wire/gone.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::string run;
  std::vector<std::filesystem::path> folders;
  std::vector<std::filesystem::path> rows;
  bool if_any = false;
  bool takes_earlier_rows = false;
  std::vector<std::string> gone_hosts;
  std::string gone_ranks;
  std::filesystem::path out;
  ClusterFlags cluster;
};

store::Closed close_on_stores(const Flags& flags) {
  const net::Cluster cluster = flags.cluster.cluster();
  const std::string& run = flags.run.empty() ? cluster.run : flags.run;
  if (run.empty()) throw Error("name the run to close; `laggard runs` lists them");
  return salvage::close_on_stores(cluster, run, flags.out);
}

void warn(const std::string& text) { fmt::print(stderr, "laggard: warning: {}\n", text); }

// If neither a disk nor shared memory had room for a copy, only the rings have the rows.
salvage::KeptRows read_rows(std::vector<std::filesystem::path> folders) {
  const auto has_rings = [](const std::filesystem::path& folder) {
    return !watch_ring_folder(folder)->find_new().empty();
  };
  const std::vector<std::filesystem::path> ring_folders = filtered(folders, has_rings);
  std::erase_if(folders,
                [&](const auto& one) { return std::ranges::count(ring_folders, one) > 0; });
  salvage::KeptRows rows(folders);
  segment::Origin origin;
  origin.set_host(boost::asio::ip::host_name());
  const auto scratch = fmt::format("laggard-close-{:08x}", std::random_device()());
  for (const std::filesystem::path& rings : ring_folders) {
    rows.add(rows.hold(salvage::seal_ring_folder(rings, origin,
                                                 std::filesystem::temp_directory_path() / scratch)),
             rings);
  }
  return rows;
}

std::vector<tree::wire::Gone> word_on_hosts(const Flags& flags) {
  std::vector<tree::wire::Gone> gone = mapped(flags.gone_hosts, [](const std::string& host) {
    return tree::word_of_gone(host, {}, std::nullopt);
  });
  if (!flags.gone_ranks.empty())
    gone.push_back(
        tree::word_of_gone("", query::parse_ranks(flags.gone_ranks, kMaxRanks), std::nullopt));
  return gone;
}

int complete(Flags flags) {
  using OnStores = salvage::Completed::OnStores;
  salvage::KeptRows rows = read_rows(flags.rows);
  rows.take_word(flags.takes_earlier_rows, word_on_hosts(flags));
  flags.if_any |= flags.rows.empty();
  const bool may_lack_ranks = !rows.job().gone_hosts.empty();
  for (auto& [file, bytes] : launch::stray_rows_that_complete(flags.rows, may_lack_ranks))
    rows.add(rows.hold(std::move(bytes)), file);
  if (!flags.if_any && rows.rings() == 0 && !rows.unread().empty())
    throw Error("{}", rows.unread());
  if (flags.run.empty()) flags.run = rows.run();
  if (flags.run.empty()) throw Error("name the run whose rows these are");
  if (!rows.run().empty() && rows.run() != flags.run)
    throw Error("these rows are of run {}, not of {}", printable(rows.run()), printable(flags.run));
  salvage::Completion completion;
  completion.run = flags.run;
  completion.folders = flags.folders;
  completion.out = flags.out;
  if (flags.cluster.given()) {
    completion.cluster = flags.cluster.cluster();
    completion.cluster_lasts = true;
    if (completion.cluster->run == flags.run)
      completion.identity = completion.cluster->run_identity;
  } else if (flags.out.empty()) {
    throw Error("give --out, the trace file to write");
  }
  if (!flags.if_any && rows.rings() == 0) {
    throw Error("no rows are kept in {}; add --if-any for a trace of only what the stores hold",
                printable(flags.rows.front().string()));
  }
  // The job's tracer may have written it since `run` printed this command, and with fewer rows.
  if (!flags.out.empty() && store::is_trace_of(flags.out, flags.run, rows.identity())) {
    completion.out = launch::first_free(flags.out);
    fmt::print("{} is an earlier trace of this run, and stays.\n", printable(flags.out.string()));
  }
  const salvage::Completed completed = salvage::complete_run(completion, std::move(rows));
  const std::string run = printable(flags.run), ranks = count_text(completed.rings, "rank");
  if (completed.is_stuck) {
    warn("saving the kept rows came to a halt; they or the saved steps may be damaged");
  } else if (completed.on_stores == OnStores::kEnded) {
    fmt::print("Run {} is closed, with the kept rows of {}.\n", run, ranks);
  } else if (completed.on_stores == OnStores::kHadEnded) {
    fmt::print("Run {} had already ended, and takes no more rows.\n", run);
  } else {
    fmt::print("The trace of run {} has the kept rows of {}.\n", run, ranks);
    warn(completed.on_stores == OnStores::kClosed
             ? "the stores lack those, because the run was closed there without them"
             : "the run stays open on the stores, without those rows: " + completed.hindrance);
  }
  if (!flags.out.empty())
    fmt::print("Wrote {}.\n", printable(launch::describe_trace(completion.out)));
  for (const std::string& doubt : salvage::doubts_about(completed.end)) warn(doubt);
  if (!completed.damage.empty()) warn(completed.damage);
  if (!completed.unread.empty() && completed.unread != completed.hindrance) warn(completed.unread);
  return completed.is_stuck || !completed.damage.empty() || !completed.unread.empty() ? 1 : 0;
}

int close(const Flags& given) {
  Flags flags = given;
  if (flags.run.empty()) flags.run = flags.cluster.run();
  if (!flags.cluster.run().empty() && flags.cluster.run() != flags.run)
    throw Error("RUN and --run name different runs");
  const int sources = int{!flags.folders.empty()} + int{flags.cluster.given()};
  if (sources == 2 || (sources == 0 && flags.rows.empty())) {
    throw Error("give either --cluster for live stores, or --data for the folders that they left");
  }
  format::NewFile::remove_drafts_on_signal();
  spdlog::set_level(spdlog::level::off);  // Salvage runs a root, which logs each block.
  spdlog::cfg::load_env_levels();
  if (!flags.rows.empty() || flags.takes_earlier_rows || !word_on_hosts(flags).empty())
    return complete(flags);
  const store::Closed closed =
      flags.folders.empty() ? close_on_stores(flags)
                            : salvage::close_from_folders(flags.folders, flags.run, flags.out);
  fmt::print("Run {} {} after {}.\n", closed.run,
             closed.had_ended ? "had already ended" : "is closed",
             count_text(closed.steps, "step"));
  if (!flags.out.empty()) fmt::print("Wrote {}.\n", printable(flags.out.string()));
  if (closed.end.may_lack_windows()) {
    warn(flags.folders.empty() ? "later windows may be missing, since two stores lost their disks "
                                 "while the run was open"
                               : "later windows may be missing, since only the whole and latest "
                                 "folders of two different "
                                 "stores are sure to hold them all");
  } else if (closed.is_from_copies && !closed.had_ended) {
    fmt::print(
        "These folders are copies, so it lacks any steps that were saved after they were made.\n");
  }
  if (closed.end.may_lack_rows() && closed.damage.empty())
    warn("the run went on after its last saved step, but some ranks' rows of that are lacking");
  if (closed.damage.empty()) return 0;
  warn(closed.damage);
  return 1;
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("RUN", flags.run, "The run's name, unless the cluster file or folders settle it");
  CLI::Option* out =
      add_value(app, "-o,--out", "FILE", flags.out, "Also write the trace to this new file");
  add_value(app, "--data", "DIR", flags.folders,
            "A stopped store's folder; repeat it for each one left")
      ->needs(out);
  add_value(app, "--rows", "DIR", flags.rows,
            "First save the rows that were kept in this folder, or that its rings hold");
  app.add_flag("--if-any", flags.if_any, "Go on if no rows were kept")->needs("--rows");
  add_value(
      app, "--gone", "HOST", flags.gone_hosts,
      "This host crashed as it fell silent, so save the others' later steps; may be repeated");
  add_value(app, "--gone-ranks", "LIST", flags.gone_ranks, "The same by its ranks: 0-31,64");
  app.add_flag("--take-earlier-rows", flags.takes_earlier_rows,
               "Rows that were sealed before the other ranks began are this run's too");
  flags.cluster.add_to(app);
  app.footer(
      "Examples:\n"
      "  laggard close tide-7 --cluster cluster.json --out tide-7.lag\n"
      "  laggard close --data store0 --data store1 --data store2 --out tide-7.lag");
}

const Command kCommand(Topic::kOperate, "close", "End a run that was killed, and write its trace",
                       define, close);

}  // namespace
}  // namespace laggard::cli
