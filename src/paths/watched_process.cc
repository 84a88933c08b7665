#include "paths/watched_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "model/error.h"
#include "paths/note.h"

namespace laggard::paths {
namespace {

namespace fs = std::filesystem;

// A young process shows new paths all the time, and may soon be over.
constexpr int64_t kYouthNs = 4'000'000'000;
constexpr int64_t kLooksInAge = 3;
// While a process has more stacks to tell of than its file holds.
constexpr int64_t kHurriedLookNs = 25'000'000;
// An estimate is renewed when its spell has grown by a sixth, or after this long.
constexpr int64_t kLongestRenewalNs = 60'000'000'000;
// Rows wait for more samples while this share of the process's time is in doubt.
constexpr double kLeastDoubt = 0.03;
// Even a steady process gets a look this often.
constexpr int64_t kLongestSteadyNs = 20'000'000'000;
// Rows are read within minutes, unless they cannot be saved. Those of an outage get later names.
constexpr size_t kSplitsKept = 128;
constexpr size_t kExceptionsKept = 512;

// A name that is small in the whole run still matters if it takes this much in one period.
constexpr double kBurstNs = 60e6;
// The first moments of a run say little of what will matter, so shares are of at least this long.
constexpr int64_t kShortestRunNs = 10'000'000'000;
// A process with no more meters than this has a region for each call, however small.
constexpr size_t kFewMeters = 16;
// A function is divided among its callers if two have this share of the process's time in it.
constexpr double kLargeCallerShare = 0.04;
// A function with this share of a stretch shows what enclosed the stretch.
constexpr double kLeadingShare = 0.1;

constexpr char kOtherThreads[] = "MPI on other threads";

// The agent's number for a thread of the process, which in a container has another of its own. Zero
// if it is out of reach.
int number_here(const ProcessId& process, int64_t own_number) {
  if (has_ended(process)) return 0;
  if (process.pid_namespace == this_process().pid_namespace) return static_cast<int>(own_number);
  std::error_code gone;
  for (const fs::directory_entry& other : fs::directory_iterator("/proc", gone)) {
    struct stat space {};
    if (stat((other.path() / "ns/pid").c_str(), &space) != 0 ||
        space.st_ino != process.pid_namespace)
      continue;
    for (fs::directory_iterator task(other.path() / "task", gone), end; task != end;
         task.increment(gone)) {
      // Its numbers in nested namespaces end the line before this one.
      const std::string numbers_end = fmt::format("\t{}\nNSpgid:", own_number);
      if (read_note(task->path() / "status").find(numbers_end) != std::string::npos)
        return std::atoi(task->path().filename().c_str());
    }
  }
  return 0;
}

const Region* own_region(const Purpose& purpose, const std::vector<Region>& own_regions) {
  const auto number = static_cast<size_t>(purpose.within);
  return number < own_regions.size() && !own_regions[number].name.empty() ? &own_regions[number]
                                                                          : nullptr;
}

void give_part(ByName& shares, Name* name, double part) {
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

WatchedProcess::WatchedProcess(const fs::path& path, Host& host)
    : file_(map(path)),
      pid_(number_here(file_->process, file_->process.pid)),
      thread_(number_here(file_->process, file_->thread)),
      thread_times_(fmt::format("/proc/{}/task/{}", pid_, thread_)),
      names_(host.names),
      log_(*file_),
      paths_(*file_, with_suffix(path, kMapsSuffix), pid_, host.programs, names_),
      collector_(*file_, thread_, log_, paths_, names_, host.epoll),
      profile_(*file_, log_, paths_, collector_, names_, host.stretches),
      looked_ns_(file_->opened_ns),
      offered_ns_(file_->opened_ns) {}

bool WatchedProcess::is_steady(const OwnRegions& own_regions, double least_change) {
  return clock_ns(CLOCK_MONOTONIC) < steady_until_ns_ && own_regions == own_regions_ &&
         file_->stacks_copied == file_->stacks_unwound &&
         file_->other_threads_in_calls + file_->other_thread_polls == 0 &&
         profile_.is_steady(least_change);
}

void WatchedProcess::look(const OwnRegions& own_regions, bool ended, int64_t thin_period_ns) {
  ended_ = ended;
  has_more_stacks_ = file_->stacks_copied - file_->stacks_unwound >= kStackCopies / 2;
  // Stacks that were copied before a library was replaced need the map as it was.
  bool sites_changed = paths_.unwind_new_sites();
  collector_.take();
  sites_changed |= paths_.unwind_new_sites();
  profile_.read_meters(sites_changed);
  period_ns_ = static_cast<double>(log_.now_ns() - std::exchange(looked_ns_, log_.now_ns()));
  named_.resize(profile_.uses().size());
  all_are_due_ = std::exchange(own_regions_, own_regions) != own_regions || sites_changed || ended;
  for (Named& named : named_) named.own = all_are_due_ ? nullptr : named.own;
  threads_ = collector_.working_threads();
  note_idleness();
  profile_.credit_samples(
      {idleness_.share_unqueued(), idleness_.asleep_ns()},
      static_cast<double>(collector_.period_ns()) / static_cast<double>(thin_period_ns));
}

void WatchedProcess::note_idleness() {
  const std::optional<ThreadTimes> counts = thread_times_.read();
  if (!counts) return;
  Idleness::Reading reading{static_cast<double>(log_.now_ns()), *counts};
  for (const WorkProfile::Use& use : profile_.uses()) {
    if (use.purpose.activity == Activity::kCall) reading.in_calls_ns += use.ns;
    if (use.purpose.activity == Activity::kBetweenPolls) reading.between_polls_ns += use.ns;
  }
  reading.broken_spin_ns = static_cast<double>(file_->broken_spin_ticks) * file_->ns_per_tick;
  reading.other_thread_waits = file_->other_threads_in_calls + file_->other_thread_polls > 0;
  const auto shares = [&] {
    return std::pair(idleness_.share_of_naps(), idleness_.share_behind_other_threads());
  };
  const auto before = shares();
  idleness_.note(reading);
  all_are_due_ |= shares() != before;
}

bool WatchedProcess::sleeps() const {
  return idleness_.asleep_ns() > kLeastDoubt * period_ns_ && !collector_.is_memory_refused();
}

// The visits of a program with regions of its own take in those regions' time.
void WatchedProcess::sample_every(int64_t period_ns) {
  if (period_ns == collector_.period_ns() && steady_until_ns_ != 0) return;
  const bool has_own_regions =
      std::ranges::any_of(*own_regions_, [](const Region& region) { return !region.name.empty(); });
  collector_.set_period(has_own_regions ? 0 : period_ns);
}

std::optional<int64_t> WatchedProcess::urgent_look_ns() const {
  const int64_t age_ns = looked_ns_ - file_->opened_ns;
  if (has_more_stacks_) return kHurriedLookNs;
  if (age_ns < kYouthNs) return std::max(age_ns / kLooksInAge, 2 * kHurriedLookNs);
  return {};
}

Name* WatchedProcess::name_of_call(const Purpose& purpose) {
  if (purpose.call >= std::size(kCallNames)) return names_.other(RegionKind::kWait);
  const char* call = kCallNames[purpose.call];
  if (const Region* own = own_region(purpose, *own_regions_)) {
    return names_.intern(
        {{fmt::format("{} in {}", call, own->name), RegionKind::kWait, own->name}});
  }
  if (purpose.after >= kMaxSites) return names_.intern({{call, RegionKind::kWait}});
  // Its meter is for all paths to one instruction. The work that leads there shows the main one.
  uint16_t site = purpose.after;
  double seen_ns = 0;
  for (const WorkProfile::Use& work : profile_.uses()) {
    if (work.stretch != nullptr && work.purpose.after < kMaxSites && work.ns > seen_ns &&
        file_->sites[work.purpose.after].pc == file_->sites[purpose.after].pc) {
      site = work.purpose.after;
      seen_ns = work.ns;
    }
  }
  return names_.intern(paths_.name_of_call(call, site, seen_ns));
}

Name* WatchedProcess::name_of_work(const Purpose& purpose, double ns) {
  if (const Region* own = own_region(purpose, *own_regions_)) return names_.intern({*own});
  Name name = paths_.name_of_stretch(purpose.before, purpose.after);
  name.seen_ns = ns;
  return names_.intern(std::move(name));
}

// Two calls from one function may be two calls of that function. Then the work between them lies
// further out: where the samples' callers join the stretch's, or else in the outermost function.
Name* WatchedProcess::enclosing(Purpose purpose, double ns, const ByName& shares) {
  Name* own = name_of_work(purpose, ns);
  std::vector<std::string> chain = own->callers;
  chain.insert(chain.begin(), own->region.name);
  std::optional<size_t> depth;
  for (const auto& [part, share] : shares) {
    if (share < kLeadingShare) continue;
    const Name* name = part->whole != nullptr ? part->whole : part;
    if (name->callers.empty() && name->made_by != nullptr) name = name->made_by;
    const auto joined = std::ranges::find_if(chain, [&](const std::string& function) {
      return function == name->region.name || std::ranges::count(name->callers, function) > 0;
    });
    if (joined != chain.end()) depth = std::max<size_t>(depth.value_or(0), joined - chain.begin());
  }
  if (!depth && purpose.activity == Activity::kWork &&
      paths_.leads_back(purpose.before, purpose.after)) {
    purpose.before = kNoSite;
    return name_of_work(purpose, ns);
  }
  if (depth.value_or(0) == 0) return own;
  const Region region{chain[*depth]};
  const std::span further = std::span(chain).subspan(*depth + 1);
  return names_.intern({region, {further.begin(), further.end()}});
}

ByName WatchedProcess::completed(ByName shares, const Purpose& purpose, double ns) {
  if (const auto found = shares.find(nullptr); found != shares.end()) {
    const double unexplained = found->second;
    shares.erase(found);
    Name* outer = enclosing(purpose, ns, shares);
    shares[outer] += unexplained;
    if (collector_.is_refused()) names_.mark(*outer, Nature::kUnsampled);
    if (collector_.is_memory_refused()) names_.mark(*outer, Nature::kUnreadMemory);
  }
  if (purpose.activity == Activity::kBetweenPolls) {
    give_part(shares, name_of_call(purpose), idleness_.share_of_naps());
  } else if (const double part = idleness_.share_behind_other_threads(); part > 0) {
    give_part(shares, names_.intern({{kOtherThreads, RegionKind::kWait}}), part);
  }
  return shares;
}

bool WatchedProcess::is_time_for(int64_t done_ns, int64_t begin_ns) const {
  return looked_ns_ - done_ns >=
         std::min((looked_ns_ - begin_ns) / (2 * kLooksInAge), kLongestRenewalNs);
}

bool WatchedProcess::is_due(size_t meter) const {
  const WorkProfile::Use& use = profile_.uses()[meter];
  const Named& named = named_[meter];
  if (all_are_due_ || named.own == nullptr) return true;
  if (use.stretch == nullptr) return !named.own->number && use.recent_ns >= kBurstNs;
  const int64_t begin_ns = std::max(use.own.spells().back().begin_ns, file_->opened_ns);
  if (looked_ns_ - begin_ns < kSettlingNs) return true;
  const bool is_in_doubt = named.doubt * use.recent_ns > kLeastDoubt * period_ns_;
  return use.visits > named.named_visits && (is_in_doubt || is_time_for(named.at_ns, begin_ns));
}

void WatchedProcess::offer_names() {
  const auto elapsed_ns =
      static_cast<double>(std::max(looked_ns_ - file_->opened_ns, ended_ ? 1 : kShortestRunNs));
  const auto period_ns = static_cast<double>(looked_ns_ - std::exchange(offered_ns_, looked_ns_));
  ByName in_all;
  ByName lately;
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const WorkProfile::Use& use = profile_.uses()[meter];
    Named& named = named_[meter];
    const auto count = [&](Name* name, double part) {
      in_all[name] += part * use.ns / elapsed_ns;
      lately[name] += part * (use.ns - named.offered_ns);
    };
    for (const auto& [name, part] : named.shares) {
      count(name, part);
      if (name->whole != nullptr) count(name->whole, part);
    }
    // The function of a stretch counts all the time in it, however little is its own.
    if (use.purpose.activity == Activity::kWork && use.purpose.after != kNoSite &&
        !collector_.runs_python())
      count(named.own, 1);
    named.offered_ns = use.ns;
  }
  const auto share_of = [&](Name* name) {
    return std::min(
        1.0, std::max(in_all[name], lately[name] >= kBurstNs ? lately[name] / period_ns : 0));
  };
  const bool is_too_early =
      doubt_ >= kLeastDoubt && looked_ns_ - file_->opened_ns < kSettlingNs / 2;
  for (const auto& [name, share_in_all] : in_all) {
    const bool is_wanted = name->region.kind == RegionKind::kWait &&
                           (named_.size() <= kFewMeters || !name->region.parent.empty());
    if (name->whole != nullptr) {
      const double least =
          kLargeCallerShare *
          std::min(1.0, static_cast<double>(looked_ns_ - file_->opened_ns) / elapsed_ns);
      if (std::min(share_in_all, in_all[name->whole] - share_in_all) < least || is_too_early)
        continue;
    }
    names_.offer(*name, is_wanted ? 1 : share_of(name));
  }
}

Split WatchedProcess::split_of(const ByName& shares) {
  std::map<uint16_t, double> parts;
  for (const auto& [name, part] : shares) parts[names_.number_of(*name)] += part;
  Split split;
  for (const auto& [region, part] : parts) split.push_back({region, static_cast<float>(part)});
  std::ranges::sort(split, std::greater(), &Share::part);
  return split;
}

void WatchedProcess::name_long_visits() {
  const Span& present = log_.present();
  const bool is_stuck = log_.purpose().activity == Activity::kCall &&
                        present.ns() >= std::min<double>(period_ns_, kLastingNs);
  naming_.stuck_in.reset();
  if (profile_.long_visits().empty() && !is_stuck) return;

  std::vector<Naming::Exception> exceptions = *naming_.exceptions;
  const auto add = [&](const Span& span, const ByName& shares) {
    for (const auto& [name, part] : shares) {
      if (part * span.ns() >= kBurstNs)
        names_.offer(name->whole != nullptr ? *name->whole : *name, part);
    }
    // It takes the place of what was said of it before, give or take the clock's rate.
    const int64_t middle_ns = std::midpoint(span.begin_ns, span.end_ns);
    std::erase_if(exceptions, [&](const Naming::Exception& old) {
      return old.begin_ns < middle_ns && std::midpoint(old.begin_ns, old.end_ns) > span.begin_ns;
    });
    exceptions.insert(
        std::ranges::upper_bound(exceptions, span.end_ns, {}, &Naming::Exception::end_ns),
        {span.meter, span.begin_ns, span.end_ns, split_of(shares)});
    if (exceptions.size() > kExceptionsKept) exceptions.erase(exceptions.begin());
  };
  for (const auto& [span, evidence, is_open] : profile_.long_visits()) {
    const WorkProfile::Use& use = profile_.uses()[span.meter];
    const Estimate estimate = use.stretch->estimate_long_visit(span, evidence, names_);
    doubt_ += estimate.doubt * span.ns() / kSettlingNs;
    add(span, completed(estimate.shares, use.purpose, 0));
  }
  if (is_stuck) {
    Name* call = name_of_call(log_.purpose());
    names_.offer(*call, 1);
    naming_.stuck_in = names_.number_of(*call);
    add(present, {{call, 1}});
  }
  naming_.exceptions = std::make_shared<std::vector<Naming::Exception>>(std::move(exceptions));
}

void WatchedProcess::name_meters() {
  // A name that was folded into another may have become a region.
  all_are_due_ |= std::exchange(regions_known_, names_.count()) != names_.count();
  std::vector<std::pair<size_t, std::vector<ByName>>> renewed;
  bool may_need_regions = false;
  doubt_ = 0;
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const WorkProfile::Use& use = profile_.uses()[meter];
    Named& named = named_[meter];
    if (is_due(meter)) {
      if (named.own == nullptr)
        named.own =
            use.stretch != nullptr ? name_of_work(use.purpose, use.ns) : name_of_call(use.purpose);
      std::vector<ByName>& spells = renewed.emplace_back(meter, 0).second;
      for (const OwnStretch::Spell& spell : use.own.spells()) {
        const Estimate estimate = use.stretch != nullptr
                                      ? use.own.estimate(*use.stretch, spell, names_)
                                      : Estimate{{{named.own, 1}}};
        spells.push_back(use.stretch != nullptr ? completed(estimate.shares, use.purpose, use.ns)
                                                : estimate.shares);
        named.doubt = estimate.doubt;
      }
      named.shares = spells.back();
      named.at_ns = looked_ns_;
      named.named_visits = use.visits;
      may_need_regions |= std::ranges::any_of(named.shares, [&](const auto& entry) {
        const Name* name = entry.first->whole != nullptr ? entry.first->whole : entry.first;
        return !name->number && entry.second * use.recent_ns >= kBurstNs;
      });
    }
    const bool can_be_sampled = use.recent_ns > 2 * kShortestLoggedVisitNs * use.recent_visits &&
                                use.purpose.activity == Activity::kWork;
    if (can_be_sampled) doubt_ += named.doubt * use.recent_ns / period_ns_;
  }
  name_long_visits();
  if (collector_.period_ns() == 0) doubt_ = 0;
  if (renewed.empty()) return;

