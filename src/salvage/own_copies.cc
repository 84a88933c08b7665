#include "salvage/own_copies.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "format/process_facts.h"
#include "format/roll.h"
#include "salvage/heard_segment.h"
#include "store/remains.h"
#include "tree/census/opening.h"
#include "tree/root/silences.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::salvage {
namespace {

using Copies = std::vector<const KeptProcess*>;

// Zero for a ring that could not be read.
int64_t opened_ns(const KeptProcess* copy) { return copy->stored().life().incarnation(); }
uint32_t rank_of(const KeptProcess* copy) { return copy->stored().life().rank(); }
bool has_identity(const KeptProcess* copy) { return !copy->segment->origin().identity().empty(); }

// Roles that were started by hand take the identity from any attempt's header.
bool may_be_retried(const KeptProcess* copy) {
  return !has_identity(copy) || copy->segment->origin().aggregators() != 0;
}

void drop_other_jobs(Copies& copies, const JobMarks& job) {
  std::erase_if(copies, [&](const KeptProcess* copy) {
    if (job.is_stranger(*copy)) return true;
    // Other rows that were given stay, so that whoever gave the wrong ones is told.
    return !copy->is_given && (!job.may_own(copy->segment->origin()) ||
                               (job.ranks != 0 && copy->segment->head().ranks() != job.ranks));
  });
}

void drop_earlier_attempts(Copies& copies) {
  std::map<uint32_t, int64_t> latest_ns;
  for (const KeptProcess* copy : copies)
    latest_ns[rank_of(copy)] = std::max(latest_ns[rank_of(copy)], opened_ns(copy));
  int64_t until_ns = INT64_MIN;
  for (const KeptProcess* copy : copies) {
    const int64_t later_ns = latest_ns[rank_of(copy)];
    if (may_be_retried(copy) && opened_ns(copy) != 0 && opened_ns(copy) < later_ns)
      until_ns = std::max(until_ns, end_of_attempt(copy->stored(), later_ns));
  }
  std::erase_if(copies, [&](const KeptProcess* copy) {
    return may_be_retried(copy) && opened_ns(copy) <= until_ns;
  });
}

// Nothing ties rows that were merely found on a store to a launch that began after their end.
void drop_unrelated(Copies& copies) {
  std::vector<std::pair<Lives, const KeptProcess*>> by_opening;
  std::map<const segment::Segment*, Lives> known;
  for (const KeptProcess* copy : copies) {
    const auto [lives, is_new] = known.try_emplace(copy->segment.get());
    if (is_new) lives->second = lives_of(copy->segment->head());
    if (opened_ns(copy) != 0) by_opening.emplace_back(lives->second, copy);
  }
  std::ranges::stable_sort(by_opening, {}, [](const auto& entry) { return entry.first.first_ns; });
  std::set<const KeptProcess*> unrelated;
  Copies together;
  for (Lives so_far; const auto& [lives, copy] : by_opening) {
    if (so_far.precede(lives)) {
      if (std::ranges::none_of(together, &KeptProcess::is_given))
        unrelated.insert(together.begin(), together.end());
      together.clear();
    }
    together.push_back(copy);
    so_far.last_ns = std::max(so_far.last_ns, lives.last_ns);
  }
  std::erase_if(copies, [&](const KeptProcess* copy) {
    return may_be_retried(copy) && unrelated.contains(copy);
  });
}

// A host may have sealed a rank while it ran, and again after its end, and once more after its ring
// was freed. As in a leaf, the older of two rings keeps a rank.
auto worth_of(const KeptProcess* copy) {
  const segment::stored::Process& process = copy->stored();
  return std::tuple(opened_ns(copy) != 0, ~opened_ns(copy), process.life().has_end(),
                    copy->doubt.empty(), process.own_steps(),
                    process.life().has_end() ? process.piece_bytes() : 0, process.end_ns());
}

// An aggregator's copy counts only if it has later rows than a ring that was sealed while it ran.
bool is_better(const KeptProcess& copy, const KeptProcess& other) {
  if ((!copy.is_heard() && !other.is_heard()) || opened_ns(&copy) != opened_ns(&other))
    return worth_of(&copy) > worth_of(&other);
  if (copy.is_heard() && other.is_heard())
    return copy.stored().end_unix_ns() > other.stored().end_unix_ns();
  const KeptProcess &heard = copy.is_heard() ? copy : other, &own = copy.is_heard() ? other : copy;
  const bool heard_wins =
      !own.stored().life().has_end() &&
      reaches_past(cut_of(heard.segment->head()), heard.stored().own_steps(), own.stored());
  return heard_wins == copy.is_heard();
}

}  // namespace

// An agent seals no sooner than this after its ranks' end.
bool Lives::precede(const Lives& later) const {
  return last_ns < later.first_ns - tree::kTimeToNoticeDeath.count();
}

