#include "launch/outcome.h"

#include <algorithm>

#include "format/file.h"
#include "launch/kept_rows.h"
#include "launch/protocol/assignment.h"
#include "launch/recording.h"
#include "model/error.h"
#include "query/verify.h"
#include "store/client.h"
#include "store/close.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

class TraceWriter {
 public:
  TraceWriter(const wire::Launch& launch, const fs::path& secret_file)
      : launch_(launch), cluster_(cluster_of(launch)), rows_(rows_folder_of(launch)) {
    cluster_.secret_file = launch.lasting_stores() ? fs::path(launch.secret_file()) : secret_file;
  }

  wire::Outcome write() {
    wire::Outcome outcome;
    try {
      write_unless_written();
      outcome.set_trace(out_);
      if (!out_.empty()) check(query::Trace::open_file(out_));
      outcome.set_verified(true);
      std::error_code ignored;
      fs::remove_all(rows_, ignored);
    } catch (const std::exception& error) {
      outcome.set_problem(fmt::format("{}. {}", error.what(), advice()));
    }
    return outcome;
  }

 private:
  // Another host may be quicker, at any moment.
  void write_unless_written() {
    out_ = launch_.out();
    if (store::is_trace_of(out_, launch_.run())) return;
    out_ = first_free(out_);
    try {
      write_anew();
    } catch (const std::exception& error) {
      if (!store::is_trace_of(out_, launch_.run()))
        throw Error("could not write the trace: {}", error.what());
    }
  }

  void write_anew() const {
    if (launch_.assignment().ended()) {
      try {
        if (!out_.empty()) store::save_trace_file(cluster_, launch_.run(), out_);
        return;
      } catch (const Error&) {
        if (launch_.lasting_stores()) throw;
      }
    }
    if (launch_.lasting_stores()) return complete_run({rows_, launch_.run(), {}, cluster_, out_});
    if (has_kept_rows(rows_)) return complete_run({rows_, launch_.run(), folders(), {}, out_});
    store::close_from_folders(folders(), launch_.run(), out_, store::InUse::kRead);
  }

  void check(const query::Trace& trace) const {
    const std::vector<std::string> damage = query::find_damage(trace, query::Depth::kChecksums);
    if (!damage.empty()) throw Error("the trace was damaged as it was written: {}", damage.front());
    if (launch_.assignment().ended() || launch_.lasting_stores()) return;
    // Those rows may yet come, from a host that was cut off.
    const bool lacks_rows = !trace.windows().empty() && !trace.windows().back().saved() &&
                            trace.windows().back().gap->cause == format::Gap::MISSING;
    if (lacks_rows || trace.state() == "closed") {
      throw Error("the trace lacks its last steps, because some hosts' rows are not yet in {}",
                  rows_.string());
    }
  }

  std::vector<fs::path> folders() const {
    const WorkFolder folder{launch_.folder()};
    std::vector<fs::path> found;
    for (uint32_t store = 0; store < kStores; ++store) {
      std::vector<uint64_t> generations = {launch_.assignment().stores(store).generation()};
      if (const wire::Place* replacement = replacement_of(launch_.assignment(), store)) {
        generations.push_back(replacement->generation());
      }
      for (const uint64_t generation : generations) {
        const fs::path path = folder.store_folder(store, generation);
        if (format::has_appeared(path / store::kRunsFolder)) found.push_back(path);
      }
    }
    return found;
  }

  std::string advice() const {
    Arguments close = {"laggard", "close", launch_.run()};
    if (launch_.lasting_stores()) {
      close = join(close, {"--cluster", WorkFolder{launch_.folder()}.cluster_file()});
    }
    for (const fs::path& folder : folders()) close = join(close, {"--data", folder});
    if (!launch_.assignment().ended()) close = join(close, {"--rows", rows_});
    if (!launch_.out().empty()) close = join(close, {"--out", first_free(launch_.out())});
    return "To complete it, run:\n  " + shell_line(close);
  }

  const wire::Launch& launch_;
  net::Cluster cluster_;
  const fs::path rows_;
  fs::path out_;
};

}  // namespace

wire::Outcome write_trace_of(const wire::Launch& launch, const fs::path& secret_file) {
  return TraceWriter(launch, secret_file).write();
}

}  // namespace laggard::launch
