#include "launch/outcome.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "launch/free_name.h"
#include "launch/kept_rows.h"
#include "launch/protocol/assignment.h"
#include "launch/recording.h"
#include "model/error.h"
#include "query/describe.h"
#include "query/verify.h"
#include "store/client.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> store_folders_of(const wire::Launch& launch) {
  const WorkFolder folder{launch.folder()};
  const wire::Assignment& assignment = launch.assignment();
  std::vector<fs::path> folders;
  for (uint32_t store = 0;
       std::cmp_less(store, assignment.stores_size()) && !launch.lasting_stores(); ++store) {
    folders.push_back(folder.store_folder(store, assignment.stores(store).generation()));
    if (const wire::Place* replacement = replacement_of(assignment, store)) {
      folders.push_back(folder.store_folder(store, replacement->generation()));
    }
  }
  return folders;
}

// Another host may have written it, before the last rows came. The very last step may have another
// cause, such as a rank's death.
bool ends_in_missing_rows(const query::Trace& trace) {
  const auto& windows = trace.windows();
  const auto last_saved =
      std::find_if(windows.rbegin(), windows.rend(), std::mem_fn(&query::Window::saved));
  return std::any_of(windows.rbegin(), last_saved, [](const query::Window& window) {
    return window.gap->cause == format::Gap::MISSING;
  });
}

class TraceWriter {
 public:
  TraceWriter(const wire::Launch& launch, const fs::path& secret_file)
      : launch_(launch), cluster_(cluster_of(launch)) {
    cluster_.secret_file = launch.lasting_stores() ? fs::path(launch.secret_file()) : secret_file;
  }

  wire::Outcome write() {
    wire::Outcome outcome;
    try {
      stores_are_out_ = launch_.lasting_stores() && !launch_.assignment().ended() &&
                        !launch_.out().empty() && !store::check_health(cluster_).can_save();
      const size_t kept_rings =
          launch_.assignment().ended() ? 0 : count_kept_rings(rows_folders_of(launch_));
      write_somewhere(outcome);
      if (!outcome.trace().empty()) check(query::Trace::open_file(outcome.trace()), kept_rings);
      if (stores_are_out_) throw Error("the stores lack the run's last steps, which the trace has");
      outcome.set_verified(true);
      discard_kept_rows(launch_, "");
    } catch (const std::exception& error) {
      outcome.set_problem(
          fmt::format("{}. {}", error.what(), how_to_complete(launch_, first_free(launch_.out()))));
    }
    return outcome;
  }

 private:
  // If the trace's own disk has failed, a copy among the temporary files is better than none.
  void write_somewhere(wire::Outcome& outcome) {
    try {
      outcome.set_trace(write_unless_written(launch_.out()));
    } catch (const std::exception& error) {
      const std::string failure = fmt::format("could not write the trace: {}", error.what());
      if (launch_.lasting_stores()) throw Error("{}", failure);
      try {
        const fs::path name = fs::path(launch_.out()).filename();
        outcome.set_trace(write_unless_written(make_spare_folder(launch_) / name));
      } catch (const std::exception&) {
        throw Error("{}", failure);
      }
      throw Error("{}; it is among the temporary files instead, which may not last", failure);
    }
  }

  bool is_own(const fs::path& trace) const {
    return store::is_trace_of(trace, launch_.run(), launch_.identity());
  }

  // Another host may be quicker, at any moment.
  fs::path write_unless_written(const fs::path& wanted) {
    if (wanted.empty()) {
      write_anew(wanted);
      return wanted;
    }
    return write_under_free_name(wanted, std::bind_front(&TraceWriter::is_own, this),
                                 std::bind_front(&TraceWriter::write_anew, this));
  }

  void write_anew(const fs::path& out) {
    if (launch_.assignment().ended()) {
      try {
        if (!out.empty()) store::save_trace_file(cluster_, launch_.run(), out);
        return;
      } catch (const Error&) {
        if (launch_.lasting_stores()) throw;
      }
    }
    const bool had_stores = !cluster_.stores.empty();  // A launch that was rescued had none.
    has_read_stores_ =
        complete_run({.rows = rows_folders_of(launch_),
                      .run = launch_.run(),
                      .folders = store_folders_of(launch_),
                      .cluster = had_stores ? std::optional(cluster_) : std::nullopt,
                      .out = out,
                      .only_reads_cluster = stores_are_out_ || !launch_.lasting_stores()});
  }

  void check(const query::Trace& trace, size_t kept_rings) const {
    const std::vector<std::string> damage =
        query::find_damage(trace, query::Thoroughness::kChecksums);
    if (!damage.empty()) throw Error("the trace was damaged as it was written: {}", damage.front());
    if (!launch_.identity().empty() && trace.header().identity() != launch_.identity())
      throw Error("the trace is that of another run of the same name");
    if (!trace.ended()) throw Error("the trace was copied without its end");
    if (!has_read_stores_ && query::count_steps(trace).gap > 0)
      throw Error(
          "the trace lacks what the stores saved, because neither they nor their folders could be "
          "reached");
    if (launch_.assignment().ended() || launch_.lasting_stores()) return;
    // Those rows may yet come, from a host that was cut off.
    const bool lacks_rows =
        (trace.state() != "finished" && kept_rings < trace.ranks()) || ends_in_missing_rows(trace);
    if (lacks_rows || trace.state() == "closed") {
      throw Error(
          "the trace lacks its last steps, because some hosts' rows have not come. They keep them "
          "on disk when they can");
    }
  }

  const wire::Launch& launch_;
  net::Cluster cluster_;
  bool stores_are_out_ = false;
  bool has_read_stores_ = true;
};

}  // namespace

wire::Outcome write_trace_of(const wire::Launch& launch, const fs::path& secret_file) {
  return TraceWriter(launch, secret_file).write();
}

std::string how_to_complete(const wire::Launch& launch, const fs::path& out) {
  Arguments close = {"laggard", "close", launch.run()};
  if (launch.lasting_stores()) {
    close = join(close, {"--cluster", WorkFolder{launch.folder()}.cluster_file()});
  }
  for (const fs::path& folder : store_folders_of(launch)) close = join(close, {"--data", folder});
  for (const fs::path& rows : rows_folders_of(launch)) close = join(close, {"--rows", rows});
  if (!launch.assignment().abandoned() || launch.assignment().ended())
    close.emplace_back("--if-any");
  if (!out.empty()) close = join(close, {"--out", out});
  return "To complete it, run:\n  " + shell_line(close);
}

}  // namespace laggard::launch
