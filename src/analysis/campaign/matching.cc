#include "analysis/campaign/matching.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/sequences.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Another placement or a shorter job gives one cause another kind.
Kind family_of(Kind kind) {
  if (kind == Kind::kSlowHost || kind == Kind::kDrift || kind == Kind::kLastingDifferences)
    return Kind::kOverloaded;
  return kind == Kind::kLingering ? Kind::kNoise : kind;
}

size_t count_shared(const auto& some, const auto& sorted) {
  return std::ranges::count_if(some,
                               [&](auto& of) { return std::ranges::binary_search(sorted, of); });
}

// The edge of a load flickers, so it is enough that most of all their items are in both.
bool are_mostly_same(const auto& some, const auto& others) {
  return 3 * count_shared(some, others) > some.size() + others.size();
}

// A core is taken away in whatever region happens to run.
bool have_same_region(const Sighting& a, const Sighting& b) {
  return a.region == b.region || a.finding.is_interference();
}

bool are_on_same_hardware(const Sighting& a, const Sighting& b) {
  if (!a.is_on_few_hosts || !b.is_on_few_hosts) return false;
  if (!a.fills_hosts || !b.fills_hosts)
    return have_same_region(a, b) && are_mostly_same(a.seats, b.seats);
  // A slow host is slow in whatever regions a job has.
  const bool are_slow = a.finding.kind == Kind::kSlowHost && b.finding.kind == Kind::kSlowHost;
  return (are_slow || have_same_region(a, b)) && are_mostly_same(a.hosts, b.hosts);
}

// Whether the work of a rank of one job lies on any of those `ranks` of another. In a job of
// another size, the same part of the problem lies on ranks with other numbers.
bool lies_on(uint32_t rank, const Sighting& own, std::span<const uint32_t> ranks,
             const Sighting& other) {
  const auto next =
      std::ranges::lower_bound(ranks, uint64_t{rank} * other.job_ranks / own.job_ranks);
  return (next != ranks.end() &&
          uint64_t{*next} * own.job_ranks < (uint64_t{rank} + 1) * other.job_ranks) ||
         std::ranges::binary_search(ranks, rank);
}

// Of how many of these ranks the work is slow in the other job too.
size_t count_slow_in(const Sighting& other, std::span<const uint32_t> ranks, const Sighting& own) {
  return std::ranges::count_if(
      ranks, [&](uint32_t of) { return lies_on(of, own, other.finding.ranks, other); });
}

const HostPart* part_on(const std::string& host, const Sighting& sighting) {
  const auto part = std::ranges::lower_bound(sighting.parts, host, {}, &HostPart::host);
  return part != sighting.parts.end() && part->host == host ? &*part : nullptr;
}

// As in are_mostly_same(), with each job's ranks as shares of that job.
bool are_most(const Sighting& a, size_t of_a, const Sighting& b, size_t of_b) {
  return 3 * (of_a * b.job_ranks + of_b * a.job_ranks) >
         2 * (a.finding.ranks.size() * b.job_ranks + b.finding.ranks.size() * a.job_ranks);
}

bool are_in_same_work(const Sighting& a, const Sighting& b) {
  if (!have_same_region(a, b) || a.finding.group != b.finding.group) return false;
  const bool is_of_all =
      (is_of_load(a.finding) && is_of_load(b.finding)) || !a.finding.group.empty() ||
      (a.finding.ranks.empty() && b.finding.ranks.empty()) ||
      (a.finding.ranks.size() == a.job_ranks && b.finding.ranks.size() == b.job_ranks);
  return is_of_all ||
         are_most(a, count_slow_in(b, a.finding.ranks, a), b, count_slow_in(a, b.finding.ranks, b));
}

// Some of their ranks may be on the same hosts, and others have the same work.
bool are_alike_in_parts(const Sighting& a, const Sighting& b) {
  const auto count_alike = [](const Sighting& own, const Sighting& other) {
    return sum_of(own.parts, [&](const HostPart& of) {
      return part_on(of.host, other) != nullptr ? of.ranks.size()
                                                : count_slow_in(other, of.ranks, own);
    });
  };
  const auto has_slow_host = [](const Sighting& of) {
    return std::ranges::count(of.parts, Follows::kHost, &HostPart::follows) > 0;
  };
  return have_same_region(a, b) && has_slow_host(a) && has_slow_host(b) &&
         are_most(a, count_alike(a, b), b, count_alike(b, a));
}

bool may_share_a_cause(const Sighting& a, const Sighting& b) {
  const Finding &one = a.finding, &other = b.finding;
  return a.job != b.job && family_of(one.kind) == family_of(other.kind) &&
         (!one.reason || !other.reason || one.reason->is_slower == other.reason->is_slower);
}

using Likeness = bool (*)(const Sighting&, const Sighting&);

