#include "salvage/completion.h"

#include "format/file.h"
#include "format/new_file.h"
#include "model/error.h"
#include "query/trace.h"
#include "salvage/salvage.h"
#include "salvage/wholeness.h"
#include "store/client.h"
#include "store/continued_log.h"
#include "store/remains.h"
#include "store/segment_client.h"
#include "store/segment_shelf.h"
#include "store/taken_log.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using OnStores = Completed::OnStores;

std::vector<fs::path> those_present(std::vector<fs::path> folders) {
  std::erase_if(folders, [](const fs::path& folder) {
    return !format::has_appeared(folder / store::kRunsFolder);
  });
  return folders;
}

// A store's copy that is damaged or gone is passed over, since another store has one too.
void add_from_folders(const std::vector<fs::path>& folders, KeptRows& rows) {
  const std::string start = fs::path(store::segment_path(rows.run(), "")).filename();
  for (const fs::path& folder : folders) {
    std::error_code absent;
    for (const fs::path& file : fs::directory_iterator(folder / store::kSegmentsFolder, absent)) {
      try {
        if (file.filename().string().starts_with(start))
          rows.add_from_store(segment::Segment::of_file(file), file);
      } catch (const Error&) {
        continue;
      }
    }
  }
}

void add_from_stores(const net::Cluster& cluster, KeptRows& rows) {
  const auto is_wanted = [&](const store::SegmentName& name) {
    return !rows.has_ends_of({name.first_rank, name.last_rank - name.first_rank + 1});
  };
  if (rows.rings() > 0 && rows.has_ends_of({0, rows.ranks()})) return;
  store::fetch_segments(cluster, rows.run(), is_wanted, [&](const auto& name, std::string bytes) {
    rows.add_from_store(rows.hold(std::move(bytes)), "the stores' segment " + name);
  });
}

// Without rows from the user, the stores' segments count only if they make the run whole.
bool salvage_if_whole(KeptRows& rows, store::LogWriter& log, bool is_vouched_for) {
  if (!covers_all_lives(rows, log) || !rows.doubt().empty()) return false;
  try {
    salvage_and_mark(rows, is_vouched_for, log);
  } catch (const Stuck&) {  // The end that follows says that it may lack rows.
    return true;
  }
  return true;
}

KeptRows no_rows_of(const std::string& run, const store::LogWriter& log) {
  KeptRows rows;
  const auto& first = log.first_saved();
  rows.belong_to(run, first ? store::manifest_of(*first, run).header().identity() : "");
  return rows;
}

class Completer {
 public:
  Completer(const Completion& completion, KeptRows rows)
      : job_(completion), rows_(std::move(rows)) {
    rows_.belong_to(job_.run, job_.identity);
    has_given_rows_ = rows_.rings() > 0;
  }

  Completed complete() {
    if (!job_.out.empty()) format::NewFile::check(job_.out);  // Before the run is ended.
    find_remains();
    if (!job_.makes_do) refuse_slips();
    if (!remains_->furthest().ended() || has_given_rows_) {
      add_from_folders(job_.folders, rows_);
      if (job_.cluster && silence_.empty()) add_from_stores(*job_.cluster, rows_);
    }
    result_.rings = rows_.rings();
    if (job_.cluster_lasts && end_on_stores()) return result_;
    if (!job_.out.empty()) {
      write_file();
      result_.damage = remains_->damage().empty() ? rows_.doubt() : remains_->damage();
    } else if (result_.on_stores != OnStores::kHadEnded) {
      throw Error("the stores cannot take the last rows of run {}, because {}", job_.run,
                  result_.hindrance);
    }
    return result_;
  }

 private:
  void find_remains() {
    remains_.emplace(those_present(job_.folders), store::InUse::kRead);
    remains_->look_in_folders(job_.run, rows_.identity());
    // Hosts that share no disk see fewer folders.
    if (job_.cluster && !remains_->is_vouched_for())
      silence_ = remains_->look_on_stores(*job_.cluster);
  }

  void refuse_slips() const {
    if (remains_->furthest().records() > 0 || (job_.folders.empty() && !job_.cluster)) return;
    const char* const where = job_.cluster ? "on these stores" : "in these folders";
    if (remains_->met_namesake())
      throw Error("the run {} {} is another one of the same name", job_.run, where);
    if (has_given_rows_ && !rows_.have_freed_anything()) return;
    throw Error(
        "{}{}",
        silence_.empty() ? fmt::format("nothing of run {} is {}", job_.run, where) : silence_,
        has_given_rows_ ? "; its earlier steps were saved, and are not among the rows. "
                          "For a trace without them, give only --rows and --out"
                        : "");
  }

