#include "launch/outcome.h"

#include <fcntl.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cstring>
#include <functional>
#include <utility>

#include "format/file.h"
#include "format/file_log.h"
#include "format/new_file.h"
#include "launch/free_name.h"
#include "launch/kept_rows.h"
#include "launch/process/console.h"
#include "launch/protocol/assignment.h"
#include "launch/recording.h"
#include "model/error.h"
#include "query/verify.h"
#include "salvage/completion.h"
#include "salvage/wholeness.h"
#include "store/client.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using salvage::Completed;
using salvage::KeptRows;
using salvage::require_whole;

constexpr const char* kIsTemporary =
    "; it is among the temporary files instead, which may not last";

std::vector<fs::path> store_folders_of(const wire::Launch& launch) {
  const WorkFolder folder{launch.folder()};
  const wire::Assignment& assignment = launch.assignment();
  std::vector<fs::path> folders;
  if (lacks_roles(assignment)) return folders;
  for (uint32_t store = 0;
       std::cmp_less(store, assignment.stores_size()) && !launch.lasting_stores(); ++store) {
    folders.push_back(folder.store_folder(store, assignment.stores(store).generation()));
    if (const wire::Place* replacement = replacement_of(assignment, store)) {
      folders.push_back(folder.store_folder(store, replacement->generation()));
    }
  }
  return folders;
}

