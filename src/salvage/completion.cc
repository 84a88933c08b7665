#include "salvage/completion.h"

#include <set>

#include "format/file.h"
#include "format/new_file.h"
#include "model/error.h"
#include "model/text.h"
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

// With a store that sends nothing. A job may have little time left, and can leave it to `close`.
constexpr net::Time kPatienceOfJob = std::chrono::seconds(2);
constexpr net::Time kPatienceOfPerson = std::chrono::seconds(30);

std::vector<fs::path> those_present(std::vector<fs::path> folders) {
  std::erase_if(folders, [](const fs::path& folder) {
    return !format::has_appeared(folder / store::kRunsFolder);
  });
  return folders;
}

// Returns the runs that have any.
std::set<std::string> add_from_folders(const std::vector<fs::path>& folders, KeptRows& rows) {
  const std::string start = fs::path(store::segment_path(rows.run(), "")).filename();
  std::set<std::string> runs;
  for (const fs::path& folder : folders) {
    const HostFiles found = list_hosts({folder / store::kSegmentsFolder});
    for (const std::string& why : found.unread) rows.note_unread(why);
    for (const fs::path& file : found.hosts) {
      const std::string name = file.filename();
      runs.insert(name.substr(0, name.find(start.back())));
      if (name.starts_with(start))
        rows.add_from_store([&] { return segment::Segment::of_file(file); }, file);
    }
  }
  return runs;
}

void add_from_stores(const net::Cluster& cluster, net::Time patience, bool needs_two_lists,
                     KeptRows& rows) {
  // Rows of roles that were started by hand may turn out to be an earlier attempt's.
  const bool are_sure = std::ranges::none_of(rows.processes(), [](const auto& entry) {
    return entry.second.segment->origin().aggregators() != 0;
  });
  if (are_sure && rows.rings() > 0 && rows.has_ends_of({0, rows.ranks()})) return;
  // Of two segments with the same ranks, either may be a namesake's.
  const auto is_wanted = [are_sure, before = rows](const store::SegmentName& name) {
    return !are_sure ||
           !before.has_ends_of({name.first_rank, name.last_rank - name.first_rank + 1});
  };
  const auto take = [&](const std::string& name, std::string bytes) {
    rows.add_from_store([&] { return rows.hold(std::move(bytes)); }, "the stores' segment " + name);
  };
  for (std::string& why : store::fetch_segments(cluster, rows.run(), patience, is_wanted, take)) {
    if (needs_two_lists || why != store::kTooFewLists) rows.note_unread(std::move(why));
  }
}

// Without a record, only the job's own cluster file can say whose rows are meant.
JobMarks marks_of(const store::LogWriter& log, const std::string& run,
                  const net::Cluster& cluster) {
  if (log.last_saved() || cluster.run != run) return JobMarks::of(log, run);
  return {.identity = cluster.run_identity,
          .aggregators = cluster.aggregators.empty() ? 0 : net::digest_of(cluster.aggregators)};
}

// A slip in a host's name must not end a run with a gap.
void require_known_hosts(const KeptRows& rows) {
  for (const tree::wire::Gone& gone : rows.job().gone_hosts) {
    const auto is_its_copy = [&](const auto& entry) {
      return entry.second.segment->origin().host() == gone.host();
    };
    if (gone.host().empty() || std::ranges::any_of(rows.processes(), is_its_copy) ||
        std::ranges::count(rows.job().silences, gone.host(), &format::Silence::host) > 0)
      continue;
    throw Error("the run knows of no silent host {}; name its ranks with --gone-ranks instead",
                in_quotes(gone.host()));
  }
}

// As store::GivesWay. The gaps that `close` marks free no row, so any rows may try to do better.
bool gives_way_to(KeptRows& rows, const net::Cluster& cluster, store::LogWriter& log,
                  const format::Manifest& next, const format::End* end) {
  if (!gives_up_rows(next)) return false;
  rows.keep_to(marks_of(log, rows.run(), cluster));
  if (!can_fill_gap(rows, log, next, /*is_last_gap=*/end && end->may_lack_rows()))
    return end && end->how() == format::End::CLOSED && rows.rings() > 0 &&
           !rings_know_more(rows, log);
  rows = rows.only_best();  // The gap explains what was freed after they were sealed.
  return true;
}

// Ends a run with no other rows than its stores' segments. If those lack a rank, their steps are a
// gap that names it.
class Closer {
 public:
  // `gather` adds the segments. An end that `is_final` is refused while any of them is unread.
  Closer(std::string run, std::function<void(KeptRows&)> gather, bool is_final,
         net::Cluster cluster = {})
      : run_(std::move(run)),
        gather_(std::move(gather)),
        is_final_(is_final),
        cluster_(std::move(cluster)) {}

  bool may_have_segments() { return has_segments() || !rows().unread().empty(); }
  bool has_segments() { return rows().rings() > 0; }

  // Whether go_on() has passed over a gap that a file need not have.
  bool leaves_gap() const { return leaves_gap_; }