// It must be like all of them in one way, or a slow host would be chained to a heavy rank that
// once ran there.
bool belongs(const Sighting& sighting, const Recurrence& cause, Likeness are_alike) {
  return std::ranges::all_of(cause.sightings, [&](const Sighting& other) {
    return may_share_a_cause(other, sighting) && are_alike(other, sighting);
  });
}

// A delay follows a host that is slow in the other job with other work, unless the work that it had
// in each job is slow in both.
void mark_what_follows_hosts(Sighting& own, const Sighting& other) {
  const auto may_be_slower = [](const Sighting& of) {
    return of.is_on_few_hosts && (!of.finding.reason || of.finding.reason->is_slower);
  };
  const bool are_comparable =
      (own.fills_hosts && other.fills_hosts && have_same_region(own, other)) ||
      are_on_same_hardware(own, other);
  if (!are_comparable || !may_be_slower(own) || !may_be_slower(other)) return;
  for (HostPart& part : own.parts) {
    const HostPart* const there = part_on(part.host, other);
    if (there == nullptr) continue;
    const bool shares_work = std::ranges::any_of(
        part.ranks, [&](uint32_t of) { return lies_on(of, own, there->ranks, other); });
    const bool is_heavy = 2 * count_slow_in(other, part.ranks, own) > part.ranks.size() &&
                          2 * count_slow_in(own, there->ranks, other) > there->ranks.size();
    if (!shares_work && !is_heavy) part.follows = Follows::kHost;
  }
}

// A delay follows the ranks if their work is slow in the other job too, where no host is to blame.
// Once some of that work has changed hosts, a host that kept its share is no more suspect than
// they.
void mark_what_follows_ranks(Sighting& own, const Sighting& other) {
  if (!have_same_region(own, other)) return;
  std::vector<uint32_t> heavy;
  for (const HostPart& part : other.parts) {
    if (part.follows != Follows::kHost) append(heavy, part.ranks);
  }
  std::ranges::sort(heavy);
  std::vector<HostPart*> alike;
  bool has_moved = false;
  for (HostPart& part : own.parts) {
    const auto count_on = [&](std::span<const uint32_t> ranks) -> size_t {
      return std::ranges::count_if(part.ranks,
                                   [&](uint32_t of) { return lies_on(of, own, ranks, other); });
    };
    const size_t count = count_on(heavy);
    if (part.follows == Follows::kHost || 2 * count <= part.ranks.size()) continue;
    alike.push_back(&part);
    const HostPart* const there = part_on(part.host, other);
    has_moved |= there == nullptr || count_on(there->ranks) < count;
  }
  if (!has_moved) return;
  for (HostPart* const part : alike) part->follows = Follows::kRanks;
}

// All of them in the jobs' order, with what the delay on each host follows.
std::vector<Sighting> judged_sightings(std::span<const Job> jobs) {
  std::vector<Sighting> all;
  for (const size_t job : indexes(jobs.size())) {
    for (const Sighting& sighting : jobs[job].sightings) all.emplace_back(sighting).job = job;
  }
  for (const auto mark : {mark_what_follows_hosts, mark_what_follows_ranks}) {
    for (Sighting& own : all) {
      for (const Sighting& other : all) {
        const bool is_open =
            std::ranges::count(own.parts, Follows::kUnknown, &HostPart::follows) > 0;
        if (is_open && !is_of_load(own.finding) && may_share_a_cause(own, other)) mark(own, other);
      }
    }
  }
  return all;
}

bool is_whole_of(const Sighting& whole, const Sighting& piece) {
  const std::vector<uint32_t>& ranks = piece.finding.ranks;
  return have_same_region(whole, piece) && !ranks.empty() &&
         std::ranges::count(piece.parts, Follows::kHost, &HostPart::follows) == 0 &&
         count_slow_in(whole, ranks, piece) == ranks.size();
}

// Ranks that are heavy by different amounts are one finding in one job, and several in the next.
void join_pieces(std::vector<Recurrence>& causes) {
  for (Recurrence& whole : causes) {
    if (whole.sightings.empty()) continue;
    std::vector<Recurrence*> pieces;
    std::map<size_t, Sighting> together;  // By job.
    for (Recurrence& piece : causes) {
      if (!std::ranges::all_of(piece.sightings,
                               [&](auto& of) { return belongs(of, whole, is_whole_of); }))
        continue;
      pieces.push_back(&piece);
      for (const Sighting& sighting : piece.sightings) {
        const auto [entry, is_new] = together.try_emplace(sighting.job, sighting);
        std::vector<uint32_t>& ranks = entry->second.finding.ranks;
        if (!is_new) append(ranks, sighting.finding.ranks);
        std::ranges::sort(ranks);
      }
    }
    if (std::ranges::none_of(together,
                             [&](auto& of) { return belongs(of.second, whole, are_in_same_work); }))
      continue;
    for (Recurrence* const piece : pieces)
      append(whole.sightings, std::exchange(piece->sightings, {}));
    std::ranges::stable_sort(whole.sightings, {}, &Sighting::job);
  }
  std::erase_if(causes, [](const Recurrence& of) { return of.sightings.empty(); });
}

