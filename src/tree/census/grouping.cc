#include "tree/census/grouping.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>
#include <tuple>
#include <unordered_map>

#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/record.h"
#include "model/sequences.h"

namespace laggard::tree {
namespace {

using Cohort = wire::Census::Cohort;
using Times = std::map<uint64_t, double>;
using Key =
    std::tuple<std::string_view, std::string_view, uint32_t, uint32_t, bool, std::string_view>;

// Ranks do the same job if one spends at least this share of what the other does in that other's
// main region. Rank 0 stays with the rest however long it writes output, since it also computes.
constexpr double kSameJobShare = 0.02;
// Ranks whose main region takes under this share of what others' does may just have been dealt next
// to nothing. What little they do then says nothing of their job: the others' samples can miss it.
constexpr double kUnderloadedShare = 0.05;
// Ranks with more main regions than this between them have names of their own, not jobs.
constexpr size_t kMostJobs = 32;
constexpr std::string_view kOthers = "others";

Key key_of(const Cohort& cohort) {
  return {cohort.group(), cohort.executable(),  cohort.threads(),
          cohort.cores(), cohort.marks_steps(), cohort.main_region()};
}

void add_times(Cohort& cohort, Times times) {
  for (const Cohort::Time& time : cohort.times()) times[time.region()] += time.ns();
  cohort.clear_times();
  for (const auto& [region, ns] : times) {
    Cohort::Time& time = *cohort.add_times();
    time.set_region(region);
    time.set_ns(ns);
  }
}

// Empty if the rank did no work. A function counts as one, whoever called it.
std::string_view main_region_of(const RegionTable* table, const RankTotals& totals) {
  std::string_view name;
  double most_ns = 0;
  std::map<std::string_view, double> of_callers_ns;
  for (size_t place = 0; place < totals.size(); ++place) {
    if ((*table)[place].is_of_caller()) of_callers_ns[(*table)[place].whole()] += totals[place];
  }
  for (size_t place = 0; place < totals.size(); ++place) {
    const Region& region = (*table)[place];
    const auto parts = of_callers_ns.find(region.name);
    const double ns = totals[place] + (parts != of_callers_ns.end() ? parts->second : 0);
    if (region.kind != RegionKind::kWork || region.is_of_caller() || ns <= most_ns) continue;
    name = region.name;
    most_ns = ns;
  }
  return name;
}

// Ranks that hang in their work pass no wait at all. That must not set them apart from those that
// wait for them, so every wait that they know is listed then, with no time.
void add_times_of(const RegionTable& table, const RankTotals& sums, Times& times) {
  const auto is_wait = [&](size_t place) { return table[place].kind == RegionKind::kWait; };
  bool has_waited = false;
  for (size_t place = 0; place < sums.size(); ++place)
    has_waited |= is_wait(place) && sums[place] > 0;
  for (size_t place = 0; place < sums.size(); ++place) {
    if (sums[place] > 0 || (is_wait(place) && !has_waited))
      times[format::checksum(table[place].whole())] += sums[place];
  }
}

// Parents may go round in a circle.
void list_regions_around_main(const RegionTable& table, Cohort& cohort) {
  std::set<std::string_view> seen{cohort.main_region()};
  for (auto region = std::ranges::find(table, cohort.main_region(), &Region::name);
       region != table.end() && !region->parent.empty() && seen.insert(region->parent).second;
       region = std::ranges::find(table, region->parent, &Region::name)) {
    cohort.add_around_main(region->parent);
  }
}

// Ranks that do one job, with the cohort that has the most of them first.
struct Job {
  std::vector<const Cohort*> cohorts;
  bool is_server = false;  // It marks no steps, though most ranks do.

