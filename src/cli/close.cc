#include "store/close.h"

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "format/new_file.h"
#include "launch/kept_rows.h"
#include "launch/recording.h"
#include "model/error.h"
#include "model/text.h"
#include "store/client.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::string run;
  std::vector<std::filesystem::path> folders;
  std::vector<std::filesystem::path> rows;
  bool if_any = false;
  std::filesystem::path out;
  ClusterFlags cluster;
};

store::Closed close_on_stores(const Flags& flags) {
  const net::Cluster cluster = flags.cluster.cluster();
  const std::string& run = flags.run.empty() ? cluster.run : flags.run;
  if (run.empty()) throw Error("name the run to close; `laggard runs` lists them");
  if (flags.out.empty()) return store::close_run(cluster, run);
  format::NewFile::check(flags.out);  // Refuses a bad path before the run is ended.
  store::Closed closed = store::close_run(cluster, run);
  store::save_trace_file(cluster, run, flags.out);
  return closed;
}

int complete(const Flags& flags) {
  launch::Completion completion{.rows = flags.rows,
                                .run = flags.run,
                                .folders = flags.folders,
                                .cluster = {},
                                .out = flags.out};
  if (flags.cluster.given()) completion.cluster = flags.cluster.cluster();
  if (completion.run.empty()) throw Error("name the run whose rows these are");
  const size_t rings = launch::count_kept_rings(flags.rows);
  if (rings == 0 && !flags.if_any) {
    throw Error("no rows are kept in {}; add --if-any for a trace of only what the stores hold",
                printable(flags.rows.front().string()));
  }
  launch::complete_run(completion);
  fmt::print("Run {} is closed, with the kept rows of {}.\n", printable(completion.run),
             count_text(rings, "rank"));
  if (!flags.out.empty()) fmt::print("Wrote {}.\n", printable(launch::describe_trace(flags.out)));
  return 0;
}

int close(const Flags& flags) {
  if (flags.folders.empty() != flags.cluster.given()) {
    throw Error("give either --cluster for live stores, or --data for the folders that they left");
  }
  if (!flags.rows.empty()) return complete(flags);
  const store::Closed closed = flags.folders.empty()
                                   ? close_on_stores(flags)
                                   : store::close_from_folders(flags.folders, flags.run, flags.out);
  fmt::print("Run {} {} after {}.\n", closed.run,
             closed.had_ended ? "had already ended" : "is closed",
             count_text(closed.steps, "step"));
  if (!flags.out.empty()) fmt::print("Wrote {}.\n", printable(flags.out.string()));
  if (closed.may_lack_windows) {
    fmt::print(stderr,
               "laggard: warning: later windows may be missing, since only the whole folders of "
               "two different stores are sure to hold them all\n");
  }
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("RUN", flags.run, "The run's name, unless the cluster file or folders settle it");
  CLI::Option* out =
      add_value(app, "-o,--out", "FILE", flags.out, "Also write the trace to this new file");
  add_value(app, "--data", "DIR", flags.folders,
            "A stopped store's folder; repeat it for each one left")
      ->needs(out);
  add_value(app, "--rows", "DIR", flags.rows,
            "First save the rows that `laggard run` kept in this folder");
  app.add_flag("--if-any", flags.if_any, "Go on if no rows were kept")->needs("--rows");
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