  if (may_need_regions || all_are_due_ || is_time_for(offered_ns_, file_->opened_ns)) offer_names();
  naming_.meters.resize(named_.size());
  for (const auto& [meter, shares] : renewed) {
    const auto& spells = profile_.uses()[meter].own.spells();
    Timeline timeline = naming_.meters[meter] ? *naming_.meters[meter] : Timeline{};
    std::erase_if(timeline,
                  [&](const SplitSince& old) { return old.since_ns >= spells.front().begin_ns; });
    if (timeline.size() >= kSplitsKept)
      timeline.erase(timeline.begin(), timeline.end() - kSplitsKept / 2);
    for (size_t spell = 0; spell < spells.size(); ++spell)
      timeline.push_back({spells[spell].begin_ns, split_of(shares[spell])});
    naming_.meters[meter] = std::make_shared<Timeline>(std::move(timeline));
  }
}

Naming WatchedProcess::naming() {
  naming_.regions = names_.regions();
  naming_.calls.assign(naming_.regions->size(), {});
  for (size_t number = 0; number < named_.size(); ++number) {
    const WorkProfile::Use& use = profile_.uses()[number];
    if (use.stretch != nullptr || use.visits == 0) continue;
    const double shortest_ns =
        static_cast<double>(file_->meters[number].shortest_ticks) * file_->ns_per_tick;
    add_calls(naming_.calls[naming_.meters[number]->back().split.front().region],
              {static_cast<uint64_t>(use.visits), static_cast<int64_t>(shortest_ns)});
  }
  const bool lasts =
      log_.purpose().activity != Activity::kCall && log_.present().ns() >= kLastingNs;
  if (doubt_ < kLeastDoubt) named_through_ns_ = lasts ? log_.present().begin_ns : looked_ns_;

  const bool is_settled = doubt_ < kLeastDoubt && !lasts && !naming_.stuck_in &&
                          !urgent_look_ns() && profile_.long_visits().empty();
  steady_until_ns_ =
      is_settled
          ? looked_ns_ + std::min((looked_ns_ - file_->opened_ns) / kLooksInAge, kLongestSteadyNs)
          : 0;
  return naming_;
}

}  // namespace laggard::paths