  const Cohort& first() const { return *cohorts.front(); }
};

uint32_t size_of(const Cohort& cohort) {
  uint32_t size = 0;
  for (int i = 1; i < cohort.ranks_size(); i += 2) size += cohort.ranks(i);
  return size;
}

double mean_ns(const Cohort& cohort, uint64_t region) {
  const auto found = std::ranges::find(cohort.times(), region, &Cohort::Time::region);
  return found == cohort.times().end() ? 0 : found->ns() / size_of(cohort);
}

// What `cohort` spends in the main region of `owner`.
double main_ns(const Cohort& cohort, const Cohort& owner) {
  return mean_ns(cohort, format::checksum(owner.main_region()));
}

bool takes_part(const Cohort& cohort, const Cohort& owner) {
  return main_ns(cohort, owner) >= kSameJobShare * main_ns(owner, owner);
}

// It does next to nothing, and spends its time in a wait that `busy` passes through too.
bool only_waits_for(const Cohort& cohort, const Cohort& busy) {
  const auto longest = std::ranges::max_element(cohort.times(), {}, &Cohort::Time::ns);
  return longest != cohort.times().end() &&
         std::ranges::count(busy.times(), longest->region(), &Cohort::Time::region) > 0 &&
         main_ns(cohort, cohort) < kUnderloadedShare * main_ns(busy, busy);
}

bool shares_work(const Cohort& a, const Cohort& b) {
  return takes_part(a, b) || takes_part(b, a) || only_waits_for(a, b) || only_waits_for(b, a);
}

std::vector<Job> find_jobs(std::vector<const Cohort*> cohorts) {
  std::set<std::string_view> main_regions;
  uint32_t ranks = 0;
  uint32_t stepping = 0;
  for (const Cohort* cohort : cohorts) {
    main_regions.insert(cohort->main_region());
    ranks += size_of(*cohort);
    if (cohort->marks_steps()) stepping += size_of(*cohort);
  }
  // Idle ranks come last, so that they join the largest job and found none.
  std::ranges::stable_sort(cohorts, std::greater{}, [](const Cohort* cohort) {
    return std::tuple(!cohort->main_region().empty(), size_of(*cohort));
  });

  std::vector<Job> jobs;
  std::map<std::tuple<std::string_view, std::string_view, bool>, std::vector<size_t>> candidates;
  for (const Cohort* cohort : cohorts) {
    const bool named = !cohort->group().empty();
    const bool is_server = !named && !cohort->marks_steps() && stepping > ranks / 2;
    auto& places =
        candidates[{cohort->group(), named ? std::string_view() : cohort->executable(), is_server}];
    const auto same = std::ranges::find_if(places, [&](size_t place) {
      return named || main_regions.size() > kMostJobs ||
             std::ranges::any_of(jobs[place].cohorts,
                                 [&](const Cohort* other) { return shares_work(*cohort, *other); });
    });
    if (same != places.end()) {
      jobs[*same].cohorts.push_back(cohort);
    } else {
      places.push_back(jobs.size());
      jobs.push_back({{cohort}, is_server});
    }
  }
  return jobs;
}

// The outermost region that holds this job's main one and no other job's.
std::string own_region_of(const Job& job, const std::vector<Job>& jobs) {
  std::string name = job.first().main_region();
  for (const std::string& outer : job.first().around_main()) {
    const auto lies_in_it = [&](const Job& other) {
      return &other != &job && (other.first().main_region() == outer ||
                                std::ranges::count(other.first().around_main(), outer) > 0);
    };
    if (std::ranges::any_of(jobs, lies_in_it)) break;
    name = outer;
  }
  return name;
}

// By whatever tells them apart. Given names are never changed.
std::vector<std::string> name_jobs(const std::vector<Job>& jobs) {
  std::map<std::string_view, size_t> jobs_of_executable;
  std::set<std::string> taken;
  for (const Job& job : jobs) {
    taken.insert(job.first().group());
    if (job.first().group().empty()) ++jobs_of_executable[job.first().executable()];
  }
  std::vector<std::string> names;
  for (const Job& job : jobs) {
    const Cohort& cohort = job.first();
    if (!cohort.group().empty() || jobs.size() == 1) {
      names.push_back(cohort.group());
      continue;
    }
    std::string stem = std::filesystem::path(cohort.executable()).filename();
    if (jobs_of_executable[cohort.executable()] > 1) stem = own_region_of(job, jobs);
    if (stem.empty() || (job.is_server && taken.contains(stem)))
      stem = job.is_server ? "servers" : kOthers;
    std::string name = stem;
    for (int copy = 2; !taken.insert(name).second; ++copy) name = fmt::format("{} {}", stem, copy);
    names.push_back(name);
  }
  return names;
}

}  // namespace

void list_cohorts(const TileView& tile, std::span<const RankTotals> totals,
                  std::span<const int64_t> marked_steps, wire::Census& census) {
  struct Members {
    std::vector<RankRange> ranks;
    std::unordered_map<const RegionTable*, RankTotals> totals;
  };
  std::map<Key, Members> cohorts;
  for (uint32_t place = 0; place < tile.ranks.count; ++place) {
    if (tile.processes[place].has_known_end() && tile.processes[place].recorded <= tile.steps.first)
      continue;
    const RegionTable* table = tile.processes[place].table.get();
    const wire::Observation& seen = tile.processes[place].observed();
    Members& members = cohorts[{seen.group(), seen.executable(), std::max(seen.threads(), 1U),
                                seen.cores(), marked_steps.empty() || marked_steps[place] > 0,
                                main_region_of(table, totals[place])}];
    members.ranks.push_back({tile.ranks.first + place, 1});
    RankTotals& sums = members.totals[table];
    sums.resize(std::max(sums.size(), totals[place].size()));
    std::ranges::transform(totals[place], sums, sums.begin(), std::plus{});
  }

  for (auto& [key, members] : cohorts) {
    const auto& [group, executable, threads, cores, marks_steps, main_region] = key;
    Cohort& cohort = *census.add_cohorts();
    cohort.set_group(std::string(group));
    cohort.set_executable(std::string(executable));
    cohort.set_threads(threads);
    cohort.set_cores(cores);
    cohort.set_marks_steps(marks_steps);
    cohort.set_main_region(std::string(main_region));
    const uint32_t first_place = members.ranks.front().first - tile.ranks.first;
    *cohort.mutable_ranks() = format::to_runs(merged(std::move(members.ranks)));
    if (!group.empty() || cohorts.size() > kMaxRegions) continue;  // Then no one will ask.
    if (const auto& table = tile.processes[first_place].table) {
      list_regions_around_main(*table, cohort);
    }
    Times times;
    for (const auto& [table, sums] : members.totals) {
      if (table != nullptr) add_times_of(*table, sums, times);
    }
    add_times(cohort, std::move(times));
  }
}

void join_cohorts(wire::Census& into, const wire::Census& higher, uint32_t ranks) {
  std::map<Key, Cohort*> listed;
  for (Cohort& cohort : *into.mutable_cohorts()) listed[key_of(cohort)] = &cohort;
  for (const Cohort& more : higher.cohorts()) {
    const auto found = listed.find(key_of(more));
    if (found == listed.end()) {
      *into.add_cohorts() = more;
      continue;
    }
    format::append_runs(*found->second->mutable_ranks(), more.ranks(), ranks);
    Times times;
    for (const Cohort::Time& time : more.times()) times[time.region()] = time.ns();
    add_times(*found->second, std::move(times));
  }
}

format::Profiles choose_groups(const wire::Census& census, uint32_t ranks) {
  const auto cohorts = mapped(census.cohorts(), [](const Cohort& of) { return &of; });
  const std::vector<Job> jobs = find_jobs(cohorts);
  const std::vector<std::string> names = name_jobs(jobs);
  std::map<uint32_t, format::ProfileRun> runs;
  for (size_t job = 0; job < jobs.size(); ++job) {
    for (const Cohort* cohort : jobs[job].cohorts) {
      for (const RankRange run : format::from_runs(cohort->ranks(), ranks))
        runs[run.first] = {names[job], cohort->threads(), cohort->cores()};
    }
  }
  if (runs.empty()) runs[0] = {};
  return format::to_profiles(runs, ranks);
}

}  // namespace laggard::tree
