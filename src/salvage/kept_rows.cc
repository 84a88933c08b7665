#include "salvage/kept_rows.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "format/file.h"
#include "model/error.h"
#include "model/text.h"
#include "salvage/old/converter.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using segment::Segment;

bool is_own(const fs::path& folder) {
  struct stat status = {};
  return stat(folder.c_str(), &status) == 0 && status.st_uid == geteuid();
}

bool means_absent(std::error_code error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
}

}  // namespace

// Those that are still being written have a dot in front.
HostFiles list_hosts(std::vector<fs::path> folders) {
  const bool has_own = std::ranges::any_of(folders, is_own);
  HostFiles found;
  for (const fs::path& rows : folders) {
    const auto earlier = std::ssize(found.hosts);  // Of equal copies, the first folder's is taken.
    std::error_code error;
    const fs::file_status status = fs::status(rows, error);
    if (!error && has_own && !is_own(rows)) {
      found.unread.push_back(fmt::format(
          "{} is another user's, so it is not read beside your own; give a copy of it instead",
          printable(rows.string())));
    } else if (fs::is_regular_file(status)) {
      found.hosts.push_back(rows);
    } else if (!error) {
      for (fs::directory_iterator entry(rows, error), end; entry != end; entry.increment(error)) {
        if (!entry->path().filename().string().starts_with('.')) found.hosts.push_back(*entry);
      }
    }
    if (error && !means_absent(error)) {
      found.unread.push_back(
          fmt::format("cannot list {}: {}", printable(rows.string()), error.message()));
    }
    std::sort(found.hosts.begin() + earlier, found.hosts.end());
  }
  return found;
}

KeptRows::KeptRows(const std::vector<fs::path>& folders) {
  const HostFiles found = list_hosts(folders);
  unread_ = found.unread;
  std::vector<fs::path> old_hosts;
  for (const fs::path& host : found.hosts) {
    if (fs::is_directory(host)) {
      old_hosts.push_back(host);
      continue;
    }
    Segment::Shared segment;
    try {
      segment = Segment::of_file(host);
    } catch (const Error& error) {
      note_unread(error.what());
      continue;
    }
    add(segment, host);
  }
  old::convert(old_hosts,
               [this](const fs::path& host, std::string bytes, const std::string& doubt) {
                 add(hold(std::move(bytes)), host, doubt);
               });
}

void KeptRows::belong_to(const std::string& run, const std::string& identity) {
  run_ = run;
  if (identity.empty()) return;
  if (!job_.identity.empty() && job_.identity != identity)
    throw Error("the rows in {} are those of another run", identified_by_);
  job_.identity = identity;
  chosen_.reset();
}

void KeptRows::keep_to(const JobMarks& job) {
  const std::string identity = job_.identity.empty() ? job.identity : job_.identity;
  job_ = with_word(job);
  job_.identity = identity;
  chosen_.reset();
}

void KeptRows::take_word(bool takes_earlier_rows, std::vector<tree::wire::Gone> gone_hosts) {
  job_.takes_earlier_rows = takes_earlier_rows;
  job_.gone_hosts = std::move(gone_hosts);
  chosen_.reset();
}

JobMarks KeptRows::with_word(JobMarks job) const {
  job.takes_earlier_rows = job_.takes_earlier_rows;
  job.gone_hosts = job_.gone_hosts;
  return job;
}

void KeptRows::add(const Segment::Shared& segment, const std::string& where,
                   const std::string& doubt) {
  const segment::stored::Origin& origin = segment->origin();
  if (job_.identity.empty()) {
    job_.identity = origin.identity();
    identified_by_ = where;
  } else if (!origin.identity().empty() && origin.identity() != job_.identity) {
    throw Error("{} and {} hold the rows of different runs", identified_by_, where);
  }
  if (run_.empty()) run_ = origin.run();
  add_copies({.segment = segment, .doubt = doubt}, where);
}

void KeptRows::add_from_store(const std::function<Segment::Shared()>& open,
                              const std::string& where) try {
  add_copies({.segment = open(), .is_given = false}, where);
} catch (const Error& error) {
  note_unread(fmt::format("{}: {}", where, error.what()));
}