Follows what_it_follows(const Recurrence& cause) {
  std::map<Follows, size_t> ranks;
  for (const Sighting& sighting : cause.sightings) {
    for (const HostPart& part : sighting.parts) ranks[part.follows] += part.ranks.size();
  }
  if (ranks[Follows::kHost] + ranks[Follows::kRanks] <= ranks[Follows::kUnknown])
    return Follows::kUnknown;
  if (ranks[Follows::kHost] == 0) return Follows::kRanks;
  return ranks[Follows::kRanks] == 0 ? Follows::kHost : Follows::kBoth;
}

bool blames_host(const Recurrence& cause, const Sighting& sighting, const HostPart& part) {
  if (!sighting.is_on_few_hosts || !cause.is_slower().value_or(true)) return false;
  if (part.follows != Follows::kUnknown) return part.follows == Follows::kHost;
  const Kind kind = sighting.finding.kind;
  return kind == Kind::kSlowHost || (kind == Kind::kCoreTaken && !sighting.is_crowded) ||
         (kind == Kind::kSlowCommunication && sighting.fills_hosts);
}

}  // namespace

std::vector<size_t> Recurrence::jobs() const {
  std::set<size_t> all;
  for (const Sighting& sighting : sightings) all.insert(sighting.job);
  return {all.begin(), all.end()};
}

Saving Recurrence::saving(bool keeps_the_work) const {
  Saving all;
  for (const Sighting& sighting : sightings) {
    const Finding& finding = sighting.finding;
    const Saving own =
        keeps_the_work ? finding.dealt_out.value_or(finding.saving()) : finding.saving();
    all = {all.ns + own.ns, all.least_ns + own.least_ns, all.most_ns + own.most_ns};
  }
  return all;
}

const Sighting& Recurrence::costliest() const {
  return *std::ranges::max_element(sightings, {}, [](auto& of) { return of.finding.lost_ns; });
}

std::optional<bool> Recurrence::is_slower() const {
  for (const Sighting& sighting : sightings) {
    if (const auto& reason = sighting.finding.reason) return reason->is_slower;
  }
  const bool is_of_work = family_of(sightings[0].finding.kind) == Kind::kOverloaded;
  return follows == Follows::kHost && is_of_work ? std::optional(true) : std::nullopt;
}

std::vector<Recurrence> match_findings(std::span<const Job> jobs) {
  std::vector<Recurrence> causes;
  for (Sighting& sighting : judged_sightings(jobs)) {
    const auto find = [&](Likeness likeness) {
      return std::ranges::find_if(causes,
                                  [&](auto& of) { return belongs(sighting, of, likeness); });
    };
    auto cause = find(are_on_same_hardware);
    if (cause == causes.end()) cause = find(are_in_same_work);
    if (cause == causes.end()) cause = find(are_alike_in_parts);
    if (cause == causes.end()) cause = causes.emplace(cause);
    cause->sightings.push_back(std::move(sighting));
  }
  join_pieces(causes);
  for (Recurrence& cause : causes) cause.follows = what_it_follows(cause);
  std::ranges::stable_sort(causes, std::greater{}, [](auto& of) { return of.saving().ns; });
  return causes;
}

std::vector<SlowHost> find_slow_hosts(std::span<const Job> jobs,
                                      std::span<const Recurrence> causes) {
  std::map<std::string, SlowHost> by_name;
  for (const Recurrence& cause : causes) {
    for (const Sighting& sighting : cause.sightings) {
      const Finding& finding = sighting.finding;
      const bool is_slight =
          finding.is_interference() && finding.lost_ns < kLeastSaving * jobs[sighting.job].wall_ns;
      for (const HostPart& part : sighting.parts) {
        if (is_slight || !blames_host(cause, sighting, part)) continue;
        SlowHost& host = by_name.try_emplace(part.host, SlowHost{part.host}).first->second;
        const auto place = std::ranges::lower_bound(host.slow_in, sighting.job);
        if (place == host.slow_in.end() || *place != sighting.job)
          host.slow_in.insert(place, sighting.job);
        host.lost_ns += finding.lost_ns / sighting.hosts.size();
        host.is_proven |= part.follows == Follows::kHost || cause.is_slower().has_value() ||
                          finding.is_interference();
      }
    }
  }
  for (const Job& job : jobs) {
    for (const std::string& name : job.subject->trace.hosts().names) {
      if (const auto host = by_name.find(name); host != by_name.end()) ++host->second.ran_in;
    }
  }
  std::vector<SlowHost> hosts = mapped(by_name, [](const auto& of) { return of.second; });
  std::ranges::stable_sort(hosts, std::greater{}, &SlowHost::lost_ns);
  return hosts;
}

}  // namespace laggard::analysis