  // Returns whether that is done, and the trace copied from there.
  bool end_on_stores() {
    if (remains_->furthest().ended()) {
      const auto end = query::Trace(store::open_live_log(*job_.cluster, job_.run)).end();
      const bool was_closed = end && end->how() == format::End::CLOSED;
      result_.on_stores = was_closed && has_given_rows_ ? OnStores::kClosed : OnStores::kHadEnded;
      result_.hindrance =
          "it was closed there without them; only a file, with --out, can have them";
      return false;
    }
    result_.on_stores = OnStores::kOpen;
    try {
      result_.hindrance = hindrance_on_stores();
      if (!result_.hindrance.empty()) return false;
      if (covers_all_) {
        store::TakenLog log(*job_.cluster, job_.run);
        if (!log.last_saved() || log.last_saved()->header.last == 0) salvage(rows_, log);
      } else {
        result_.rings = 0;
        store::close_run(*job_.cluster, job_.run);
      }
      if (!job_.out.empty()) store::save_trace_file(*job_.cluster, job_.run, job_.out);
    } catch (const Error& error) {
      if (job_.out.empty() || !(has_given_rows_ || job_.makes_do)) throw;
      result_.hindrance = error.what();
      find_remains();  // They may have taken some.
      return false;
    }
    result_.on_stores = OnStores::kEnded;
    return true;
  }

  std::string hindrance_on_stores() {
    if (remains_->met_namesake()) return "they hold another run of its name";
    if (!remains_->is_vouched_for()) return "two of them do not answer, or lost their disks";
    store::ContinuedLog log = log_on_stores();
    if (rings_know_more(rows_, log)) return "they no longer hold all that they saved";
    covers_all_ = covers_all_lives(rows_, log);
    if (!covers_all_ && (has_given_rows_ || job_.makes_do))
      return "the rows of some ranks have not come or cannot be read, and an end there is final";
    if (std::string doubt = rows_.doubt(); !doubt.empty()) return doubt;
    const auto look = job_.makes_do ? store::Look::kQuick : store::Look::kThorough;
    return store::check_health(*job_.cluster, look).can_save() ? "" : "two of them cannot write";
  }

  // Only to look at.
  store::ContinuedLog log_on_stores() const {
    store::ContinuedLog log;
    const uint64_t records = remains_->furthest().records();
    if (records == 0) return log;
    const auto source = store::open_live_log(*job_.cluster, job_.run);
    log.note(source->heads(0).at(0));
    log.note(source->heads(records - 1).at(0));
    return log;
  }

  void write_file() {
    if (rows_.rings() == 0 && remains_->furthest().records() == 0 && !silence_.empty())
      throw Error("{}", silence_);
    const auto go_on = [this](store::LogWriter& log, bool is_vouched_for) {
      try {
        salvage_and_mark(rows_, is_vouched_for, log);
      } catch (const Stuck&) {
        result_.is_stuck = true;
      }
      return true;
    };
    const store::Closed closed =
        store::write_trace_file(*remains_, job_.out, rows_.rings() > 0 ? go_on : store::GoOn());
    if (closed.had_ended && rows_.rings() > 0) result_.on_stores = OnStores::kHadEnded;
    result_.end = closed.end;
  }

  const Completion& job_;
  KeptRows rows_;
  bool has_given_rows_ = false;  // In the completion's own folders, and not only on the stores.
  bool covers_all_ = false;
  std::optional<store::Remains> remains_;
  std::string silence_;  // Why the live stores told nothing.
  Completed result_;
};

}  // namespace

Completed complete_run(const Completion& completion, KeptRows rows) {
  return Completer(completion, std::move(rows)).complete();
}

store::Closed close_on_stores(const net::Cluster& cluster, const std::string& run) {
  return store::close_run(cluster, run, [&](store::LogWriter& log, bool is_vouched_for) {
    KeptRows rows = no_rows_of(run, log);
    add_from_stores(cluster, rows);
    return salvage_if_whole(rows, log, is_vouched_for);
  });
}

store::Closed close_from_folders(const std::vector<fs::path>& folders, std::string run,
                                 const fs::path& out) {
  store::Remains remains(folders, store::InUse::kRefuse);
  run = remains.choose_run(run);
  remains.look_in_folders(run, "");
  if (remains.furthest().records() == 0)
    throw Error("these folders hold nothing saved of run {}", run);
  const auto go_on = [&](store::LogWriter& log, bool is_vouched_for) {
    if (!log.last_saved() && !remains.damage().empty()) throw Error("{}", remains.damage());
    KeptRows rows = no_rows_of(run, log);
    add_from_folders(folders, rows);
    return salvage_if_whole(rows, log, is_vouched_for);
  };
  return store::write_trace_file(remains, out, remains.furthest().ended() ? store::GoOn() : go_on);
}

}  // namespace laggard::salvage