// Its existence tells an interim trace from a final one, or from one that the user has made.
fs::path interim_mark(const wire::Launch& launch, const fs::path& trace) {
  std::error_code absent;
  return WorkFolder{launch.folder()}.logs() /
         fmt::format("interim-{}", fs::file_size(trace, absent));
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
      write_somewhere(outcome);
      check(outcome.trace());
      if (!stores_have_it()) {
        outcome.set_problem(what_the_stores_lack());
        return outcome;
      }
      if (!launch_.lasting_stores() && !launch_.assignment().ended()) copy_to_work(outcome.trace());
      outcome.set_verified(true);
      discard_kept_rows(launch_, "");
    } catch (const std::exception& error) {
      std::string problem = error.what();
      for (const std::string& cause : {completed_.damage, completed_.unread}) {
        if (problem.find(cause) == std::string::npos) problem += "; " + cause;
      }
      outcome.set_problem(with_advice(problem));
    }
    return outcome;
  }

  // Throws, and leaves no file, unless the trace is whole.
  void write_whole() {
    if (launch_.out().empty()) return write_anew({});
    write_file(launch_.out(), [&](const fs::path& draft) {
      write_anew(draft);
      check(draft);
    });
  }

  // The run stays open on the stores.
  void write_interim() {
    if (launch_.out().empty()) return;
    write_file(launch_.out(), [&](const fs::path& draft) {
      salvage::complete_run({.run = launch_.run(),
                             .identity = launch_.identity(),
                             .folders = store_folders_of(launch_),
                             .cluster = cluster_,
                             .out = draft,
                             .makes_do = true},
                            KeptRows(own_rows_folders_of(launch_)));
      fs::create_directories(interim_mark(launch_, draft));
    });
  }

 private:
  // If the trace's own disk has failed, a copy among the temporary files is better than none.
  void write_somewhere(wire::Outcome& outcome) {
    try {
      outcome.set_trace(write_unless_written(launch_.out()));
    } catch (const std::exception& error) {
      const std::string failure = fmt::format("could not write the trace: {}", error.what());
      if (launch_.out().empty()) throw;
      if (launch_.lasting_stores() && launch_.assignment().ended()) throw Error("{}", failure);
      std::string problem = failure;
      if (write_in_spare_folder(outcome)) {
        problem += kIsTemporary;
      } else if (!own_rows_folders_of(launch_).empty()) {  // The saved steps alone take less room.
        takes_rows_ = false;
        problem = fmt::format("could not save the kept rows: {}", error.what());
        if (!try_to_write(outcome, [&] { return fs::path(launch_.out()); }))
          problem = write_in_spare_folder(outcome) ? failure + kIsTemporary : failure;
      }
      throw Error("{}{}", problem, outcome.trace().empty() ? "" : flaws_of(outcome.trace()));
    }
  }

  // No store has the steps that came from kept rows, and those are about to go.
  void copy_to_work(const fs::path& trace) const try {
    if (trace.empty() || (launch_.temporary_folder() && launch_.hosts() <= 1)) return;  // It goes.
    constexpr uint64_t kBytesAtATime = 1 << 22;
    const format::File from(trace, O_RDONLY);
    fs::create_directories(launch_.folder());
    write_under_free_name(WorkFolder{launch_.folder()}.second_copy(),
                          std::bind_front(&TraceWriter::is_own, this), [&](const fs::path& path) {
                            format::NewFile copy(path, format::NewFile::Access::kPrivate);
                            for (uint64_t at = 0; at < from.size(); at += kBytesAtATime)
                              copy.append(from.read(at, kBytesAtATime));
                            copy.finish_durably();
                          });
  } catch (const std::exception& error) {
    say("the trace has no second copy: {}", error.what());
  }

  bool write_in_spare_folder(wire::Outcome& outcome) {
    return try_to_write(
        outcome, [&] { return make_spare_folder(launch_) / fs::path(launch_.out()).filename(); });
  }

  bool try_to_write(wire::Outcome& outcome, const std::function<fs::path()>& place) {
    try {
      outcome.set_trace(write_unless_written(place()));
      return true;
    } catch (const std::exception&) {
      return false;
    }
  }

  std::string flaws_of(const fs::path& file) const {
    try {
      check(file);
      return {};
    } catch (const Error& error) {
      return fmt::format("; also, {}", error.what());
    }
  }

  // One that `close` has made is no trace of the whole job.
  bool is_own(const fs::path& trace) const {
    return store::is_trace_of(trace, launch_.run(), launch_.identity()) &&
           query::Trace::open_file(trace).state() != "closed";
  }

  bool is_interim(const fs::path& trace) const { return is_interim_trace(launch_, trace); }

  // The command may empty, remove or rename the folder, even as the file is written.
  fs::path write_file(const fs::path& wanted, const std::function<void(const fs::path&)>& write) {
    constexpr int kMostTries = 3;
    const fs::path folder = fs::absolute(wanted).parent_path();
    // This process has a umask of its own, and may be on another host than the user's command.
    const auto write_for_user = [&](const fs::path& draft) {
      write(draft);
      std::error_code has_no_modes;
      fs::permissions(draft, fs::perms(launch_.trace_mode()) | fs::perms::owner_read, has_no_modes);
    };
    for (int tries = 1;; ++tries) {
      std::error_code shown_by_the_write;
      fs::create_directories(folder, shown_by_the_write);
      try {
        return write_in_folder(wanted, write_for_user);
      } catch (const std::exception& error) {
        if (tries == kMostTries || !boost::contains(error.what(), std::strerror(ENOENT))) throw;
      }
    }
  }

  // An interim trace is the only file that is ever replaced.
  fs::path write_in_folder(const fs::path& wanted,
                           const std::function<void(const fs::path&)>& write) {
    const auto is_own_trace = std::bind_front(&TraceWriter::is_own, this);
    fs::path out = take_name(wanted, [&](const fs::path& path) {
      return first_free(path) == path || is_interim(path) || is_own(path);
    });
    if (!is_interim(out)) return write_under_free_name(wanted, is_own_trace, write);
    const fs::path draft = private_name(out);
    std::error_code is_gone;
    try {
      write(draft);
      if (is_interim(out)) fs::rename(draft, out);
    } catch (const std::exception&) {
      fs::remove(draft, is_gone);
      throw;
    }
    fs::remove(draft, is_gone);
    format::File(fs::absolute(out).parent_path(), O_RDONLY).sync();
    return out;
  }

  // Another host may be quicker, at any moment.
  fs::path write_unless_written(const fs::path& wanted) {
    if (wanted.empty()) {
      write_anew(wanted);
      return wanted;
    }
    return write_file(wanted, std::bind_front(&TraceWriter::write_anew, this));
  }

  void write_anew(const fs::path& out) {
    if (launch_.assignment().ended()) {
      try {
        if (out.empty()) return;
        if (!own_rows_folders_of(launch_).empty())
          require_kept_rows_in(*store::open_live_log(cluster_, launch_.run()));
        return store::save_trace_file(cluster_, launch_.run(), out);
      } catch (const Error&) {  // Folders may have it, or one store.
      }
    }
    adopt_stray_rows(launch_);
    // A launch that was rescued had none, and a shelved one's addresses are another's.
    const bool had_stores = !cluster_.stores.empty() &&
                            (launch_.lasting_stores() || !launch_.assignment().is_shelved());
    completed_ =
        salvage::complete_run({.run = launch_.run(),
                               .identity = launch_.identity(),
                               .folders = store_folders_of(launch_),
                               .cluster = had_stores ? std::optional(cluster_) : std::nullopt,
                               .cluster_lasts = had_stores && launch_.lasting_stores(),
                               .out = out,
                               .makes_do = true},
                              takes_rows_ ? KeptRows(own_rows_folders_of(launch_)) : KeptRows());
  }

  // What was written is read back.
  void check(const fs::path& file) const {
    if (file.empty()) {
      const std::shared_ptr log = store::open_live_log(cluster_, launch_.run());
      require_whole(query::Trace(log), launch_.identity());
      return require_kept_rows_in(*log);
    }
    const query::Trace trace = query::Trace::open_file(file);
    const std::vector<std::string> damage =
        query::find_damage(trace, query::Thoroughness::kChecksums);
    if (!damage.empty()) throw Error("the trace was damaged as it was written: {}", damage.front());
    require_whole(trace, launch_.identity());
    require_kept_rows_in(*format::open_file_log(file));
  }

  void require_kept_rows_in(format::LogSource& trace) const {
    const std::vector<fs::path> folders = own_rows_folders_of(launch_);
    if (!folders.empty()) salvage::require_rows_in(trace, [&] { return KeptRows(folders); });
  }

  // If another host has written the trace, only the stores can tell how the run stands there.
  bool stores_have_it() const {
    if (!launch_.lasting_stores() || launch_.assignment().ended() || cluster_.stores.empty())
      return true;
    try {
      check({});
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  std::string what_the_stores_lack() const {
    const std::string lack = "the stores lack the run's last steps, which the trace has";
    if (completed_.on_stores == Completed::OnStores::kClosed)
      return lack + ", because the run was closed there while its job went on";
    return with_advice(completed_.hindrance.empty() ? lack : lack + ": " + completed_.hindrance);
  }

  // The stores take neither rows after an end, nor those of only some ranks.
  bool may_need_a_file() const {
    if (launch_.assignment().ended()) return !own_rows_folders_of(launch_).empty();
    try {
      return launch_.assignment().lost_its_log() ||
             !KeptRows(own_rows_folders_of(launch_)).are_of_all_ranks();
    } catch (const std::exception&) {
      return true;
    }
  }

  std::string with_advice(const std::string& problem) const {
    fs::path out = launch_.out();
    if (out.empty() && may_need_a_file()) out = launch_.folder() + ".lag";
    return fmt::format(
        "{}. {}", problem,
        how_to_complete(launch_, first_free(out),
                        format::has_appeared(WorkFolder{launch_.folder()}.agents_rows())));
  }

  const wire::Launch& launch_;
  net::Cluster cluster_;
  Completed completed_;
  bool takes_rows_ = true;
};

}  // namespace