  // As store::GoOn.
  bool go_on(store::LogWriter& log, bool is_vouched_for) {
    const size_t sealed_ranks = rows().rings();
    rows().keep_to(marks_of(log, run_, cluster_));
    const bool covers_all = covers_all_lives(rows(), log);
    flaw_ = needed_but_unread(rows(), covers_all);
    if (!flaw_.empty() && (is_final_ || !log.last_saved())) {
      throw Error("run {} stays open, because some of its rows could not be read: {}. Try again",
                  run_, flaw_);
    }
    if (!log.last_saved() && sealed_ranks > 0 && !has_segments()) {
      throw Error(
          "run {} has no saved step, and the rows of that name on the stores were sealed for "
          "another cluster file. If they are this job's and its aggregators have moved since, "
          "close it with a file that has only `stores` and `secret_file`",
          run_);
    }
    if (!covers_all && !log.last_saved()) {
      throw Error(
          "run {} has no saved step, and the stores have the rows of only {} of {} ranks that "
          "ran together. If its ranks ran one after another, add --take-earlier-rows",
          run_, rows().rings(), rows().ranks());
    }
    const auto is_settled = [](const auto& entry) { return entry.second.is_settled; };
    if (!covers_all && std::ranges::all_of(rows().processes(), is_settled)) return !flaw_.empty();
    if (covers_all && flaw_.empty()) flaw_ = rows().doubt();
    leaves_gap_ = is_final_ && may_fill_last_gap(rows(), log);
    const Reach reach = !covers_all || (leaves_gap_ && !may_go_on(rows())) ? Reach::kGaps
                        : is_final_ && may_go_on(rows())                   ? Reach::kWholeSteps
                                                                           : Reach::kEnd;
    try {
      salvage_and_mark(rows(), is_vouched_for, log, reach);
    } catch (const Stuck& stuck) {  // The end that follows says that it may lack rows.
      flaw_ = stuck.what();
    }
    return true;
  }

  store::Closed write_file(store::Remains& remains, const fs::path& out) {
    const auto go_on = [&](store::LogWriter& log, bool is_vouched_for) {
      if (!log.last_saved() && !remains.damage().empty()) throw Error("{}", remains.damage());
      return this->go_on(log, is_vouched_for);
    };
    const auto gives_way = [&](store::LogWriter& log, const format::Manifest& next,
                               const format::End* end) {
      return gives_up_rows(next) && gives_way_to(rows(), cluster_, log, next, end);
    };
    const store::Closed closed = store::write_trace_file(remains, out, go_on, gives_way);
    if (flaw_.empty() && rows_ && closed.end.may_lack_rows()) flaw_ = rows_->unread();
    return with_flaw(closed);
  }

  store::Closed with_flaw(store::Closed closed) const {
    if (closed.damage.empty()) closed.damage = flaw_;
    return closed;
  }

 private:
  KeptRows& rows() {
    if (!rows_) {
      rows_.emplace().belong_to(run_, "");
      gather_(*rows_);
    }
    return *rows_;
  }