void KeptRows::add_copies(Process copy, const std::string& where) try {
  chosen_.reset();
  const segment::stored::Head& head = copy.segment->head();
  if (settings_.empty() && job_.may_own(head.origin()))
    settings_.assign(head.origin().settings().begin(), head.origin().settings().end());
  for (; std::cmp_less(copy.place, head.processes_size()); ++copy.place) {
    const Segment::Soundness soundness = copy.segment->check(copy.place);
    if (soundness == Segment::Soundness::kCutShort) {
      const std::string why = fmt::format("{} is cut short", where);
      // Given rows that lack a rank keep the run open by themselves.
      if (!copy.is_given && (unread_.empty() || unread_.back() != why)) note_unread(why);
      continue;
    }
    copies_.push_back(copy);
    if (soundness == Segment::Soundness::kDamaged) {
      copies_.back().doubt = fmt::format("{} is damaged, so some steps are gaps{}", where,
                                         copy.is_given ? "; copy that file again" : "");
    }
  }
} catch (const Error& error) {
  note_unread(error.what());
}

const std::map<uint32_t, KeptRows::Process>& KeptRows::processes() const {
  if (!chosen_) chosen_ = choose_copies(copies_, job_);
  return *chosen_;
}

std::vector<Segment::Shared> KeptRows::heard_segments() const {
  std::vector<Segment::Shared> segments;
  for (const Process& copy : copies_) {
    const auto best = processes().find(copy.stored().life().rank());
    if (copy.is_heard() && best != processes().end() && best->second.is_heard() &&
        best->second.stored().life().incarnation() == copy.stored().life().incarnation() &&
        (segments.empty() || segments.back() != copy.segment))
      segments.push_back(copy.segment);
  }
  return segments;
}

bool KeptRows::are_of_all_ranks() const {
  return rings() > 0 && rings() >= ranks() && heard_segments().empty();
}

KeptRows KeptRows::only_best() const {
  KeptRows best = *this;
  std::erase_if(best.copies_, std::not_fn(&Process::is_heard));
  for (const auto& [rank, kept] : processes()) {
    best.copies_.push_back(kept);
    best.copies_.back().is_settled = false;
  }
  return best;
}

bool KeptRows::has_only_strangers_given() const {
  return std::ranges::any_of(copies_, &Process::is_given) &&
         std::ranges::all_of(copies_, [this](const Process& copy) {
           return !copy.is_given || job_.is_stranger(copy);
         });
}

uint32_t KeptRows::ranks() const {
  return processes().empty() ? 0 : processes().begin()->second.segment->head().ranks();
}

const std::string& KeptRows::identity() const {
  for (const auto& [rank, kept] : processes()) {
    if (!job_.identity.empty()) break;
    if (!kept.segment->origin().identity().empty()) return kept.segment->origin().identity();
  }
  return job_.identity;
}

std::string KeptRows::unread() const {
  constexpr size_t kMostNamed = 3;
  const size_t named = std::min(unread_.size(), kMostNamed);
  return fmt::format(
      "{}{}", fmt::join(std::span(unread_).first(named), "; "),
      named < unread_.size() ? fmt::format("; and {} more", unread_.size() - named) : "");
}

std::optional<Mark> KeptRows::freed() const {
  std::optional<Mark> freed;
  for (const Process& copy : copies_) {
    const segment::stored::Process& process = copy.stored();
    const auto chosen = processes().find(process.life().rank());
    if (!process.has_freed() || chosen == processes().end() ||
        chosen->second.stored().life().incarnation() != process.life().incarnation())
      continue;
    const Mark so_far = freed.value_or(Mark{});
    freed = {std::max(so_far.own_steps, process.freed().own_steps()),
             std::max(so_far.ns, process.freed().ns())};
  }
  return freed;
}

bool KeptRows::has_ends_of(RankRange ranks) const {
  const auto is_final = [](const auto& entry) {
    const Process& copy = entry.second;
    return (copy.is_settled || copy.is_lost ||
            (copy.stored().life().has_end() && !copy.is_heard())) &&
           copy.doubt.empty();
  };
  return std::count_if(processes().lower_bound(ranks.first), processes().lower_bound(ranks.end()),
                       is_final) == ranks.count;
}

std::string KeptRows::doubt() const {
  for (const auto& [rank, kept] : processes()) {
    if (!kept.doubt.empty()) return kept.doubt;
  }
  return {};
}

bool KeptRows::have_freed_past(const Schedule& schedule, uint64_t step) const {
  const std::optional<Mark> most = freed();
  if (step == 0 || !most) return most.has_value();
  const Mark mark = schedule.mark_of(step);
  return schedule.by_clock() && mark.ns != 0 ? most->ns > mark.ns
                                             : most->own_steps > mark.own_steps;
}

}  // namespace laggard::salvage
