#include "paths/watched_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "model/error.h"
#include "paths/note.h"
#include "recorder/library/clock.h"

namespace laggard::paths {
namespace {

namespace fs = std::filesystem;

// The period grows with a process's age, unless it has new meters or stays in one place.
constexpr int64_t kNamingsOfAge = 3;
constexpr int64_t kShortNamingPeriodNs = 240'000'000;
constexpr int64_t kNamingPeriodNs = 1'990'000'000;
// Nothing of a process is in the agent's caches, so taking its samples in batches costs far less.
// Their buffer lasts for 0.7 s.
constexpr int64_t kCollectingPeriodNs = 490'000'000;
// Without samples, there is only to see whether the work has changed.
constexpr int64_t kCheckingPeriodNs = 990'000'000;
// A young process shows new paths all the time.
constexpr int64_t kYouthNs = 1'000'000'000;
constexpr std::chrono::milliseconds kYoungLookPeriod(100);
// While a process has more stacks or visits to tell of than its file holds in the usual period.
constexpr std::chrono::milliseconds kHurriedLookPeriod(25);
// If the agent dies, the next one lacks the samples of so long.
constexpr int64_t kSavingPeriodNs = 4'000'000'000;
// While samples come in, a row waits this long for those that follow it.
constexpr int64_t kSamplingLagNs = 1'500'000'000;
// A name that is small in the whole run still matters if it takes this much in one period.
constexpr double kBurstNs = 60e6;
// The first moments of a run say little of what will matter, so shares are of at least this long.
constexpr int64_t kShortestRunNs = 10'000'000'000;
// A process with no more meters than this has a region for each call, however small.
constexpr size_t kFewMeters = 16;

constexpr char kPythonCode[] = "Python code";
constexpr char kOtherThreads[] = "MPI on other threads";

fs::path thread_folder(const PathFile& file) {
  if (file.process.pid_namespace != this_process().pid_namespace || has_ended(file.process)) {
    return {};
  }
  return fmt::format("/proc/{}/task/{}", file.process.pid, file.thread);
}

const Region* own_region(const Purpose& purpose, const std::vector<Region>& own_regions) {
  const auto number = static_cast<size_t>(purpose.within);
  return number < own_regions.size() && !own_regions[number].name.empty() ? &own_regions[number]
                                                                          : nullptr;
}

void give_part(std::map<Name*, double>& shares, Name* name, double part) {
  if (part == 0) return;
  if (part == 1) shares.clear();
  for (auto& [other, share] : shares) share *= 1 - part;
  shares[name] += part;
}

}  // namespace

WatchedProcess::Mapped WatchedProcess::map(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  struct stat status {};
  void* memory =
      fstat(file.get(), &status) == 0 && status.st_size == sizeof(PathFile)
          ? mmap(nullptr, sizeof(PathFile), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
          : MAP_FAILED;
  if (memory == MAP_FAILED) throw Error("cannot map {}", path.string());
  Mapped mapped(static_cast<PathFile*>(memory), [](PathFile* own) { munmap(own, sizeof *own); });
  if (mapped->magic != kPathFileMagic) throw Error("{} is of another release", path.string());
  return mapped;
}

WatchedProcess::WatchedProcess(const fs::path& path, Programs& programs, Names& names)
    : file_(map(path)),
      profile_path_(with_suffix(path, kProfileSuffix)),
      thread_folder_(thread_folder(*file_)),
      names_(names),
      paths_(*file_, with_suffix(path, kMapsSuffix),
             thread_folder_.empty() ? "" : thread_folder_ / "maps", programs, names),
      collector_(*file_, paths_, names, profile_),
      named_at_ns_(clock_ns(CLOCK_MONOTONIC)) {
  profile_.load(read_note(profile_path_), names);
}

std::optional<Naming> WatchedProcess::look(const OwnRegions& own_regions, bool ended) {
  if (std::exchange(own_regions_, own_regions) != own_regions) own_names_.clear();
  const int64_t now_ns = clock_ns(CLOCK_MONOTONIC);
  note_pace(now_ns);
  if (!ended && !is_collecting_due(now_ns)) return {};
  note_use(now_ns);
  if (paths_.unwind_new_sites()) own_names_.clear();

  // The visits of a program with regions of its own take in those regions' time.
  const bool has_own_regions =
      std::ranges::any_of(*own_regions_, [](const Region& region) { return !region.name.empty(); });
  const bool was_sampling = collector_.is_sampling();
  collector_.collect(now_ns, steady_since_ns_, idleness_.share_on_core(),
                     !ended && !has_own_regions && !thread_folder_.empty());
  const bool sampling = collector_.is_sampling();
  if (!is_naming_due(now_ns) && sampling == was_sampling && !ended) return {};

  if (was_sampling && (!sampling || now_ns - saved_at_ns_ >= kSavingPeriodNs)) {
    write_note(profile_path_, profile_.save());
    saved_at_ns_ = now_ns;
  }
  Naming naming = name_meters(now_ns, ended);
  naming.good_through_ns = ended ? INT64_MAX : now_ns - (sampling ? kSamplingLagNs : 0);
  return naming;
}

std::chrono::nanoseconds WatchedProcess::look_period() const {
  if (is_behind_) return kHurriedLookPeriod;
  const bool is_young = clock_ns(CLOCK_MONOTONIC) - file_->opened_ns < kYouthNs;
  return is_young ? kYoungLookPeriod : kLongestLookPeriod;
}

void WatchedProcess::note_pace(int64_t now_ns) {
  if (const uint64_t changes = file_->now.changes; std::exchange(changes_, changes) != changes) {
    steady_since_ns_ = now_ns;
  }
  is_behind_ = file_->visits_logged - visits_logged_ > kVisits / 4 ||
               file_->stacks_copied - file_->stacks_unwound >= kStackCopies / 2;
}

bool WatchedProcess::is_collecting_due(int64_t now_ns) const {
  const int64_t period_ns = collector_.is_sampling() ? kCollectingPeriodNs : kCheckingPeriodNs;
  return now_ns - looked_at_ns_ >= period_ns || is_behind_ || steady_since_ns_ < now_ns ||
         collector_.open_visit() || file_->stacks_copied != file_->stacks_unwound ||
         file_->meters_used != named_meters_ ||
         file_->other_threads_in_calls + file_->other_thread_polls > 0;
}

bool WatchedProcess::is_naming_due(int64_t now_ns) const {
  const bool is_urgent = uses_.size() != named_meters_ || steady_since_ns_ < now_ns;
  const int64_t usual_ns = std::clamp((now_ns - file_->opened_ns) / kNamingsOfAge,
                                      kShortNamingPeriodNs, kNamingPeriodNs);
  return now_ns - named_at_ns_ >= (is_urgent ? kShortNamingPeriodNs : usual_ns);
}

void WatchedProcess::note_use(int64_t now_ns) {
  Idleness::Reading reading;
  reading.now_ns = static_cast<double>(now_ns);
  uses_.resize(std::min(file_->meters_used.load(std::memory_order_acquire), kMaxRegions));
  for (size_t number = 0; number < uses_.size(); ++number) {
    const Meter& meter = file_->meters[number];
    Use& use = uses_[number];
    const Use last = use;
    use.ns = static_cast<double>(meter.ticks) * file_->ns_per_tick;
    use.visits = static_cast<double>(meter.visits);
    if (meter.purpose.activity == Activity::kCall) {
      reading.in_calls_ns += use.ns;
      continue;
    }
    if (meter.purpose.activity == Activity::kBetweenPolls) reading.between_polls_ns += use.ns;
    if (looked_at_ns_ != 0) profile_.note_use(number, use.ns - last.ns, use.visits - last.visits);
  }
  if (looked_at_ns_ != 0) profile_.note_time(static_cast<double>(now_ns - looked_at_ns_));
  looked_at_ns_ = now_ns;
  visits_logged_ = file_->visits_logged;

  if (thread_folder_.empty()) return;
  if (const auto counts = thread_times_.read()) {
    reading.scheduler = *counts;
    reading.broken_spin_ns = static_cast<double>(file_->broken_spin_ticks) * file_->ns_per_tick;
    reading.other_thread_waits = file_->other_threads_in_calls + file_->other_thread_polls > 0;
    idleness_.note(reading);
  }
}

Name* WatchedProcess::name_of_call(const Purpose& purpose) {
  if (purpose.call >= std::size(kCallNames)) return names_.other(RegionKind::kWait);
  const char* call = kCallNames[purpose.call];
  if (const Region* own = own_region(purpose, *own_regions_)) {
    return names_.intern(
        {{fmt::format("{} in {}", call, own->name), RegionKind::kWait, own->name}});
  }
  if (file_->is_python != 0 || purpose.after >= kMaxSites) {
    return names_.intern({{call, RegionKind::kWait}});
  }
  // Its meter is for all paths to one instruction. The work that leads there shows the main one.
  uint16_t site = purpose.after;
  double seen_ns = 0;
  for (size_t meter = 0; meter < uses_.size(); ++meter) {
    const Purpose work = file_->meters[meter].purpose;
    if (work.activity != Activity::kCall && work.after < kMaxSites &&
        file_->sites[work.after].pc == file_->sites[purpose.after].pc &&
        uses_[meter].ns > seen_ns) {
      site = work.after;
      seen_ns = uses_[meter].ns;
    }
  }
  return names_.intern(paths_.name_of_call(call, site, seen_ns));
}

Name* WatchedProcess::name_of_work(const Purpose& purpose, double ns) {
  if (const Region* own = own_region(purpose, *own_regions_)) return names_.intern({*own});
  if (file_->is_python != 0) return names_.intern({{kPythonCode}});
  Name name = paths_.name_of_stretch(purpose.before, purpose.after);
  name.seen_ns = ns;
  return names_.intern(std::move(name));
}

Name* WatchedProcess::own_name(const Purpose& purpose, double ns) {
  Name*& name = own_names_[std::bit_cast<uint64_t>(purpose)];
  if (name == nullptr) {
    name = purpose.activity == Activity::kWork ? name_of_work(purpose, ns) : name_of_call(purpose);
  }
  return name;
}

WatchedProcess::Shares WatchedProcess::shares_of(const Purpose& purpose,
                                                 const SampledTime& sampled) {
  if (purpose.activity == Activity::kCall) return {{own_name(purpose), 1}};
  Shares shares = sampled.shares(purpose.activity == Activity::kWork ? own_name(purpose)
                                                                     : name_of_work(purpose, 0));
  if (purpose.activity == Activity::kBetweenPolls) {
    give_part(shares, own_name(purpose), idleness_.share_of_naps());
  } else if (const double part = idleness_.share_behind_other_threads(); part > 0) {
    give_part(shares, names_.intern({{kOtherThreads, RegionKind::kWait}}), part);
  }
  return shares;
}

void WatchedProcess::offer_names(const std::vector<Shares>& meters, int64_t now_ns, bool ended) {
  std::map<Name*, Use> uses;
  for (size_t meter = 0; meter < meters.size(); ++meter) {
    Shares shares = meters[meter];
    // The function of a stretch counts all the time in it, however little is its own.
    if (const Purpose purpose = file_->meters[meter].purpose;
        purpose.activity == Activity::kWork && purpose.after != kNoSite && file_->is_python == 0) {
      shares[own_name(purpose)] = 1;
    }
    for (const auto& [name, share] : shares) {
      uses[name].ns += share * uses_[meter].ns;
      uses[name].named_ns += share * uses_[meter].named_ns;
    }
    uses_[meter].named_ns = uses_[meter].ns;
  }

  const auto elapsed_ns =
      static_cast<double>(std::max(now_ns - file_->opened_ns, ended ? 1 : kShortestRunNs));
  const auto period_ns = static_cast<double>(now_ns - named_at_ns_);
  for (const auto& [name, use] : uses) {
    const double recent_ns = use.ns - use.named_ns;
    double share = std::max(use.ns / elapsed_ns, recent_ns >= kBurstNs ? recent_ns / period_ns : 0);
    const bool is_under_own_region = !name->region.parent.empty();
    if (name->region.kind == RegionKind::kWait &&
        (meters.size() <= kFewMeters || is_under_own_region)) {
      share = 1;
    }
    names_.offer(*name, std::min(share, 1.0));
  }
}

Naming WatchedProcess::name_meters(int64_t now_ns, bool ended) {
  // A name's callers are those of its longest path, which may have changed.
  if (ended || now_ns - file_->opened_ns >= 2 * own_names_age_ns_) {
    own_names_.clear();
    own_names_age_ns_ = now_ns - file_->opened_ns;
  }
  std::vector<Shares> meters;
  for (size_t meter = 0; meter < uses_.size(); ++meter) {
    own_name(file_->meters[meter].purpose, uses_[meter].ns);
    meters.push_back(shares_of(file_->meters[meter].purpose, profile_.sampled(meter)));
  }
  offer_names(meters, now_ns, ended);
  named_at_ns_ = now_ns;
  named_meters_ = meters.size();

  const auto split_of = [&](const Shares& shares) {
    Split split;
    for (const auto& [name, part] : shares) {
      split.push_back({names_.number_of(*name), static_cast<float>(part)});
    }
    return split;
  };
  Naming naming;
  for (const Shares& shares : meters) naming.meters.push_back(split_of(shares));

  const int64_t unix_offset_ns = clock_ns(CLOCK_REALTIME) - clock_ns(CLOCK_MONOTONIC);
  const auto add_exception = [&](const LongVisit& visit, const Purpose& purpose) {
    const Shares shares = shares_of(purpose, visit.sampled);
    const int64_t end_ns = std::min(visit.end_ns, now_ns);
    for (const auto& [name, part] : shares) {
      if (part * static_cast<double>(end_ns - visit.begin_ns) >= kBurstNs)
        names_.offer(*name, part);
    }
    naming.exceptions.push_back(
        {visit.meter, visit.begin_ns + unix_offset_ns, end_ns + unix_offset_ns, split_of(shares)});
  };
  for (const LongVisit& visit : profile_.long_visits()) {
    add_exception(visit, file_->meters[visit.meter].purpose);
  }
  const Purpose purpose = file_->now.purpose;
  if (const std::optional<LongVisit>& visit = collector_.open_visit()) {
    add_exception(*visit, file_->meters[visit->meter].purpose);
  } else if (purpose.activity == Activity::kCall && steady_since_ns_ < now_ns) {
    Name* call = name_of_call(purpose);
    names_.offer(*call, 1);
    naming.stuck_in = names_.number_of(*call);
    add_exception({static_cast<uint16_t>(file_->now.meter), steady_since_ns_, now_ns, {}}, purpose);
  }

  naming.regions = names_.regions();
  naming.calls.resize(naming.regions->size());
  for (size_t number = 0; number < meters.size(); ++number) {
    const Meter& meter = file_->meters[number];
    if (meter.purpose.activity != Activity::kCall || meter.visits == 0) continue;
    const double shortest_ns = static_cast<double>(meter.shortest_ticks) * file_->ns_per_tick;
    add_calls(naming.calls[naming.meters[number].front().region],
              {static_cast<uint64_t>(meter.visits), static_cast<int64_t>(shortest_ns)});
  }
  return naming;
}

}  // namespace laggard::paths