wire::Outcome write_trace_of(const wire::Launch& launch, const fs::path& secret_file) {
  return TraceWriter(launch, secret_file).write();
}

bool is_interim_trace(const wire::Launch& launch, const fs::path& trace) {
  return store::is_trace_of(trace, launch.run(), launch.identity()) &&
         format::has_appeared(interim_mark(launch, trace));
}

void write_interim_trace_of(const wire::Launch& launch, const fs::path& secret_file) {
  TraceWriter(launch, secret_file).write_interim();
}

wire::Outcome write_whole_trace_of(const wire::Launch& launch, const fs::path& secret_file) {
  if (const KeptRows rows(own_rows_folders_of(launch));
      rows.rings() == 0 || !rows.has_ends_of({0, rows.ranks()})) {
    throw Error("the rows of some ranks are not on disk");
  }
  TraceWriter writer(launch, secret_file);
  writer.write_whole();
  return writer.write();
}

std::string how_to_complete(const wire::Launch& launch, const fs::path& out,
                            bool with_agents_rows) {
  Arguments close = {"laggard", "close", launch.run()};
  if (launch.lasting_stores()) {
    close = join(close, {"--cluster", WorkFolder{launch.folder()}.cluster_file()});
  }
  for (const fs::path& folder : store_folders_of(launch)) close = join(close, {"--data", folder});
  std::vector<fs::path> rows = rows_folders_of(launch);
  if (format::has_appeared(rows_in_memory(launch))) rows.push_back(rows_in_memory(launch));
  if (with_agents_rows) rows.push_back(WorkFolder{launch.folder()}.agents_rows());
  if (const fs::path heard = WorkFolder{launch.folder()}.heard_rows(); format::has_appeared(heard))
    rows.push_back(heard);
  for (const fs::path& folder : rows) close = join(close, {"--rows", folder});
  if (!launch.assignment().abandoned() || launch.assignment().ended())
    close.emplace_back("--if-any");
  if (!out.empty()) close = join(close, {"--out", out});
  return "To complete it, run:\n  " + shell_line(close);
}

}  // namespace laggard::launch