Lives lives_of(const segment::stored::Head& head) {
  Lives lives;
  for (const segment::stored::Process& process : head.processes()) {
    const int64_t opened_ns = process.life().incarnation();
    if (opened_ns <= 0) continue;
    lives.first_ns = std::min(lives.first_ns, opened_ns);
    lives.last_ns = std::max({lives.last_ns, opened_ns, process.end_unix_ns()});
  }
  return lives;
}

JobMarks JobMarks::of(const store::LogWriter& log, const std::string& run) {
  if (!log.first_saved() || !log.last_saved()) return {};
  const format::Header header = store::manifest_of(*log.first_saved(), run).header();
  const bool is_salvaged = header.aggregators() == net::digest_of({kSalvagingAggregator});
  const format::Ledger ledger = store::manifest_of(*log.last_saved(), run).ledger();
  return {.identity = header.identity(),
          .aggregators = is_salvaged ? 0 : header.aggregators(),
          .ranks = header.ranks(),
          .opening = tree::opening_of(ledger),
          .gone = format::gone_ranks(ledger.roll(), header.ranks()),
          .silences = {ledger.silences().begin(), ledger.silences().end()}};
}

// Aggregators may be started anew at other addresses, so the opening is the better test.
bool JobMarks::may_own(const segment::stored::Origin& origin) const {
  if (!identity.empty() && !origin.identity().empty()) return origin.identity() == identity;
  return opening || aggregators == 0 || origin.aggregators() == 0 ||
         origin.aggregators() == aggregators;
}

bool JobMarks::is_stranger(const KeptProcess& copy) const {
  return opening && !tree::opens(*opening, opened_ns(&copy));
}

bool JobMarks::is_lost(uint32_t rank, const std::string& host) const {
  const auto is_meant = [&](const format::Silence& silence) {
    return std::ranges::any_of(gone_hosts, [&](const tree::wire::Gone& gone) {
      return !overlap(tree::ranks_meant(gone, silence, kMaxRanks), {{rank, 1}}).empty();
    });
  };
  format::Silence own;
  *own.mutable_ranks() = format::to_runs({{rank, 1}});
  own.set_host(host);
  return is_meant(own) || std::ranges::any_of(silences, [&](const format::Silence& silence) {
           return silence.has_doubt_ns()
                      ? !overlap(format::from_runs(silence.ranks(), kMaxRanks), {{rank, 1}}).empty()
                      : is_meant(silence);
         });
}

bool JobMarks::surely_owns(const KeptProcess& copy) const {
  if (takes_earlier_rows && !opening && may_own(copy.segment->origin())) return true;
  return has_identity(&copy) ? copy.segment->origin().identity() == identity
                             : opening && opened_ns(&copy) != 0 && !is_stranger(copy);
}

int64_t end_of_attempt(const segment::stored::Process& process, int64_t later_unix_ns) {
  return std::max<int64_t>(process.life().incarnation(),
                           std::min(process.end_unix_ns(), later_unix_ns - 1));
}

bool is_strangers_segment(store::Disk& disk, const std::string& path, const store::LogWriter& log) {
  KeptProcess copy{std::make_shared<const segment::Segment>(
      [&](uint64_t offset, uint64_t bytes) { return disk.read(path, offset, bytes); },
      disk.size(path))};
  const JobMarks job = JobMarks::of(log, copy.segment->origin().run());
  if (!job.may_own(copy.segment->origin())) return true;
  for (; std::cmp_less(copy.place, copy.segment->head().processes_size()); ++copy.place) {
    if (job.is_stranger(copy)) return true;
  }
  return false;
}

std::map<uint32_t, KeptProcess> choose_copies(std::span<const KeptProcess> copies, JobMarks job) {
  Copies own;
  for (const KeptProcess& copy : copies) own.push_back(&copy);
  drop_other_jobs(own, job);
  if (own.empty()) return {};
  const segment::Segment& surest =
      *std::ranges::max(own, {}, [](const KeptProcess* copy) {
         return std::tuple(copy->is_given, has_identity(copy), opened_ns(copy));
       })->segment;
  if (job.identity.empty()) job.identity = surest.origin().identity();
  if (job.aggregators == 0) job.aggregators = surest.origin().aggregators();
  drop_other_jobs(own, job);
  if (!job.opening) drop_earlier_attempts(own);
  if (!job.opening && !job.takes_earlier_rows) drop_unrelated(own);

  std::map<uint32_t, KeptProcess> best;
  for (const KeptProcess* copy : own) {
    if (copy->segment->head().ranks() != surest.head().ranks()) continue;
    const auto [known, is_new] = best.emplace(rank_of(copy), *copy);
    if (!is_new && is_better(*copy, known->second)) known->second = *copy;
  }
  for (const RankRange gone : job.gone) {
    for (auto one = best.lower_bound(gone.first); one != best.lower_bound(gone.end()); ++one)
      one->second.is_settled = true;
  }
  for (auto& [rank, copy] : best) copy.is_lost = job.is_lost(rank, copy.segment->origin().host());
  return best;
}

}  // namespace laggard::salvage