  const std::string run_;
  const std::function<void(KeptRows&)> gather_;
  const bool is_final_;
  const net::Cluster cluster_;
  std::optional<KeptRows> rows_;
  std::string flaw_;
  bool leaves_gap_ = false;
};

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
    if (!remains_->furthest().ended() || has_given_rows_ || !job_.makes_do) {
      add_from_folders(job_.folders, rows_);
      if (job_.cluster && silence_.empty())
        add_from_stores(*job_.cluster, job_.makes_do ? kPatienceOfJob : kPatienceOfPerson,
                        /*needs_two_lists=*/true, rows_);
    }
    if (!job_.makes_do) refuse_slips();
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
    if (rows_.rings() > 0 && !rows_.have_freed_anything()) return;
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
      result_.on_stores =
          was_closed && (has_given_rows_ || (rows_.rings() > 0 && !job_.out.empty()))
              ? OnStores::kClosed
              : OnStores::kHadEnded;
      result_.hindrance =
          "it was closed there without them; only a file, with --out, can have them";
      return false;
    }
    result_.on_stores = OnStores::kOpen;
    try {
      result_.hindrance = hindrance_on_stores();
      if (!result_.hindrance.empty()) return false;
      if (has_given_rows_ && may_go_on(rows_)) {
        store::TakenLog log(*job_.cluster, job_.run);
        salvage_and_mark(rows_, /*is_vouched_for=*/true, log, Reach::kWholeSteps);
        result_.hindrance =
            "some ranks still ran when their rows were kept; their whole steps are saved, and "
            "`close` without --rows ends the run";
        find_remains();
        return false;
      }
      if (covers_all_ && !may_go_on(rows_) && !leaves_gap_) {
        store::TakenLog log(*job_.cluster, job_.run, /*is_own_job=*/job_.makes_do);
        if (!log.last_saved() || log.last_saved()->header.last == 0) salvage(rows_, log);
      } else {
        Closer closer(
            job_.run, [this](KeptRows& rows) { rows = rows_; }, /*is_final=*/true, *job_.cluster);
        result_.end =
            store::close_run(*job_.cluster, job_.run, std::bind_front(&Closer::go_on, &closer),
                             [this] { return covers_all_; })
                .end;
        if (!covers_all_) result_.rings = 0;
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
    weigh_rows(log);
    if (rings_know_more(rows_, log)) return "they no longer hold all that they saved";
    if (!result_.unread.empty()) return result_.unread;
    if (!covers_all_ && (has_given_rows_ || job_.makes_do))
      return "the rows of some ranks have not come or cannot be read, and an end there is final";
    if (std::string doubt = rows_.doubt(); !doubt.empty()) return doubt;
    leaves_gap_ = covers_all_ && !job_.makes_do && may_fill_last_gap(rows_, log);
    if (leaves_gap_ && !job_.out.empty())
      return "they have given up its last steps, which only a file can have";
    const auto look = job_.makes_do ? store::Look::kQuick : store::Look::kThorough;
    return store::check_health(*job_.cluster, look).can_save() ? "" : "two of them cannot write";
  }

  void weigh_rows(store::LogWriter& log) {
    rows_.keep_to(marks_of(log, job_.run, job_.cluster.value_or(net::Cluster())));
    if (!job_.makes_do && rows_.has_only_strangers_given()) {
      throw Error(
          "these rows are of another launch than run {}, though of the same name; close it without "
          "--rows",
          job_.run);
    }
    require_known_hosts(rows_);
    covers_all_ = covers_all_lives(rows_, log);
    result_.rings = rows_.rings();
    result_.unread = needed_but_unread(rows_, covers_all_);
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
      weigh_rows(log);
      if (rows_.rings() == 0) return !result_.unread.empty();
      try {
        salvage_and_mark(rows_, is_vouched_for, log);
      } catch (const Stuck&) {
        result_.is_stuck = true;
      }
      return true;
    };
    const bool may_have_rows = rows_.rings() > 0 || !rows_.unread().empty();
    const store::Closed closed = store::write_trace_file(
        *remains_, job_.out, may_have_rows ? go_on : store::GoOn(),
        std::bind_front(gives_way_to, std::ref(rows_), job_.cluster.value_or(net::Cluster())));
    if (!closed.had_ended && result_.on_stores == OnStores::kHadEnded)
      result_.on_stores = OnStores::kClosed;
    if (closed.had_ended && rows_.rings() > 0) result_.on_stores = OnStores::kHadEnded;
    result_.end = closed.end;
  }

  const Completion& job_;
  KeptRows rows_;
  bool has_given_rows_ = false;  // In the completion's own folders, and not only on the stores.
  bool covers_all_ = false;
  bool leaves_gap_ = false;  // On the stores, though the rows may fill it in a file.
  std::optional<store::Remains> remains_;
  std::string silence_;  // Why the live stores told nothing.
  Completed result_;
};

}  // namespace

Completed complete_run(const Completion& completion, KeptRows rows) {
  return Completer(completion, std::move(rows)).complete();
}

store::Closed close_on_stores(const net::Cluster& cluster, const std::string& run,
                              const fs::path& out) {
  if (!out.empty()) format::NewFile::check(out);  // Refuses a bad path before the run is ended.
  const auto gather = std::bind_front(add_from_stores, cluster, kPatienceOfPerson);
  Closer closer(run, std::bind_front(gather, true), /*is_final=*/true, cluster);
  store::Closed closed =
      closer.with_flaw(store::close_run(cluster, run, std::bind_front(&Closer::go_on, &closer),
                                        [&] { return closer.may_have_segments(); }));
  if (out.empty()) return closed;
  // A root or an earlier `close` may have gone without the segments. A file can still have them.
  Closer again(run, std::bind_front(gather, false), /*is_final=*/false);
  const bool had_ended = closed.had_ended;
  if (!(had_ended || closer.leaves_gap()) || !store::wants_later_rows(closed.end) ||
      !again.may_have_segments()) {
    store::save_trace_file(cluster, run, out);
    return closed;
  }
  store::Remains remains({}, store::InUse::kRead);
  remains.look_in_folders(run, "");
  if (const std::string silence = remains.look_on_stores(cluster); !silence.empty())
    throw Error("{}", silence);
  closed = again.write_file(remains, out);
  closed.had_ended = had_ended;
  return closed;
}

store::Closed close_from_folders(const std::vector<fs::path>& folders, std::string run,
                                 const fs::path& out) {
  store::Remains remains(folders, store::InUse::kRefuse);
  KeptRows of_no_run;
  run = remains.choose_run(run, add_from_folders(folders, of_no_run));
  remains.look_in_folders(run, "");
  Closer closer(run, std::bind_front(add_from_folders, folders), /*is_final=*/false);
  if (remains.furthest().records() == 0 && !closer.may_have_segments())
    throw Error("these folders hold nothing saved of run {}", run);
  return closer.write_file(remains, out);
}

}  // namespace laggard::salvage
